package io.freshet.sources.support;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Pauses that double up to a limit, with jitter. One thread uses it at a time. */
public final class Backoff {
  private final Clock clock;
  private final long firstNanos;
  private final long longestNanos;
  private long nextNanos;

  public Backoff(Duration first, Duration longest) {
    this(Clock.SYSTEM, first, longest);
  }

  public Backoff(Clock clock, Duration first, Duration longest) {
    this.clock = clock;
    firstNanos = first.toNanos();
    longestNanos = longest.toNanos();
    nextNanos = firstNanos;
  }

  /** Between half of a pause and all of it, so that those who failed together do not retry so. */
  public static long jitter(long nanos) {
    return ThreadLocalRandom.current().nextLong(nanos / 2, nanos + 1);
  }

  public void sleep() throws InterruptedException {
    clock.sleepAbout(Duration.ofNanos(nextNanos));
    nextNanos = Math.min(2 * nextNanos, longestNanos);
  }

  public void reset() {
    nextNanos = firstNanos;
  }
}
