package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.List;

/** Tells a leader which of its voters lack entries that the group committed seconds ago. */
final class VoterLag {
  private static final int LATE_TICKS = 30;

  /** A new leader has yet to hear how far each follower is. */
  private static final int FIRST_TICKS = 5;

  /** How far the leader had applied at each of its last ticks. */
  private final ArrayDeque<Long> applied = new ArrayDeque<>();

  private List<NodeId> lagging = List.of();

  /** Call it each tick. It says whether the lagging voters have changed. */
  boolean tick(RaftDriver raft) {
    if (raft.isServing()) {
      applied.add(raft.lastApplied());
    } else {
      applied.clear();
    }
    if (applied.size() > LATE_TICKS) {
      applied.remove();
    }
    List<NodeId> before = lagging;
    lagging =
        applied.size() < FIRST_TICKS
            ? List.of()
            : raft.voters().stream()
                .filter(voter ->
                    !voter.equals(raft.self()) && raft.matchIndex(voter) < applied.element())
                .map(Member::node)
                .sorted()
                .toList();
    return !lagging.equals(before);
  }

  List<NodeId> lagging() {
    return lagging;
  }
}
