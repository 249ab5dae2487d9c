package io.freshet.server.resources;

import io.freshet.staging.wire.Allowance;

/**
 * How much of a node's room for items its indexes hold, by their own exact count.
 *
 * @param roomBytes with the reserve
 */
record ItemAccount(long roomBytes, long heldBytes) {
  static final double SHORT = 0.78;
  static final double OUT = 0.85;

  /** Growth is granted up to here, so that it does reach {@link #OUT}, and status says so. */
  private static final double GRANTED = 0.86;

  /** One line makes any number of a parent's copies, so those get only half of the reserve. */
  private static final double LAST_FOR_COPIES = 0.9;

  private static final double LAST_FOR_RESERVE = 0.95;

  /** Changes that were acknowledged in the last few seconds may not be indexed yet. */
  private static final int SECONDS_OF_BACKLOG = 4;

  double share() {
    return (double) heldBytes / roomBytes;
  }

  /** What may be added in the next second. */
  Allowance.Builder allowance(boolean isOut) {
    return Allowance.newBuilder()
        .setGrowthBytes(isOut ? 0 : eachSecond(share(), GRANTED))
        .setCopyBytes(eachSecond(Math.max(share(), OUT), LAST_FOR_COPIES))
        .setReserveIsSpent(share() > LAST_FOR_RESERVE)
        .setStopsEdits(share() > 1);
  }

  private long eachSecond(double from, double upTo) {
    return Math.max(0, (long) ((upTo - from) * roomBytes) / SECONDS_OF_BACKLOG);
  }

  /** What the indexes may hold before the node is short. */
  long limitBytes() {
    return (long) (SHORT * roomBytes);
  }
}
