package io.freshet.search.index.terms;

import java.time.Duration;

/**
 * Says when an overlay that is not full should be drained all the same. Queries read a segment
 * faster than an overlay, and a restart must index an overlay again. But small drains cost several
 * times as much for each document, so under heavy writing the overlay is left to grow.
 */
final class DrainTiming {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final int MOST_DOCS_IN_A_QUIET_PERIOD = 2500;
  private static final int MOST_DOCS_IN_AN_IDLE_PERIOD = 250;
  private static final int LEAST_DOCS = 2000;
  private static final int MOST_PERIODS = 8;
  private static final int MOST_PERIODS_BETWEEN_FULL_OVERLAYS = 5;

  private boolean started;
  private long periodStartNanos;
  private int docsAtPeriodStart;
  private int periods;
  private boolean quiet;
  private boolean idle;
  private int periodsSinceFull = MOST_PERIODS_BETWEEN_FULL_OVERLAYS;

  /** A new overlay has begun. */
  void restart() {
    started = false;
    periods = 0;
  }

  void noteFull() {
    periodsSinceFull = 0;
  }

  /** Whether an overlay was full a short while ago, and writing has not calmed down since. */
  boolean fillsOverlays() {
    return !quiet && periodsSinceFull < MOST_PERIODS_BETWEEN_FULL_OVERLAYS;
  }

  /** Whether little was written in the last period. */
  boolean isQuiet() {
    return quiet;
  }

  /** Whether next to nothing was written in the last period. */
  boolean isIdle() {
    return idle;
  }

  boolean isDue(long nowNanos, int docs) {
    boolean due = false;
    if (started) {
      if (nowNanos - periodStartNanos < PERIOD.toNanos()) {
        return false;
      }
      quiet = docs - docsAtPeriodStart <= MOST_DOCS_IN_A_QUIET_PERIOD;
      idle = docs - docsAtPeriodStart <= MOST_DOCS_IN_AN_IDLE_PERIOD;
      periods = quiet ? periods : periods + 1;
      periodsSinceFull = Math.min(periodsSinceFull + 1, MOST_PERIODS_BETWEEN_FULL_OVERLAYS);
      due = docs >= LEAST_DOCS && (quiet || periods >= MOST_PERIODS);
    }
    started = true;
    periodStartNanos = nowNanos;
    docsAtPeriodStart = docs;
    return due;
  }
}
