package io.freshet.staging.leader;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;

/**
 * The bounds of a shard's {@link Window}s, which follow its part of a machine. The leader's own
 * machine stands for those of the search replicas.
 *
 * @param trial how many units may wait of work that the index has not shown that it can serve
 * @param dear the most that one group with text or vectors may earn. Its change is cheap if it
 *     leaves the text alone, so what it has shown counts only as far as the dearest would be in
 *     time
 * @param most the most units of one flow, which the views that wait for the cut hold on the heap
 */
record Limits(int trial, int dear, int most) {
  static final int LEAST_TRIAL = 100;

  // One thread indexes a shard, so no shard gets more than about a core's worth.
  private static final int TRIAL_A_CORE = 1500;
  private static final int MOST_TRIAL = 1000;
  private static final int DEAR_A_CORE = 3000;
  private static final int LEAST_DEAR = 500;

  private static final int HEAP_BYTES_A_UNIT = 16 << 10;
  private static final int LEAST_UNITS = 32_768;
  private static final int MOST_UNITS = 98_304;

  static Limits of(Environment env, ClusterMap map, int shard) {
    long shards = 1;
    for (NodeId node : map.placement(shard).search()) {
      shards =
          Math.max(shards, map.shards().stream().filter(at -> at.search().contains(node)).count());
    }
    return of(env.workers().cores(), env.heapBytes(), shards);
  }

  /**
   * @param shards how many the busiest of the shard's search nodes holds
   */
  static Limits of(int cores, long heapBytes, long shards) {
    long counted = Math.max(2, cores);
    return new Limits(
        Math.clamp(TRIAL_A_CORE * counted / shards, LEAST_TRIAL, MOST_TRIAL),
        Math.clamp(DEAR_A_CORE * counted / shards, LEAST_DEAR, DEAR_A_CORE),
        Math.clamp(heapBytes / HEAP_BYTES_A_UNIT, LEAST_UNITS, MOST_UNITS));
  }
}
