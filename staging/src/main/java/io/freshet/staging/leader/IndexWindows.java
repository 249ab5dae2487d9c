package io.freshet.staging.leader;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.NodeId;
import io.freshet.staging.wire.Batch;
import java.time.Duration;
import java.util.List;

/**
 * A shard's {@link IndexWindow}s. Live writes, fan-outs and bulk rows have one each, so that none
 * shuts the others out. Each counts only what was served of its own, so together they hold no more
 * than the index serves in the longest span, and their trials.
 */
final class IndexWindows {
  private static final Duration SPAN = Duration.ofSeconds(1);

  /** Above the delay that the {@link Pacer} allows a load. */
  private static final Duration SPAN_OF_BULK_ROWS = Duration.ofMillis(1500);

  /** A search node with more shards divides these among them, since all may be tried at once. */
  private static final int TRIALS_PER_NODE = 3;

  // A change of a group with text is cheap if it leaves the text alone, or its item has little. So
  // what such changes have shown counts only as far as the dearest would be served in time.
  private static final int DEAR_PER_NODE = 6000;
  private static final int LEAST_DEAR_PER_SHARD = 500;
  private static final int MOST_DEAR_PER_SHARD = 3000;

  /** About 1.5 s, which outlasts a change of assembler. A pause of this node adds no ticks. */
  private static final int TICKS_UNTIL_AN_OUTAGE = 30;

  private final IndexWindow live;
  private final IndexWindow fanOuts;
  private final IndexWindow bulk;
  private long head;
  private long proposedChanges;
  private boolean cutCanMove = true;
  private long silentTicks;

  /**
   * @param shardsPerNode how many shards the busiest of its search nodes holds
   */
  IndexWindows(int shardsPerNode, long nowNanos) {
    int trial = IndexWindow.LARGEST_TRIAL * TRIALS_PER_NODE / Math.max(1, shardsPerNode);
    int dear =
        Math.clamp(
            DEAR_PER_NODE / Math.max(1, shardsPerNode), LEAST_DEAR_PER_SHARD, MOST_DEAR_PER_SHARD);
    live = new IndexWindow(SPAN, trial, dear, nowNanos);
    fanOuts = new IndexWindow(SPAN, trial, dear, nowNanos);
    bulk = new IndexWindow(SPAN_OF_BULK_ROWS, trial, 2L * dear, nowNanos);
  }

  static int shardsPerNode(ClusterMap map, int shard) {
    long most = 0;
    for (NodeId node : map.placement(shard).search()) {
      most = Math.max(most, map.shards().stream().filter(at -> at.search().contains(node)).count());
    }
    return (int) most;
  }

  IndexWindow of(Batch batch) {
    return batch.hasLinks() ? fanOuts : batch.getBulk() ? bulk : live;
  }

  void took(Batch batch, IndexWork work) {
    of(batch).took(work);
    proposedChanges += batch.getCount();
  }

  /** The cut has moved, or an assembler says whether it can. */
  void heard(boolean cutCanMove) {
    this.cutCanMove = cutCanMove;
    silentTicks = 0;
  }

  /**
   * @param waiting whether the shard has changes that are not in the cut
   */
  void tick(boolean waiting) {
    silentTicks = waiting ? silentTicks + 1 : 0;
  }

  /** Call it while no entry is in flight. */
  void backlogIs(long cut, long headNow, long nowNanos) {
    for (IndexWindow window : List.of(live, fanOuts, bulk)) {
      if (proposedChanges > 0) {
        window.applied(
            headNow, Math.min(1, (double) (headNow - head) / (double) proposedChanges), nowNanos);
      }
      window.cutIs(cut, cutCanMove && silentTicks < TICKS_UNTIL_AN_OUTAGE, nowNanos);
    }
    head = headNow;
    proposedChanges = 0;
  }
}
