package io.freshet.runtime.system;

/**
 * Judges, period by period, whether the cores have room for work that gives way. What that work
 * takes while it does not give way looks like room too. So on cores that stay full it is made to
 * give way ever more seldom, or it would get only half of its share.
 */
final class SpareTime {
  private static final int MOST_PERIODS_BETWEEN_TRIES = 16;

  private final double leastSpareCores;
  private int periodsBetweenTries;
  private int periodsLeft;

  SpareTime(double leastSpareCores) {
    this.leastSpareCores = leastSpareCores;
  }

  /**
   * @param spareCores how many were idle in the last period, or did the work that gives way
   */
  boolean hasRoomAfter(double spareCores) {
    if (periodsLeft > 0) {
      periodsLeft = periodsLeft == 1 && spareCores < leastSpareCores ? 1 : periodsLeft - 1;
    } else if (spareCores < leastSpareCores) {
      periodsBetweenTries = Math.clamp(2L * periodsBetweenTries, 1, MOST_PERIODS_BETWEEN_TRIES);
      periodsLeft = periodsBetweenTries;
    } else {
      periodsBetweenTries /= 2;
    }
    return periodsLeft == 0;
  }
}
