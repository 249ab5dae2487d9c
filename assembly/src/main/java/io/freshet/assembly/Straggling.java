package io.freshet.assembly;

import java.time.Duration;

/**
 * Says who waits for a search replica that has fallen behind. The cut does at first, if it has no
 * other second copy. Then only writes do, so that the replica can catch up: left behind by a load,
 * it would outlast staging's notices, and scan the shard for far longer than the load had saved.
 */
final class Straggling {
  /** A change waits for two releases at most, and both must fit into the 5 s. */
  private static final Duration PATIENCE_OF_THE_CUT = Duration.ofSeconds(2);

  /** Longer than a large merge holds a replica up. One that needs more is given up. */
  private static final Duration PATIENCE_OF_WRITES = Duration.ofSeconds(30);

  /** Live writes do not wait for a replica that hangs. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(3);

  private enum Standing {
    PROMPT,
    AWAITED,
    LET_GO,
    /** Nobody waits for it until it is prompt again. */
    OUT
  }

  private Standing standing = Standing.AWAITED;
  private long promptAtNanos;
  private long movedAtNanos;
  private long sequence;

  Straggling(long nowNanos) {
    promptAtNanos = nowNanos;
    movedAtNanos = nowNanos;
  }

  void keptUp(long nowNanos) {
    standing = Standing.PROMPT;
    promptAtNanos = nowNanos;
    movedAtNanos = nowNanos;
  }

  /**
   * @param cutWaitedNanos how long the cut has stood still with changes waiting
   */
  void fellBehind(long cutWaitedNanos, long nowNanos) {
    if (nowNanos - promptAtNanos >= PATIENCE_OF_WRITES.toNanos()) {
      standing = Standing.OUT;
    } else if (holdsTheCut()) {
      standing =
          cutWaitedNanos < PATIENCE_OF_THE_CUT.toNanos() ? Standing.AWAITED : Standing.LET_GO;
    }
  }

  void droppedOut() {
    standing = Standing.OUT;
  }

  void reached(long applied, long nowNanos) {
    movedAtNanos = applied > sequence ? nowNanos : movedAtNanos;
    sequence = applied;
  }

  /** How far it had come when it last answered. */
  long sequence() {
    return sequence;
  }

  boolean holdsTheCut() {
    return standing == Standing.PROMPT || standing == Standing.AWAITED;
  }

  boolean isOut() {
    return standing == Standing.OUT;
  }

  boolean holdsBulkRows() {
    return standing == Standing.AWAITED || standing == Standing.LET_GO;
  }

  /** Whether the cut has gone on without it, and it is making its way back. */
  boolean isCatchingUp(long nowNanos) {
    return standing == Standing.LET_GO && nowNanos - movedAtNanos < LONGEST_STANDSTILL.toNanos();
  }
}
