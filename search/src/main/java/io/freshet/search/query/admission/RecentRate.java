package io.freshet.search.query.admission;

import java.time.Duration;

/** How much of something there has lately been in a second. */
public final class RecentRate {
  private final double memoryNanos;
  private double sum;
  private long atNanos;

  public RecentRate(Duration memory) {
    memoryNanos = (double) memory.toNanos();
  }

  public void add(double amount, long nowNanos) {
    sum = sumAt(nowNanos) + amount;
    atNanos = nowNanos;
  }

  public double perSecond(long nowNanos) {
    return sumAt(nowNanos) * 1e9 / memoryNanos;
  }

  private double sumAt(long nowNanos) {
    return sum == 0 ? 0 : sum * StrictMath.exp((double) (atNanos - nowNanos) / memoryNanos);
  }
}
