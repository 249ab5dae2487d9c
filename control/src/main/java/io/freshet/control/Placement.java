package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.List;

/**
 * Where one shard lives.
 *
 * @param firstHash the lowest unsigned item hash of the shard; it ends where the next one starts
 * @param staging the nodes that should hold its Raft replicas, the preferred leader first
 * @param search the nodes that should hold its search replicas, new ones included
 * @param assemblers the nodes that may assemble it: its staging nodes if they have that role
 */
public record Placement(
    int shard, int firstHash, List<NodeId> staging, List<NodeId> search, List<NodeId> assemblers) {}
