package io.freshet.staging.leader;

import java.time.Duration;

/**
 * Makes a shard's bulk rows yield to searches, of which the delay to the cut says nothing. The rate
 * halves while searches wait for a core, and comes back slowly when they do not. Beside live writes
 * a job also starts slowly, since its first rows meet cold code and cold caches.
 */
final class BulkRate {
  /** Stopping would starve a job on a cluster that is always busy. */
  static final double LEAST_ROWS_A_SECOND = 1400;

  // By how much the rate grows in each period.
  private static final double START = 1.6;
  private static final double RECOVERY = 1.06;

  /** After so long without rows, the next are a new job's. */
  private static final Duration IDLE = Duration.ofSeconds(5);

  /** A limit this far above the rows that came has no more use. */
  private static final double UNUSED = 3;

  /** Credit for about a tick can be saved up. */
  private static final Duration BURST = Duration.ofMillis(60);

  private double rowsASecond = Double.POSITIVE_INFINITY;
  private double growth = RECOVERY;
  private long tookAtNanos;
  private double credit;
  private long creditedAtNanos;
  private long periodStartNanos;
  private long rowsInPeriod;

  BulkRate(long nowNanos) {
    periodStartNanos = nowNanos;
    creditedAtNanos = nowNanos;
    tookAtNanos = nowNanos;
  }

  /** Call it often. */
  void adjust(boolean searchesWait, boolean besideLive, long nowNanos) {
    long elapsed = nowNanos - periodStartNanos;
    if (elapsed < Crowding.PERIOD.toNanos()) {
      return;
    }
    double taken = rowsInPeriod * 1e9 / elapsed;
    tookAtNanos = rowsInPeriod > 0 ? nowNanos : tookAtNanos;
    if (besideLive && nowNanos - tookAtNanos > IDLE.toNanos()) {
      rowsASecond = 2 * LEAST_ROWS_A_SECOND;
      growth = START;
    } else if (searchesWait) {
      growth = RECOVERY;
      rowsASecond = Math.max(LEAST_ROWS_A_SECOND, Math.min(rowsASecond, taken) / 2);
    } else if (rowsASecond > UNUSED * Math.max(taken, LEAST_ROWS_A_SECOND)) {
      rowsASecond = Double.POSITIVE_INFINITY;
    } else {
      rowsASecond *= growth;
    }
    periodStartNanos = nowNanos;
    rowsInPeriod = 0;
  }

  boolean isLimited() {
    return Double.isFinite(rowsASecond);
  }

  /** How many rows may go now. */
  long room(long nowNanos) {
    if (!isLimited()) {
      return Long.MAX_VALUE;
    }
    double earned = rowsASecond * (nowNanos - creditedAtNanos) / 1e9;
    credit = Math.min(credit + earned, rowsASecond * BURST.toNanos() / 1e9);
    creditedAtNanos = nowNanos;
    return (long) credit;
  }

  /** They may be more than there was room for, which later rows then wait out. */
  void took(long rows) {
    rowsInPeriod += rows;
    credit = isLimited() ? credit - (double) rows : 0;
  }
}
