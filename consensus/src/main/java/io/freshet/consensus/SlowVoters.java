package io.freshet.consensus;

/**
 * Tells a leader when to wait for a voter that answers, but is about to drop out of its log. See
 * journal/slow-followers.md.
 */
final class SlowVoters {
  /** A voter that needs longer is left behind. A pause twice as long would end a first load. */
  private static final int MOST_TICKS_WAITED = 50;

  /** So a leader that keeps waiting is still free for a tenth of the time. */
  private static final int TICKS_EARNED_BY_A_FREE_ONE = 9;

  private int ticksWaited;
  private boolean hasOne;

  void tick(RaftDriver raft) {
    hasOne =
        raft.isServing()
            && raft.voters().stream()
                .filter(voter -> !voter.equals(raft.self()) && raft.isResponsive(voter))
                .anyMatch(voter -> raft.heapLog().isInOlderHalf(raft.matchIndex(voter)));
    ticksWaited =
        Math.clamp(ticksWaited + (hasOne ? 1L : -TICKS_EARNED_BY_A_FREE_ONE), 0, MOST_TICKS_WAITED);
  }

  boolean areAwaited() {
    return hasOne && ticksWaited < MOST_TICKS_WAITED;
  }
}
