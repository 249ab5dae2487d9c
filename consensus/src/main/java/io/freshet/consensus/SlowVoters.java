package io.freshet.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a leader whether it is about to lose a voter from its log. One that has stopped taking
 * entries, or is out of reach already, does not count.
 */
final class SlowVoters {
  private static final int STOPPED_TICKS = 50;

  private record Progress(long index, long tick) {}

  private final Map<Member, Progress> progress = new HashMap<>();
  private boolean isOutrunningOne;

  void tick(RaftDriver raft, long tick) {
    progress.keySet().retainAll(raft.voters());
    isOutrunningOne = false;
    for (Member voter : raft.voters()) {
      Progress last =
          progress.merge(
              voter,
              new Progress(raft.matchIndex(voter), tick),
              (before, now) -> before.index() == now.index() ? before : now);
      isOutrunningOne |=
          last.index() > 0
              && tick - last.tick() < STOPPED_TICKS
              && raft.isResponsive(voter)
              && raft.heapLog().isInOlderHalf(last.index());
    }
  }

  boolean isOutrunningOne() {
    return isOutrunningOne;
  }
}
