package io.freshet.server.backup.take;

import org.jspecify.annotations.Nullable;

/**
 * What is asked of one shard.
 *
 * @param after only what changed after this sequence
 * @param through a sequence that the rows must reflect
 * @param buildsOn a cursor of the run that holds the changes up to {@code after}
 * @param from the {@code next} of the last page; null to take a new snapshot
 * @param configuration a node that knows only an earlier one would leave out the newer groups
 * @param shards a node that knows fewer would name the wrong hashes
 */
public record Export(
    int shard,
    long after,
    long through,
    @Nullable String buildsOn,
    @Nullable String from,
    long configuration,
    int shards) {
  /** The snapshot was checked against the fence as it was taken. */
  public Export at(@Nullable String cursor) {
    return new Export(
        shard, after, cursor == null ? through : 0, buildsOn, cursor, configuration, shards);
  }
}
