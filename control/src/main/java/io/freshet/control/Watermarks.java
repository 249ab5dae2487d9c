package io.freshet.control;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Map;

/**
 * The moments as of which a node knows each shard's cut and each source to be current, in
 * milliseconds of its {@link io.freshet.runtime.AgeClock}. The truth may be later, and is never earlier.
 *
 * @param shards by number: the cut holds all that the shard had acknowledged by then
 * @param oldestShard the earliest of those, among the shards that serve
 * @param sources by name: staging holds all that the source's log had by then
 * @param servedSources by name: the cut holds all that the source's log had by then
 */
public record Watermarks(
    ImmutableLongArray shards,
    long oldestShard,
    Map<String, Long> sources,
    Map<String, Long> servedSources) {
  /** Stands for no proof at all. It is long before any clock's start. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  public static final Watermarks NONE =
      new Watermarks(ImmutableLongArray.of(), NEVER, Map.of(), Map.of());

  public long ofShard(int shard) {
    return shard < shards.length() ? shards.get(shard) : NEVER;
  }

  public long ofSource(String source) {
    return sources.getOrDefault(source, NEVER);
  }

  /**
   * Whether staging may lack a change of the source that is older than the lag. While no shard is
   * that far behind, the cut must not lack one of twice that age either.
   */
  public boolean isSourcePast(String source, long lagMillis, long now) {
    return now - ofSource(source) > lagMillis
        || (now - oldestShard <= lagMillis
            && now - servedSources.getOrDefault(source, NEVER) > 2 * lagMillis);
  }
}
