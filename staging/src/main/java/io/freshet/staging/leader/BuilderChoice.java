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

  /**
   * What a leader saves if it builds, since its replica gets the generations without the network.
   */
  private static final int PUBLISHING = 8;

  private BuilderChoice() {}

  static @Nullable NodeId of(int shard, ClusterMap map) {
    Map<NodeId, Integer> work = new HashMap<>();
    for (Placement placement : map.shards()) {
      for (NodeId node : placement.staging()) {
        work.merge(node, STAGING + (leads(node, placement) ? LEADING : 0), Integer::sum);
      }
    }
    // Published speeds may be too low, so a difference counts half. But in a fleet only the slowest
    // shard counts, and a machine that is known to be fast will not be that.
    boolean isFleet = work.size() > map.placement(shard).staging().size();
    double trust = isFleet && work.size() > map.shards().size() ? 1 : 0.5;
    NodeId builder = null;
    for (Placement placement : map.shards().subList(0, shard + 1)) {
      boolean knowsSpeeds = placement.search().stream().allMatch(node -> speed(node, map) > 0);
      Comparator<NodeId> byTime =
          Comparator.comparingDouble(node ->
              (work.getOrDefault(node, 0) + BUILDING - (leads(node, placement) ? PUBLISHING : 0))
                  / (knowsSpeeds ? StrictMath.pow(speed(node, map), trust) : 1));
      builder = placement.search().stream().min(byTime).orElse(null);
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
