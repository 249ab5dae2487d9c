package io.freshet.staging.leader;

import java.time.Duration;

/**
 * The delay from the log to the cut that each {@link Flow} may cause. Live writes may fill a
 * second. Paced work may add only a little to a quiet round, unless no live write has come for a
 * while.
 */
final class Targets {
  static final Duration LIVE = Duration.ofSeconds(1);

  /** A quiet round is taken to be twice the shortest. Paced work may add this to it. */
  private static final Duration ADDED_BESIDE_LIVE = Duration.ofMillis(35);

  // These are on top of the shortest round.
  private static final Duration MOST_BESIDE_LIVE = Duration.ofMillis(150);
  private static final Duration ALONE = Duration.ofMillis(400);

  /** A first load waits for its slowest shard. A deep queue carries that one over its pauses. */
  private static final Duration LONG_ALONE = Duration.ofMillis(1200);

  private static final Duration ALONE_AFTER = Duration.ofSeconds(5);
  private static final Duration LONG_ALONE_AFTER = Duration.ofSeconds(20);

  private long lastLiveNanos;
  private long shortestNanos = LIVE.toNanos();

  Targets(long nowNanos) {
    lastLiveNanos = nowNanos;
  }

  void tookLive(long nowNanos) {
    lastLiveNanos = nowNanos;
  }

  void noteRound(long nanos) {
    shortestNanos = Math.min(shortestNanos, nanos);
  }

  boolean isBesideLive(long nowNanos) {
    return nowNanos - lastLiveNanos < ALONE_AFTER.toNanos();
  }

  long nanosOf(Flow flow, long nowNanos) {
    if (!flow.isPaced()) {
      return LIVE.toNanos();
    }
    if (isBesideLive(nowNanos)) {
      return shortestNanos
          + Math.min(shortestNanos + ADDED_BESIDE_LIVE.toNanos(), MOST_BESIDE_LIVE.toNanos());
    }
    boolean isLong = nowNanos - lastLiveNanos >= LONG_ALONE_AFTER.toNanos();
    return shortestNanos + (isLong ? LONG_ALONE : ALONE).toNanos();
  }
}
