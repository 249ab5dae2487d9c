package io.freshet.server.http;

import java.time.Duration;

/**
 * Says how long the refusal of a search is held back. A client that is refused at once asks again
 * at once. Thousands of those would fill the event loop, and every other request would wait behind
 * them in the sockets. A request that waits here costs nothing. Any thread may call.
 */
final class RefusalPace {
  private static final long GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** So much of the pace may be used at once, so only a flood's refusals are ever late. */
  private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();

  /** Well within the clients' patience, or they would open new connections. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(5).toNanos();

  private long nextNanos;

  RefusalPace(long nowNanos) {
    nextNanos = nowNanos - BURST_NANOS;
  }

  synchronized Duration next(long nowNanos) {
    long ahead = Math.clamp(nextNanos - nowNanos, -BURST_NANOS, LONGEST_NANOS);
    nextNanos = nowNanos + ahead + GAP_NANOS;
    return Duration.ofNanos(Math.max(0, ahead));
  }
}
