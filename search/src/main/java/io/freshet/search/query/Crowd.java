package io.freshet.search.query;

import java.time.Duration;

/**
 * Tells how many queries are worth gathering for one batch: as many as have lately come in a few
 * milliseconds. Clients that each wait for an answer send no more meanwhile, so it is at most one
 * batch's share of those that were open together.
 */
final class Crowd {
  private static final long GATHERING_NANOS = Duration.ofMillis(5).toNanos();
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Between machines so many reads outlast any gathering, but a lone node's cost next to nothing.
   */
  private static final long READS_WORTH_WAITING = 20;

  private static final int LEAST_ENOUGH = 2;

  private final int batchesAtOnce;
  private long sinceNanos;
  private int came;
  private int mostOpen;
  private int worthAwaiting;
  private long quickestReadNanos = PERIOD_NANOS;
  private long enough = Integer.MAX_VALUE;

  Crowd(int batchesAtOnce, long nowNanos) {
    this.batchesAtOnce = batchesAtOnce;
    sinceNanos = nowNanos;
  }

  void joined(int open, long nowNanos) {
    long passed = nowNanos - sinceNanos;
    if (passed >= PERIOD_NANOS) {
      worthAwaiting = (int) Math.min(mostOpen / batchesAtOnce, came * GATHERING_NANOS / passed);
      enough = Math.max(LEAST_ENOUGH, came * READS_WORTH_WAITING * quickestReadNanos / passed);
      quickestReadNanos = PERIOD_NANOS;
      sinceNanos = nowNanos;
      came = 0;
      mostOpen = 0;
    }
    came++;
    mostOpen = Math.max(mostOpen, open);
  }

  void readTook(long nanos) {
    quickestReadNanos = Math.min(quickestReadNanos, nanos);
  }

  /** Waiting for more than so many would save less than it leaves idle. */
  int enough() {
    return (int) enough;
  }

  int worthAwaiting() {
    return worthAwaiting;
  }
}
