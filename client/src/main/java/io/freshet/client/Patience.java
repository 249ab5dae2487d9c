package io.freshet.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Spaces the attempts of one operation, with jitter, until its time is up. */
final class Patience {
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final long MAX_PAUSE_MILLIS = 1000;

  private final Duration limit;
  private long deadline;
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  Patience(Duration limit) {
    this.limit = limit;
    deadline = System.nanoTime() + limit.toNanos();
  }

  /** Counts the time anew from this moment of {@link System#nanoTime}, unless that shortens it. */
  void renewFrom(long nanos) {
    long renewed = nanos + limit.toNanos();
    if (renewed - deadline > 0) {
      deadline = renewed;
      pauseMillis = FIRST_PAUSE_MILLIS;
    }
  }

  boolean wasUpAt(long nanos) {
    return nanos - deadline >= 0;
  }

  /** Pauses and returns true, unless the time is up. */
  boolean waitForNextAttempt() {
    if (wasUpAt(System.nanoTime())) {
      return false;
    }
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis + 1));
    } catch (InterruptedException e) {
      throw FreshetException.interrupted();
    }
    pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
    return true;
  }
}
