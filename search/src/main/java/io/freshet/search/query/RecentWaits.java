package io.freshet.search.query;

import java.time.Duration;

/** How long this node's calls have lately waited for a query thread. Any thread may call. */
public final class RecentWaits {
  private static final Duration LONG_ON_AVERAGE = Duration.ofMillis(5);

  /** Fewer say nothing: one pause would decide their mean. */
  private static final int LEAST_CALLS = 20;

  private long calls;
  private long nanos;

  synchronized void add(long waitedNanos, int questions) {
    calls += questions;
    nanos += questions * Math.min(waitedNanos, 4 * LONG_ON_AVERAGE.toNanos());
  }

  /** Whether the waits were long since this was last asked. */
  public synchronized boolean takeWereLong() {
    boolean wereLong = calls >= LEAST_CALLS && nanos > calls * LONG_ON_AVERAGE.toNanos();
    calls = 0;
    nanos = 0;
    return wereLong;
  }
}
