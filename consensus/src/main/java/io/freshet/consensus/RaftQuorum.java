package io.freshet.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.freshet.consensus.wire.Membership;
import io.freshet.runtime.NodeId;
import io.microraft.impl.state.RaftState;

/** Makes sure that the library is the one that the {@code microraft} module has rewritten. */
final class RaftQuorum {
  private static final int VOTERS = 4;

  private RaftQuorum() {}

  /** Fails if half of an even group could commit or read, as in the library's own jar. */
  static void requireTrueMajority() {
    Membership.Builder group = Membership.newBuilder();
    for (int life = 1; life <= VOTERS; life++) {
      group.addVoters(new Member(new NodeId("voter"), life).toWire());
    }
    RaftState state =
        RaftState.create(
            "check",
            Member.of(group.getVoters(0)),
            RaftModel.view(group.build()),
            1,
            RaftModel.FACTORY);
    checkState(
        2 * state.logReplicationQuorumSize() > VOTERS,
        "%s would commit with half of a group. Remove it from the class path: freshet-microraft replaces it",
        RaftState.class.getProtectionDomain().getCodeSource().getLocation());
  }
}
