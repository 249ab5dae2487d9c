package io.freshet.server.http;

import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Has one event loop rest between its turns while searches are many, so that each turn reads
 * several. Woken for each, it would interrupt a ranking every time, and find its caches cold. See
 * journal/resting-reader.md. On that event loop.
 */
final class Rests {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(3).toNanos();

  /** So clients that each wait for an answer keep the cores busy during a rest. */
  private static final int TURNS_A_SEARCH = 8;

  private static final int LEAST_SEARCHES_A_TURN = 3;

  private long sinceNanos;
  private long turnNanos;
  private int answered;

  /** The sum of one over each time, so that a few slow searches do not lengthen the rests. */
  private double quickness;

  private boolean isPlanned;

  Rests(long nowNanos) {
    sinceNanos = nowNanos;
  }

  void answered(long beganNanos, long nowNanos) {
    answered++;
    quickness += 1.0 / Math.max(1, nowNanos - beganNanos);
    long passed = nowNanos - sinceNanos;
    if (passed >= PERIOD_NANOS) {
      long turn = Math.min(LONGEST_TURN_NANOS, (long) (answered / quickness) / TURNS_A_SEARCH);
      turnNanos = turn * answered / passed >= LEAST_SEARCHES_A_TURN ? turn : 0;
      sinceNanos = nowNanos;
      answered = 0;
      quickness = 0;
    }
  }

  /** How long a turn that begins now should last, with its rest. */
  long turnNanos(long nowNanos) {
    return nowNanos - sinceNanos > 2 * PERIOD_NANOS ? 0 : turnNanos;
  }

  /** A search has come. A turn whose work fills its time has no rest. */
  void restAfterThisTurn(SingleThreadEventLoop loop) {
    if (turnNanos > 0 && !isPlanned) {
      isPlanned = true;
      long now = System.nanoTime();
      long end = now + turnNanos(now);
      loop.executeAfterEventLoopIteration(() -> {
        isPlanned = false;
        LockSupport.parkNanos(end - System.nanoTime());
      });
    }
  }
}
