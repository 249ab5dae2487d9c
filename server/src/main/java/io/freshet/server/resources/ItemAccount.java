package io.freshet.server.resources;

import io.freshet.staging.room.ItemSlots;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.RoomReport;

/**
 * How much of a node's room for items its indexes hold, by their own exact count.
 *
 * @param roomBytes with the reserve
 */
record ItemAccount(long roomBytes, long heldBytes) {
  static final double SHORT = 0.78;
  static final double OUT = 0.85;
  private static final double END_OF_RESERVE = 0.95;

  /** Slots are granted this far past a limit, so that it is reached, and status says so. */
  private static final double OVERSHOOT = 0.01;

  /** Changes that were acknowledged in the last few seconds may not be indexed yet. */
  private static final int SECONDS_OF_BACKLOG = 4;

  /** Half of what the machine keeps beside the heap and the room. */
  private static final long MOST_OVERDRAFT_BYTES = 256 << 20;

  double share() {
    return (double) heldBytes / roomBytes;
  }

  /** What the node refuses, and the slots that the other writes may fill in the next second. */
  RoomReport.Builder report(ResourceWatch.Level level) {
    double limit = (level == ResourceWatch.Level.OUT ? END_OF_RESERVE : OUT) + OVERSHOOT;
    return RoomReport.newBuilder()
        .setMemoryRefuses(refused(level))
        .setHasOverdraft(
            share() > 1 && heldBytes - roomBytes < Math.min(roomBytes / 10, MOST_OVERDRAFT_BYTES))
        .setSlots(
            ItemSlots.in(Math.max(0, (long) (limit * roomBytes) - heldBytes)) / SECONDS_OF_BACKLOG);
  }

  private Claim refused(ResourceWatch.Level level) {
    if (share() > END_OF_RESERVE) {
      return share() > 1 ? Claim.CLAIM_EDITS : Claim.CLAIM_RESERVE;
    }
    return level.refused(Claim.CLAIM_VALUES);
  }

  /** What the indexes may hold before the node is short. */
  long limitBytes() {
    return (long) (SHORT * roomBytes);
  }
}
