package io.freshet.client.rotation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a request that is merely late gets a second attempt. A cluster that is slow for
 * everyone makes nothing late, and at worst it gets one request in twenty more.
 */
final class Spares {
  static final long LEAST_WAIT = MILLISECONDS.toNanos(250);

  private static final int REQUESTS_FOR_A_SPARE = 20;
  private static final int MOST_SAVED = 10 * REQUESTS_FOR_A_SPARE;

  private int saved = MOST_SAVED;
  private long usualNanos;

  synchronized void answered(long nanos) {
    saved = Math.min(MOST_SAVED, saved + 1);
    usualNanos += (nanos - usualNanos) / 32;
  }

  /** Whether a request of this age may be sent again. A yes spends from the budget. */
  synchronized boolean take(long age) {
    if (age < Math.max(LEAST_WAIT, 3 * usualNanos) || saved < REQUESTS_FOR_A_SPARE) {
      return false;
    }
    saved -= REQUESTS_FOR_A_SPARE;
    return true;
  }
}
