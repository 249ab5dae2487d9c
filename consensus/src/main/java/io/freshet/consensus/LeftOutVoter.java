package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The voter to which a leader sends no entries for now. To Raft that is a lossy link, so an entry
 * still needs a majority of disks. The voter is sent entries again as soon as the wish is not
 * repeated, and while the others fail to commit.
 */
final class LeftOutVoter {
  private static final int TICKS_OF_A_WISH = 100;

  /** The voter will need a copy of the store, so a short stall of another is waited out. */
  private static final int TICKS_WITHOUT_A_COMMIT = 100;

  private @Nullable NodeId voter;
  private int ticksLeft;
  private int stalledTicks;
  private long commit;

  void wish(@Nullable NodeId node) {
    voter = node;
    ticksLeft = TICKS_OF_A_WISH;
  }

  /**
   * @param isNeeded whether the leader has entries to commit
   */
  void tick(long commitNow, boolean isNeeded) {
    ticksLeft = Math.max(0, ticksLeft - 1);
    stalledTicks = isNeeded && commitNow == commit ? stalledTicks + 1 : 0;
    commit = commitNow;
  }

  boolean is(NodeId node) {
    return ticksLeft > 0 && stalledTicks < TICKS_WITHOUT_A_COMMIT && node.equals(voter);
  }
}
