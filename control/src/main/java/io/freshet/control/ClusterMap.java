package io.freshet.control;

import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The control group's decisions at one moment. A node's copy may be out of date.
 *
 * @param shards in the order of their hash ranges; a shard's number is its place in the list
 * @param configuration null until the first one is applied
 * @param connectors the node that runs each configured source
 */
public record ClusterMap(
    long version,
    String clusterId,
    SortedMap<NodeId, NodeInfo> nodes,
    List<Placement> shards,
    @Nullable Configuration configuration,
    SortedMap<String, NodeId> connectors) {

  public Placement placement(int shard) {
    return shards.get(shard);
  }

  public int shardOf(ItemId id) {
    int low = 0;
    int high = shards.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Integer.compareUnsigned(shards.get(middle).firstHash(), id.hash()) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return shards.get(low).shard();
  }

  public boolean isAlive(NodeId node) {
    NodeInfo info = nodes.get(node);
    return info != null && info.alive();
  }
}
