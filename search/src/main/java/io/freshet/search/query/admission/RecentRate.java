package io.freshet.search.query.admission;

import java.time.Duration;

/** How often something has happened in about the last five seconds. */
public final class RecentRate {
  private static final double MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private double count;
  private long atNanos;

  public void add(long nowNanos) {
    count = countAt(nowNanos) + 1;
    atNanos = nowNanos;
  }

  public double perSecond(long nowNanos) {
    return countAt(nowNanos) * 1e9 / MEMORY_NANOS;
  }

  private double countAt(long nowNanos) {
    return count == 0 ? 0 : count * StrictMath.exp((atNanos - nowNanos) / MEMORY_NANOS);
  }
}
