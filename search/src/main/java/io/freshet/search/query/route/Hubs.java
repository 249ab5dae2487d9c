package io.freshet.search.query.route;

import com.google.common.collect.Lists;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Role;
import io.freshet.runtime.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Works out from the map which node is whose hub, so that all nodes agree without a message. */
final class Hubs {
  private static final int GATEWAYS_A_HUB = 6;

  private Hubs() {}

  /** Each gateway's hub. A gateway has none while no node of its group is ready. */
  static Map<NodeId, NodeId> of(ClusterMap map) {
    Set<NodeId> leaders =
        map.shards().stream()
            .flatMap(shard -> shard.staging().stream().limit(1))
            .collect(Collectors.toSet());
    List<NodeInfo> gateways =
        map.nodes().values().stream()
            .filter(node -> node.roles().contains(Role.GATEWAY))
            .sorted(Comparator.comparing(NodeInfo::zone))
            .toList();
    Map<NodeId, NodeId> hubs = new HashMap<>();
    for (List<NodeInfo> group : Lists.partition(gateways, GATEWAYS_A_HUB)) {
      group.stream()
          .filter(node -> node.isReady() && !node.draining())
          .min(
              Comparator.comparing(NodeInfo::slow)
                  .thenComparing(node -> leaders.contains(node.id()))
                  .thenComparing(NodeInfo::speed, Comparator.reverseOrder()))
          .ifPresent(hub -> group.forEach(gateway -> hubs.put(gateway.id(), hub.id())));
    }
    return hubs;
  }
}
