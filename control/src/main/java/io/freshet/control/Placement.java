package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.List;

/**
 * Where one shard lives. Each list of replicas names the wanted nodes, new ones included, and then
 * any that are still handing over.
 *
 * @param firstHash the lowest unsigned item hash of the shard; it ends where the next one starts
 * @param staging the nodes that should hold its Raft replicas, the preferred leader first
 * @param search the nodes that should hold its search replicas
 * @param assemblers the nodes that may assemble it: its staging nodes if they have that role
 */
public record Placement(
    int shard, int firstHash, List<NodeId> staging, List<NodeId> search, List<NodeId> assemblers) {}
