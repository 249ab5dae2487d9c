package io.freshet.assembly;

import java.time.Duration;

/**
 * Makes the build of a second index, or of a new replica, bulk work. It comes in small pieces, and
 * a replica rests between them. The rests grow while live changes wait for the cut, and vanish when
 * they do not.
 */
final class BuildPace {
  static final int ROWS_PER_PAGE = 512;
  static final int SEQUENCES_PER_PIECE = 8192;

  private static final Duration LATE = Duration.ofMillis(120);
  private static final double LEAST_SHARE = 0.05;
  private static final double CUT_BACK = 0.75;
  private static final double STEP_UP = 0.03;

  /** The share of its time that a replica may spend on the build. */
  private double share = 1;

  /**
   * @param waitedNanos how long the cut has stood still with changes waiting
   */
  void tick(long waitedNanos) {
    share =
        Math.clamp(
            waitedNanos > LATE.toNanos() ? share * CUT_BACK : share + STEP_UP, LEAST_SHARE, 1);
  }

  /** Whether a replica that worked this long on its last piece has rested enough. */
  boolean allowsNext(long workedNanos, long restedNanos) {
    return workedNanos <= share * (workedNanos + restedNanos);
  }
}
