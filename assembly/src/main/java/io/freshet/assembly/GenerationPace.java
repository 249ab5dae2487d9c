package io.freshet.assembly;

import io.freshet.staging.tick.Cadence;
import java.time.Duration;

/**
 * Limits how often a shard's small generations close, since each costs a view and two messages for
 * every copy, whatever it carries. It is a limit on the rate and not a tick: commits that come on
 * staging's tick never wait here, even when one is late and the next on time.
 */
final class GenerationPace {
  /** The most that a takedown or a delete waits. */
  private static final long HURRIED_NANOS = Duration.ofMillis(20).toNanos();

  private long closedAtNanos;
  private long dueNanos;
  private boolean hurried;

  GenerationPace(long nowNanos) {
    closedAtNanos = nowNanos - Cadence.THRIFTY.betweenGenerations().toNanos();
    dueNanos = closedAtNanos;
  }

  void hurry() {
    hurried = true;
  }

  /** When the next generation may close. */
  long dueNanos() {
    long soon = closedAtNanos + HURRIED_NANOS;
    return hurried && soon - dueNanos < 0 ? soon : dueNanos;
  }

  void closed(Cadence cadence, long nowNanos) {
    long period = cadence.betweenGenerations().toNanos();
    long credit = Math.clamp(nowNanos - dueNanos, 0, period);
    dueNanos = nowNanos + period - credit;
    closedAtNanos = nowNanos;
    hurried = false;
  }
}
