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
  /** A smaller load is over before it would gain. The property is for tests and comparisons. */
  private static final long LEAST_ITEMS = Long.getLong("freshet.buildOnceFrom", 200_000);

  private static final int LOADED_PER_EARLIER_ITEM = 4;

  /** Longer than one shard's pause usually holds up the senders of all. */
  private static final Duration ENDED = Duration.ofSeconds(10);

  private final int shard;

  /** How many items there were when something else last went on. */
  private long itemsBefore;

  private boolean wasInterrupted;
  private long items;
  private long grewAtNanos;
  private @Nullable NodeId chosen;

  FirstLoad(int shard, long items, long nowNanos) {
    this.shard = shard;
    this.itemsBefore = items;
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
      itemsBefore = 0;
    }
  }

  /** Call it a few times a second at least. */
  @Nullable NodeId builder(long itemsNow, ClusterMap map, long nowNanos) {
    grewAtNanos = itemsNow > items ? nowNanos : grewAtNanos;
    items = itemsNow;
    if (items - itemsBefore < Math.max(LEAST_ITEMS, LOADED_PER_EARLIER_ITEM * itemsBefore)
        || nowNanos - grewAtNanos > ENDED.toNanos()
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
