package io.freshet.sources.resolve;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The time for which a server has asked to be left alone. Any thread may call. */
final class Pause {
  private final AtomicLong untilNanos = new AtomicLong(System.nanoTime());
  private volatile String reason = "";

  void extend(Duration length, String why) {
    reason = why;
    untilNanos.accumulateAndGet(
        System.nanoTime() + length.toNanos(), (old, next) -> next - old > 0 ? next : old);
  }

  boolean isOn() {
    return untilNanos.get() - System.nanoTime() > 0;
  }

  String reason() {
    return reason;
  }
}
