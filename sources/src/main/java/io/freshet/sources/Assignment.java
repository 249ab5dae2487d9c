package io.freshet.sources;

import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Role;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster map gives one node to do.
 *
 * @param shards those whose debts it resolves
 * @param standsBy whether it is among the next to get a connector whose node fails
 */
record Assignment(Set<String> connectors, Set<Integer> shards, boolean standsBy) {
  /** A connector goes to the first node that has the fewest, so these follow the busy ones. */
  private static final int SPARE_NODES = 2;

  static Assignment of(ClusterMap map, NodeId node) {
    return new Assignment(
        map.connectors().keySet().stream()
            .filter(name -> node.equals(map.connectors().get(name)))
            .collect(Collectors.toSet()),
        IntStream.range(0, map.shards().size())
            .filter(shard -> node.equals(resolverOf(map, shard)))
            .boxed()
            .collect(Collectors.toSet()),
        sourceNodes(map).stream()
            .limit(map.connectors().size() + (long) SPARE_NODES)
            .anyMatch(node::equals));
  }

  /**
   * A shard's likely leader if that may run sources, so that its debts need not travel. A node that
   * is still warming up is chosen only if none is ready.
   */
  static @Nullable NodeId resolverOf(ClusterMap map, int shard) {
    NodeId ready = resolverOf(map, shard, map::isReady);
    return ready != null ? ready : resolverOf(map, shard, _ -> true);
  }

  private static @Nullable NodeId resolverOf(ClusterMap map, int shard, Predicate<NodeId> fit) {
    for (NodeId node : map.placement(shard).staging()) {
      if (runsSources(map, node) && fit.test(node)) {
        return node;
      }
    }
    List<NodeId> others = sourceNodes(map).stream().filter(fit).toList();
    return others.isEmpty() ? null : others.get(shard % others.size());
  }

  static List<NodeId> sourceNodes(ClusterMap map) {
    return map.nodes().keySet().stream().filter(node -> runsSources(map, node)).toList();
  }

  private static boolean runsSources(ClusterMap map, NodeId node) {
    NodeInfo info = map.nodes().get(node);
    return info != null && info.alive() && info.roles().contains(Role.SOURCE);
  }
}
