package io.freshet.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Spaces the attempts of one operation, with jitter, until its time is up. */
final class Patience {
  private static final long MAX_PAUSE_MILLIS = 1000;

  private final long deadline;
  private long pauseMillis = 20;

  Patience(Duration limit) {
    deadline = System.nanoTime() + limit.toNanos();
  }

  /** Pauses and returns true, unless the time is up. */
  boolean waitForNextAttempt() {
    if (System.nanoTime() - deadline >= 0) {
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
