package io.freshet.assembly;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.runtime.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the one replica that builds an index alone while nobody searches it. It is the one that
 * has come furthest of those that answer, so every assembler finds the same, and a builder that is
 * lost costs only time. See journal/closed-loads.md.
 */
final class BuilderChoice {
  /** A replica that is so few changes behind is as good as the furthest. */
  private static final long CLOSE_BEHIND = 1000;

  private @Nullable NodeId builder;

  /** The one replica to which the builder sends its files, and which passes them on. */
  private @Nullable NodeId heir;

  @Nullable NodeId builder() {
    return builder;
  }

  /**
   * The builder has the least time to spare, so it sends each file once. A third replica on a slow
   * machine waits for a pause of the load, since the cluster can open without it.
   */
  @Nullable NodeId giverOf(NodeId resting, ClusterMap map, boolean isLoading) {
    if (builder == null || resting.equals(heir)) {
      return builder;
    }
    return isLoading && infoOf(map, resting).slow() ? null : heir;
  }

  void end() {
    builder = null;
  }

  /**
   * @param leader the staging replica that leads the shard now
   */
  void choose(ClusterMap map, int shard, NodeId leader, SortedMap<NodeId, ReplicaLink> links) {
    List<ReplicaLink> heard = links.values().stream().filter(ReplicaLink::hasAnswered).toList();
    // A builder is waited for, also by an assembler that has never heard from it.
    boolean isAway = !heard.isEmpty() && heard.stream().allMatch(ReplicaLink::hasRested);
    Map<NodeId, ReplicaLink> able =
        Maps.filterEntries(
            links,
            link ->
                link.getValue().mayBuild()
                    && !infoOf(map, link.getKey()).hasBadDisk()
                    && (map.isAlive(link.getKey()) || link.getKey().equals(builder) || isAway));
    if (builder == null && able.values().stream().anyMatch(ReplicaLink::isUnheard)) {
      return;
    }
    ToLongFunction<ReplicaLink> progress =
        link -> isAway && !link.hasAnswered() ? Long.MAX_VALUE : progressOf(link);
    long furthest = able.values().stream().mapToLong(progress).max().orElse(0);
    Set<NodeId> ahead =
        Maps.filterValues(able, link -> progress.applyAsLong(link) >= furthest - CLOSE_BEHIND)
            .keySet();
    if (builder == null || !ahead.contains(builder)) {
      NodeId wanted = map.placement(shard).staging().getFirst();
      // The next node after the leader, so that a few nodes share several shards evenly.
      builder =
          ahead.stream()
              .min(
                  Comparator.comparing((NodeId node) -> requireNonNull(links.get(node)).hasRested())
                      .thenComparing(node -> node.equals(wanted))
                      .thenComparing(node -> node.equals(leader))
                      .thenComparing(node -> infoOf(map, node).slow())
                      .thenComparing(node -> node.compareTo(wanted) < 0))
              .orElse(builder);
    }
    heir =
        able.keySet().stream()
            .filter(node -> !node.equals(builder) && map.isAlive(node))
            .min(
                Comparator.comparing((NodeId node) -> infoOf(map, node).slow())
                    .thenComparing(node -> node.equals(leader)))
            .orElse(null);
  }

  /**
   * Collected files count as a start, whatever their sequence, so that they beat an emptied builder
   * and never a sound one.
   */
  private static long progressOf(ReplicaLink link) {
    return link.hasAStart() ? CLOSE_BEHIND + 1 + link.straggling().sequence() : 0;
  }

  private static NodeInfo infoOf(ClusterMap map, NodeId node) {
    return requireNonNull(map.nodes().get(node));
  }
}
