package io.freshet.staging.leader;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a shard is in its first load, and then names the one search replica that need index
 * it. Losing that <em>builder</em> stops the shard's searches for a while, so there is one only
 * while nothing else goes on, and nearly all items have come with this load. See
 * journal/building-once.md.
 */
final class FirstLoad {
  /**
   * A smaller load is over before it would gain. A property sets another number, for comparisons.
   */
  private static final long LEAST_ITEMS = 200_000;

  /** So simulated nodes, whose heaps are tiny, need fewer. */
  private static final int HEAP_BYTES_PER_LEAST_ITEM = 512;

  private static final int LOADED_PER_EARLIER_ITEM = 4;

  /** Resting replicas must open their indexes at each pause, which so much growth makes up for. */
  private static final int ITEMS_PER_ITEM_SINCE_A_PAUSE = 8;

  /** Longer than one shard's pause usually holds up the senders of all. */
  private static final Duration ENDED = Duration.ofSeconds(10);

  /** After so long, new items are another load's. */
  private static final Duration FORGOTTEN = Duration.ofMinutes(2);

  private final int shard;
  private final long leastItems;

  /** How many items there were when something else last went on. */
  private long itemsBefore;

  private long itemsAtPause;
  private boolean wasInterrupted;
  private long items;
  private long grewAtNanos;
  private @Nullable NodeId chosen;

  FirstLoad(int shard, long heapBytes, long itemsBefore, long items, long nowNanos) {
    this.leastItems =
        Long.getLong(
            "freshet.buildOnceFrom", Math.min(LEAST_ITEMS, heapBytes / HEAP_BYTES_PER_LEAST_ITEM));
    this.shard = shard;
    this.itemsBefore = itemsBefore;
    this.itemsAtPause = items;
    this.items = items;
    this.grewAtNanos = nowNanos;
  }

  /** The shard has taken a live write, or has many searches. */
  void interrupt() {
    itemsBefore = items;
    wasInterrupted = true;
  }

  /** A replica still rests, so a new leader goes on with the last one's load and builder. */
  void heardOf(NodeId builder) {
    if (chosen == null && !wasInterrupted) {
      chosen = builder;
      itemsAtPause = 0;
    }
  }

  /** Call it a few times a second at least. */
  @Nullable NodeId builder(long itemsNow, ClusterMap map, long nowNanos) {
    grewAtNanos = itemsNow > items ? nowNanos : grewAtNanos;
    items = itemsNow;
    itemsAtPause = nowNanos - grewAtNanos > ENDED.toNanos() ? items : itemsAtPause;
    itemsBefore = nowNanos - grewAtNanos > FORGOTTEN.toNanos() ? items : itemsBefore;
    if (items - itemsBefore < Math.max(leastItems, LOADED_PER_EARLIER_ITEM * itemsBefore)
        || items - itemsAtPause < items / ITEMS_PER_ITEM_SINCE_A_PAUSE
        || map.placements().size() != map.shards().size()) {
      return null;
    }
    List<NodeId> replicas = map.placement(shard).search();
    if (chosen == null || !replicas.contains(chosen)) {
      chosen = replicas.stream().allMatch(map::isAlive) ? BuilderChoice.of(shard, map) : null;
    }
    return chosen != null && map.isAlive(chosen) ? chosen : null;
  }
}
