package io.freshet.control;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Map;

/**
 * The moments as of which a node knows each shard's cut and each source to be current, in
 * milliseconds of its loop's clock. The truth may be later, and is never earlier.
 *
 * @param shards by number: the cut holds all that the shard had acknowledged by then
 * @param oldestShard the earliest of those, among the shards that serve
 * @param sources by name: staging holds all that the source's log had by then
 */
public record Watermarks(ImmutableLongArray shards, long oldestShard, Map<String, Long> sources) {
  /** Stands for no proof at all. It is long before any clock's start. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  public static final Watermarks NONE = new Watermarks(ImmutableLongArray.of(), NEVER, Map.of());

  public long ofShard(int shard) {
    return shard < shards.length() ? shards.get(shard) : NEVER;
  }

  public long ofSource(String source) {
    return sources.getOrDefault(source, NEVER);
  }
}
