package io.freshet.search.index;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when the writer finds all wanted filters in one step, which holds changes up for a few
 * tenths of a second on a full shard. That pays where searches lack many of their filters, as the
 * first ones after a load do, since each of those costs hundreds of times its usual CPU.
 */
final class FilterMisses {
  private static final int LOOKUPS_PER_MISS_THAT_HURRIES = 10;

  /** The first searches do not ask for all their filters at once. */
  private static final int TURNS_IN_A_ROW = 4;

  /** So searches whose filters never stop changing cost the changes little. */
  private static final Duration FOR_A_NEW_TURN = Duration.ofMinutes(2);

  private final LongAdder lookups = new LongAdder();
  private final LongAdder missed = new LongAdder();
  private int turnsTaken;
  private long earnedAtNanos;

  /** Any thread may call. The rest is the writer's. */
  void note(boolean isMissed) {
    lookups.increment();
    if (isMissed) {
      missed.increment();
    }
  }

  /** Since the last call. */
  boolean wereMany() {
    return missed.sumThenReset() * LOOKUPS_PER_MISS_THAT_HURRIES > lookups.sumThenReset();
  }

  /** False if it has hurried too often. */
  boolean takeTurnToHurry(long nowNanos) {
    long earned = (nowNanos - earnedAtNanos) / FOR_A_NEW_TURN.toNanos();
    if (turnsTaken == 0 || earned > 0) {
      turnsTaken = Math.clamp(turnsTaken - earned, 0, turnsTaken);
      earnedAtNanos = nowNanos;
    }
    boolean hasTurn = turnsTaken < TURNS_IN_A_ROW;
    turnsTaken += hasTurn ? 1 : 0;
    return hasTurn;
  }
}
