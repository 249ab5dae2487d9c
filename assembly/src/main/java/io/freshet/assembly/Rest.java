package io.freshet.assembly;

import java.time.Duration;

/**
 * Lets a load go at the pace of a shard's best two search replicas. A further one <em>rests</em> if
 * it keeps the load waiting for longer than a copy of the files would take, or if it has fallen so
 * far behind that it would have to scan. It then gets nothing until the load is over, and starts
 * from a peer's files. See journal/resting-copies.md.
 */
final class Rest {
  /** Copying an index takes about this part of the time in which it was loaded. */
  private static final int PART_WORTH_A_COPY = 5;

  /** Longer than a large merge or a compiler holds a replica up. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /** A rest outlasts a change of leader, since a copy that begins in a load is wasted. */
  private static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

  private boolean isSpare;
  private boolean isOn;
  private long judgedAtNanos;
  private long lastsUntilNanos;

  /** By how much the time for which it has held the load up exceeds its allowed part. */
  private long excessNanos;

  Rest(long nowNanos) {
    judgedAtNanos = nowNanos;
  }

  /**
   * @param isSpare whether the shard takes a load, which two other replicas carry
   * @param hasHeld whether bulk rows have waited for it alone since the last call
   */
  void judge(boolean isSpare, boolean hasHeld, long nowNanos) {
    long passed = nowNanos - judgedAtNanos;
    judgedAtNanos = nowNanos;
    excessNanos =
        isSpare
            ? Math.max(0, excessNanos + (hasHeld ? passed : 0) - passed / PART_WORTH_A_COPY)
            : 0;
    this.isSpare = isSpare;
    lastsUntilNanos = isSpare ? nowNanos + GRACE_NANOS : lastsUntilNanos;
    isOn = isOn ? lastsUntilNanos - nowNanos > 0 : excessNanos > PATIENCE_NANOS;
  }

  /** The assembler before this one has let the replica rest. */
  void takeOver(long nowNanos) {
    isOn = true;
    lastsUntilNanos = nowNanos + GRACE_NANOS;
  }

  /** In place of {@link #judge}, while one replica builds alone. Its end has no grace. */
  void order(boolean rests, long nowNanos) {
    isOn = rests;
    isSpare = false;
    excessNanos = 0;
    judgedAtNanos = nowNanos;
    lastsUntilNanos = nowNanos;
  }

  /** Says whether the replica may rest, which it then does. */
  boolean beginInPlaceOfAScan() {
    isOn = isSpare;
    return isOn;
  }

  boolean isOn() {
    return isOn;
  }
}
