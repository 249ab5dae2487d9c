package io.freshet.staging.leader;

import java.time.Duration;

/**
 * Makes a shard's bulk rows yield to searches, of which the delay to the cut says nothing. The rate
 * is modest beside many searches. It falls while they wait for a core, and comes back the faster
 * the longer they have not. Beside live writes a job also starts slowly, since its first rows meet
 * cold code and cold caches.
 */
final class BulkRate {
  /**
   * Stopping would starve a job on a cluster that is always busy. At this rate a full shard gets a
   * new value for each item in about an hour.
   */
  private static final double LEAST_ROWS_A_SECOND = 2000;

  /** A search waits for the slowest of all shards, so a job gets only this for each core. */
  private static final double MOST_BESIDE_MANY_SEARCHES = 2000;

  /** An assembler that has stopped no longer says that its straggler has caught up. */
  private static final Duration STRAGGLER_MEMORY = Duration.ofSeconds(1);

  // What a period does to the rate. One report of waits may be a pause, so it counts for less.
  private static final double FIRST_CUT = 0.75;
  private static final double CUT = 0.5;
  private static final double MOST_GROWTH = 1.6;
  private static final double MORE_GROWTH = 0.04;

  /** After so long without rows, the next are a new job's. */
  private static final Duration IDLE = Duration.ofSeconds(5);

  /** A limit this far above the rows that came has no more use. */
  private static final double UNUSED = 3;

  /** Credit for about a tick can be saved up. */
  private static final Duration BURST = Duration.ofMillis(60);

  /**
   * So much can be saved up at any rate. Rows come in bursts when their sender has waited for
   * another shard, and a job whose shards all lost that time would run well below their rates.
   */
  private static final double LEAST_BURST_ROWS = 1000;

  private final double besideManySearches;
  private double rowsASecond = Double.POSITIVE_INFINITY;
  private double growth = MOST_GROWTH;
  private boolean searchesWaited;
  private long tookAtNanos;
  private double credit;
  private long creditedAtNanos;
  private long periodStartNanos;
  private long rowsInPeriod;
  private long stragglerUntilNanos;

  BulkRate(int cores, long nowNanos) {
    besideManySearches = MOST_BESIDE_MANY_SEARCHES * Math.max(2, cores);
    stragglerUntilNanos = nowNanos;
    periodStartNanos = nowNanos;
    creditedAtNanos = nowNanos;
    tookAtNanos = nowNanos;
  }

  /** Call it often. */
  void adjust(Crowding.Searches searches, boolean besideLive, long nowNanos) {
    long elapsed = nowNanos - periodStartNanos;
    if (elapsed < Crowding.PERIOD.toNanos()) {
      return;
    }
    double taken = rowsInPeriod * 1e9 / elapsed;
    tookAtNanos = rowsInPeriod > 0 ? nowNanos : tookAtNanos;
    boolean searchesWait = searches == Crowding.Searches.WAITING;
    if (besideLive && nowNanos - tookAtNanos > IDLE.toNanos()) {
      rowsASecond = 2 * LEAST_ROWS_A_SECOND;
      growth = MOST_GROWTH;
    } else if (searchesWait) {
      double cut = searchesWaited ? CUT : FIRST_CUT;
      rowsASecond = Math.max(LEAST_ROWS_A_SECOND, Math.min(rowsASecond, taken) * cut);
      growth = 1;
    } else if (rowsASecond > UNUSED * Math.max(taken, LEAST_ROWS_A_SECOND)) {
      rowsASecond = Double.POSITIVE_INFINITY;
    } else {
      growth = Math.min(MOST_GROWTH, growth + MORE_GROWTH);
      rowsASecond *= growth;
    }
    if (searches != Crowding.Searches.FEW) {
      rowsASecond = Math.min(rowsASecond, besideManySearches);
    }
    searchesWaited = searchesWait;
    periodStartNanos = nowNanos;
    rowsInPeriod = 0;
  }

  /**
   * Bulk rows wait for a search replica that has just fallen behind. Says whether this ends a wait.
   */
  boolean noteStraggler(boolean hasOne, long nowNanos) {
    boolean waited = stragglerUntilNanos - nowNanos > 0;
    stragglerUntilNanos = nowNanos + (hasOne ? STRAGGLER_MEMORY.toNanos() : 0);
    return waited && !hasOne;
  }

  private boolean isLimited() {
    return Double.isFinite(rowsASecond);
  }

  /** How many rows may go now. */
  long room(long nowNanos) {
    if (stragglerUntilNanos - nowNanos > 0) {
      return 0;
    }
    if (!isLimited()) {
      return Long.MAX_VALUE;
    }
    double earned = rowsASecond * (nowNanos - creditedAtNanos) / 1e9;
    double most = Math.max(LEAST_BURST_ROWS, rowsASecond * BURST.toNanos() / 1e9);
    credit = Math.min(credit + earned, most);
    creditedAtNanos = nowNanos;
    return (long) credit;
  }

  /** They may be more than there was room for, which later rows then wait out. */
  void took(long rows) {
    rowsInPeriod += rows;
    credit = isLimited() ? credit - (double) rows : 0;
  }
}
