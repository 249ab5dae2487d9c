package io.freshet.control.group;

import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.Shard;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Chooses the collections that a plan covers beside {@code default}. Planning one takes time for
 * each node of the fleet, and searches wait for a plan whenever keepers change. So on a large fleet
 * they take turns, and only those that cannot wait are in every plan.
 */
final class PlanningTurns {
  /** Nodes times collections. A plan of so many takes about 30 ms. */
  private static final int MOST_IN_A_PLAN = 1600;

  /** Those that have not been planned since the last news, the longest waiting first. */
  private final SequencedSet<CollectionId> due = new LinkedHashSet<>();

  boolean anyIsDue() {
    return !due.isEmpty();
  }

  /**
   * @param hasNews whether anything has happened since the last plan
   */
  Set<CollectionId> next(Layout layout, Map<String, Heartbeat> heartbeats, boolean hasNews) {
    due.removeIf(id -> !layout.has(id));
    if (hasNews) {
      layout.collections().values().forEach(part -> due.add(part.id()));
    }
    Set<CollectionId> chosen = new HashSet<>();
    due.stream()
        .limit(Math.max(1, MOST_IN_A_PLAN / Math.max(1, layout.members().size())))
        .forEach(chosen::add);
    layout.collections().values().stream()
        .filter(part -> cannotWait(part.own(), heartbeats))
        .forEach(part -> chosen.add(part.id()));
    due.removeAll(chosen);
    return chosen;
  }

  /** Whether its searches, writes or sources may be waiting for a plan. */
  private static boolean cannotWait(Layout own, Map<String, Heartbeat> heartbeats) {
    return own.shards().isEmpty()
        || own.servingShards() < own.shards().size()
        || !own.shards().stream().allMatch(Shard::getFounded)
        || !heartbeats.keySet().containsAll(own.connectors().getNodeBySourceMap().values())
        || own.epochs().stream()
            .anyMatch(epoch ->
                epoch.getEnding()
                    || epoch.getUnknownCount() > 0
                    || epoch.getKeepersList().stream()
                        .anyMatch(keeper -> hasGone(keeper, heartbeats)));
  }

  private static boolean hasGone(Keeper keeper, Map<String, Heartbeat> heartbeats) {
    Heartbeat beat = heartbeats.get(keeper.getAddress());
    return beat == null || beat.getIncarnation() != keeper.getIncarnation();
  }
}
