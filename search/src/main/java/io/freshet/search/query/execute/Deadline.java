package io.freshet.search.query.execute;

import io.freshet.search.query.wire.QueryReply.Refusal;
import java.time.Duration;
import java.util.function.LongSupplier;

/** When a query must stop. Long loops check it now and then. */
public final class Deadline {
  private final LongSupplier clock;
  private final long endNanos;

  public Deadline(LongSupplier nanoClock, Duration timeout) {
    this.clock = nanoClock;
    this.endNanos = nanoClock.getAsLong() + timeout.toNanos();
  }

  public boolean hasPassed() {
    return clock.getAsLong() - endNanos > 0;
  }

  /**
   * @throws RefusedException if the time is up
   */
  public void check() {
    if (hasPassed()) {
      throw new RefusedException(Refusal.TOO_SLOW);
    }
  }
}
