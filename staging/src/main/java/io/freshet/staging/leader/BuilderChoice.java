package io.freshet.staging.leader;

import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.runtime.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Deals the indexing of a first load out, so that the busiest machine has as little as possible for
 * its speed. Every leader comes to the same choices from the same map.
 */
final class BuilderChoice {
  // What each part of a shard's load costs a machine, in proportion.
  private static final int STAGING = 45;
  private static final int LEADING = 25;
  private static final int BUILDING = 75;

  private BuilderChoice() {}

  static @Nullable NodeId of(int shard, ClusterMap map) {
    Map<NodeId, Integer> work = new HashMap<>();
    for (Placement placement : map.shards()) {
      for (NodeId node : placement.staging()) {
        work.merge(node, STAGING + (leads(node, placement) ? LEADING : 0), Integer::sum);
      }
    }
    NodeId builder = null;
    for (Placement placement : map.shards().subList(0, shard + 1)) {
      boolean knowsSpeeds = placement.search().stream().allMatch(node -> speed(node, map) > 0);
      // Published speeds are rough, so a difference counts half.
      Comparator<NodeId> byTime =
          Comparator.comparingDouble(node ->
              (work.getOrDefault(node, 0) + BUILDING)
                  / (knowsSpeeds ? Math.sqrt(speed(node, map)) : 1));
      // The leader's replica gets its generations without the network.
      builder =
          placement.search().stream()
              .min(byTime.thenComparing(node -> !leads(node, placement)))
              .orElse(null);
      if (builder != null) {
        work.merge(builder, BUILDING, Integer::sum);
      }
    }
    return builder;
  }

  private static boolean leads(NodeId node, Placement placement) {
    return placement.staging().indexOf(node) == 0;
  }

  private static int speed(NodeId node, ClusterMap map) {
    NodeInfo known = map.nodes().get(node);
    return known == null ? 0 : known.speed();
  }
}
