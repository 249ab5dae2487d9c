package io.freshet.sources.resolve;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Keeps requests to a rate that may change. They are spaced evenly, and each counts against the
 * rate until a second after its answer. So however they bunch up on their way, the server never
 * sees more than the rate in any second. One thread waits on it at a time.
 */
public final class Budget {
  public static final Budget UNLIMITED = new Budget(() -> Double.POSITIVE_INFINITY);

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final DoubleSupplier perSecond;
  private final Deque<Long> recentAnswers = new ArrayDeque<>();
  private int unanswered;
  private long nextAt = System.nanoTime();

  Budget(DoubleSupplier perSecond) {
    this.perSecond = perSecond;
  }

  /** Waits for the next request's turn, and says false at once if there is no budget at all. */
  boolean awaitTurn() throws InterruptedException {
    double rate = perSecond.getAsDouble();
    if (rate > 0 && Double.isFinite(rate)) {
      long gap = (long) (SECOND_NANOS / rate);
      TimeUnit.NANOSECONDS.sleep(nextAt - System.nanoTime());
      while (counted() >= Math.max(1, Math.floor(rate))) {
        TimeUnit.NANOSECONDS.sleep(gap / 4);
      }
      // A late start may be made up for, by one request at most.
      nextAt = Math.max(nextAt + gap, System.nanoTime());
    }
    return rate > 0;
  }

  void sent() {
    if (isLimited()) {
      synchronized (this) {
        unanswered++;
      }
    }
  }

  void answered() {
    if (isLimited()) {
      synchronized (this) {
        unanswered--;
        recentAnswers.add(System.nanoTime());
      }
    }
  }

  private boolean isLimited() {
    return Double.isFinite(perSecond.getAsDouble());
  }

  private synchronized int counted() {
    while (!recentAnswers.isEmpty()
        && System.nanoTime() - recentAnswers.getFirst() > SECOND_NANOS) {
      recentAnswers.removeFirst();
    }
    return unanswered + recentAnswers.size();
  }
}
