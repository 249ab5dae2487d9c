package io.freshet.search.query;

import java.time.Duration;

/** How long this node's calls have lately waited for a query thread. Any thread may call. */
public final class RecentWaits {
  private static final Duration LONG_ON_AVERAGE = Duration.ofMillis(5);

  /** Fewer say nothing: one pause would decide their mean. */
  private static final int LEAST_CALLS = 20;

  /** How many calls there were, and whether they waited long. */
  public record Period(long calls, boolean waited) {}

  private long calls;
  private long nanos;

  synchronized void add(long waitedNanos, int questions) {
    calls += questions;
    nanos += questions * Math.min(waitedNanos, 4 * LONG_ON_AVERAGE.toNanos());
  }

  /** What has happened since this was last asked. */
  public synchronized Period take() {
    Period period =
        new Period(calls, calls >= LEAST_CALLS && nanos > calls * LONG_ON_AVERAGE.toNanos());
    calls = 0;
    nanos = 0;
    return period;
  }
}
