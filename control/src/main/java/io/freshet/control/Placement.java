package io.freshet.control;

import io.freshet.control.wire.Split;
import io.freshet.runtime.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard lives. Each list of replicas names the wanted nodes, new ones included, and then
 * any that are still handing over.
 *
 * @param firstHash the lowest unsigned item hash of the shard
 * @param staging the nodes that should hold its Raft replicas, the preferred leader first
 * @param search the nodes that should hold its search replicas
 * @param assemblers the nodes that may assemble it: its staging nodes if they have that role
 * @param split how it came from another shard; null if the cluster began with it
 */
public record Placement(
    int shard,
    int firstHash,
    List<NodeId> staging,
    List<NodeId> search,
    List<NodeId> assemblers,
    @Nullable Split split) {
  /** One of the shards that a cluster begins with. */
  public Placement(
      int shard,
      int firstHash,
      List<NodeId> staging,
      List<NodeId> search,
      List<NodeId> assemblers) {
    this(shard, firstHash, staging, search, assemblers, null);
  }

  public boolean serves() {
    return split == null || split.getStage() == Split.Stage.STAGE_SERVING;
  }
}
