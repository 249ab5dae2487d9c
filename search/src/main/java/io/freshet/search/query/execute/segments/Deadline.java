package io.freshet.search.query.execute.segments;

import io.freshet.search.query.wire.QueryReply.Refusal;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When a query must stop. Long loops check it now and then. */
public final class Deadline {
  private final LongSupplier clock;
  private final long endNanos;
  private volatile boolean abandoned;
  private long alarmNanos;
  private @Nullable Runnable alarm;

  public Deadline(LongSupplier nanoClock, Duration timeout) {
    this.clock = nanoClock;
    this.endNanos = nanoClock.getAsLong() + timeout.toNanos();
  }

  /** Brings the deadline to now, because nobody waits for the answer. Any thread may call. */
  public void abandon() {
    abandoned = true;
  }

  /** Has the first check after so long run an action, which may throw. Only for the checker. */
  public void after(Duration time, @Nullable Runnable action) {
    alarmNanos = clock.getAsLong() + time.toNanos();
    alarm = action;
  }

  public long nanoTime() {
    return clock.getAsLong();
  }

  public boolean hasPassed() {
    return abandoned || clock.getAsLong() - endNanos > 0;
  }

  /**
   * @throws RefusedException if the time is up
   */
  public void check() {
    long now = clock.getAsLong();
    if (abandoned || now - endNanos > 0) {
      throw new RefusedException(Refusal.TOO_SLOW);
    }
    Runnable action = alarm;
    if (action != null && now - alarmNanos > 0) {
      alarm = null;
      action.run();
    }
  }
}
