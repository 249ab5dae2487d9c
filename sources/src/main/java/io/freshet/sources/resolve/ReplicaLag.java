package io.freshet.sources.resolve;

import java.time.Duration;

/** Judges from its recent replies whether a replica is too far behind to be worth asking. */
final class ReplicaLag {
  private static final double WEIGHT_OF_ONE_REPLY = 0.15;
  private static final long PROBE_GAP_NANOS = Duration.ofMillis(200).toNanos();

  private double staleShare;
  private long probedAt = System.nanoTime();

  synchronized void record(boolean fresh) {
    staleShare += WEIGHT_OF_ONE_REPLY * ((fresh ? 0 : 1) - staleShare);
  }

  synchronized boolean isBehind() {
    return staleShare > 0.5;
  }

  /** True now and then: the caller is to find out whether the replica has caught up. */
  synchronized boolean claimProbe() {
    long now = System.nanoTime();
    if (now - probedAt < PROBE_GAP_NANOS) {
      return false;
    }
    probedAt = now;
    return true;
  }
}
