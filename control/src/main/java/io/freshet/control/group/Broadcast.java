package io.freshet.control.group;

import com.google.common.collect.Lists;
import io.freshet.control.wire.Bulletin;
import io.freshet.control.wire.Chain;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.util.List;

/**
 * Gets a bulletin to many nodes. A large one goes down a tree, so that no node sends more than a
 * few copies. Nothing is resent: a node that it misses gets the deltas with its next heartbeat.
 */
public final class Broadcast {
  /** Up to this many bytes in all go straight to each node, which depends on no other. */
  private static final long MOST_DIRECT_BYTES = 1 << 20;

  private static final int BRANCHES = 8;

  private Broadcast() {}

  static void tell(Rpc rpc, List<String> nodes, Bulletin bulletin) {
    if (nodes.size() <= BRANCHES
        || (long) nodes.size() * bulletin.getSerializedSize() <= MOST_DIRECT_BYTES) {
      nodes.forEach(node -> rpc.send(new NodeId(node), Protocol.BULLETIN, bulletin));
    } else {
      passOn(rpc, Chain.newBuilder().setBulletin(bulletin).addAllOnward(nodes).build());
    }
  }

  /** Divides the nodes that are still to hear among a few of them. */
  public static void passOn(Rpc rpc, Chain chain) {
    int share = Math.max(1, Math.ceilDiv(chain.getOnwardCount(), BRANCHES));
    for (List<String> branch : Lists.partition(chain.getOnwardList(), share)) {
      rpc.send(
          new NodeId(branch.getFirst()),
          Protocol.CHAIN,
          chain.toBuilder().clearOnward().addAllOnward(branch.subList(1, branch.size())).build());
    }
  }
}
