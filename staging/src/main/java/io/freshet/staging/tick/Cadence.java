package io.freshet.staging.tick;

import io.freshet.runtime.Workers;
import java.time.Duration;

/**
 * How long a busy shard's changes may wait in order to share a round of commit, generation and
 * release. A round costs about the same whatever it carries, so waiting saves CPU, and a node waits
 * longer while it is short of that. Rounds that are more frequent than {@link #QUICK}'s slow a
 * fleet's searches by as much as they save (journal/freshness-on-a-fleet.md).
 */
public enum Cadence {
  QUICK(20, 9, 10),
  THRIFTY(40, 36, 50);

  private static final double SHORT_OF_CPU = 0.8;

  private final Duration tick;
  private final Duration betweenGenerations;
  private final Duration forLastCopy;

  Cadence(int tickMillis, int betweenGenerationsMillis, int forLastCopyMillis) {
    this.tick = Duration.ofMillis(tickMillis);
    this.betweenGenerations = Duration.ofMillis(betweenGenerationsMillis);
    this.forLastCopy = Duration.ofMillis(forLastCopyMillis);
  }

  /** What the node can afford now. */
  public static Cadence of(Workers workers) {
    return workers.busyShare() < SHORT_OF_CPU ? QUICK : THRIFTY;
  }

  /**
   * The time between a busy shard's log entries. The shorter tick divides the longer, so a node's
   * shards stay in step when it changes.
   */
  public Duration tick() {
    return tick;
  }

  /** The mean time between small generations. It is under the tick, so no change waits twice. */
  public Duration betweenGenerations() {
    return betweenGenerations;
  }

  /**
   * How long the other search replicas get for a generation that two have applied. One that is left
   * behind the cut takes no searches, and only nodes with CPU to spare can take over its share.
   */
  public Duration forLastCopy() {
    return forLastCopy;
  }
}
