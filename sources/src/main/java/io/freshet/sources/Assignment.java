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
 */
record Assignment(Set<String> connectors, Set<Integer> shards) {
  static Assignment of(ClusterMap map, NodeId node) {
    return new Assignment(
        map.connectors().keySet().stream()
            .filter(name -> node.equals(map.connectors().get(name)))
            .collect(Collectors.toSet()),
        IntStream.range(0, map.shards().size())
            .filter(shard -> node.equals(resolverOf(map, shard)))
            .boxed()
            .collect(Collectors.toSet()));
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
