package io.freshet.staging.leader;

import java.time.Duration;
import java.util.List;

/**
 * Spaces a busy shard's entries out. A commit costs three fsyncs and six messages whatever it
 * carries, so after an entry with many live changes the next waits a little for more. A quiet shard
 * never waits, nor does a large entry, nor a sender that waits for each answer before it sends
 * again.
 */
final class CommitGap {
  private static final Duration PER_CHANGE = Duration.ofNanos(300_000);
  private static final Duration LONGEST = Duration.ofMillis(15);
  private static final long BYTES_WORTH_A_COMMIT = 128 << 10;
  private static final int ENTRIES_WITHOUT_GAP_AFTER_A_MISS = 16;

  private long endsAtNanos;
  private boolean waited;
  private int entriesWithoutGap;

  CommitGap(long nowNanos) {
    this.endsAtNanos = nowNanos;
  }

  /** How long the waiting writes should still wait; 0 if they should go now. */
  long remainingNanos(long waitingLiveBytes, long nowNanos) {
    long remaining =
        waitingLiveBytes >= BYTES_WORTH_A_COMMIT ? 0 : Math.max(0, endsAtNanos - nowNanos);
    waited |= remaining > 0;
    return remaining;
  }

  void proposed(List<Admission.Write> writes, long nowNanos) {
    boolean gatheredNothing = waited && writes.size() == 1;
    entriesWithoutGap =
        gatheredNothing ? ENTRIES_WITHOUT_GAP_AFTER_A_MISS : Math.max(0, entriesWithoutGap - 1);
    waited = false;
    long liveChanges =
        writes.stream()
            .filter(write -> !write.batch().getBulk())
            .mapToLong(write -> write.batch().getCount())
            .sum();
    endsAtNanos =
        nowNanos
            + (entriesWithoutGap > 0
                ? 0
                : Math.min(LONGEST.toNanos(), liveChanges * PER_CHANGE.toNanos()));
  }
}
