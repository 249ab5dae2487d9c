package io.freshet.sources.resolve;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Spaces requests evenly, at a rate that may change. One thread waits on it at a time. */
public final class Budget {
  public static final Budget UNLIMITED = new Budget(() -> Double.POSITIVE_INFINITY);

  /** Requests bunch up on their way, and a server counts them as they arrive. */
  private static final double SHARE_USED = 0.9;

  private final DoubleSupplier perSecond;
  private long nextAt = System.nanoTime();

  Budget(DoubleSupplier perSecond) {
    this.perSecond = perSecond;
  }

  /** Waits for the next request's turn, and says false at once if there is no budget at all. */
  boolean awaitTurn() throws InterruptedException {
    double rate = perSecond.getAsDouble();
    if (rate > 0 && Double.isFinite(rate)) {
      long gap = (long) (1e9 / (rate * SHARE_USED));
      TimeUnit.NANOSECONDS.sleep(nextAt - System.nanoTime());
      // A late start may be made up for, by one request at most.
      nextAt = Math.max(nextAt + gap, System.nanoTime());
    }
    return rate > 0;
  }
}
