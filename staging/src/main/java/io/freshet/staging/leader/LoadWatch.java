package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import java.time.Duration;

/** Tells whether a shard is taking a load: bulk rows that add items, and no live writes. */
final class LoadWatch {
  /** A load is over after so long without a row, and a live write is remembered as long. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Longer than the gap between two files of one load, or than a slow index holds rows back. */
  private static final long END_NANOS = Duration.ofSeconds(15).toNanos();

  private long tookAtNanos;
  private long rows;
  private long loadsUntilNanos;
  private long liveUntilNanos;

  LoadWatch(long rows, long nowNanos) {
    this.rows = rows;
    tookAtNanos = nowNanos;
    loadsUntilNanos = nowNanos;
    liveUntilNanos = nowNanos;
  }

  /**
   * @param rowsNow how many the shard has after this batch's entry
   */
  void took(Batch batch, long rowsNow, long nowNanos) {
    if (batch.getChanges().isEmpty()) {
      return;
    }
    tookAtNanos = nowNanos;
    if (!batch.getBulk()) {
      liveUntilNanos = nowNanos + PAUSE_NANOS;
    } else if (rowsNow > rows) {
      loadsUntilNanos = nowNanos + PAUSE_NANOS;
    }
    rows = rowsNow;
  }

  /** The index holds bulk rows back, which is no pause of their sender. */
  void heldBack(long nowNanos) {
    if (loadsUntilNanos - nowNanos > 0) {
      loadsUntilNanos = nowNanos + PAUSE_NANOS;
    }
  }

  /** Other shards may load for minutes yet, which this one can use to make its copies whole. */
  boolean seemsOver(long nowNanos) {
    return nowNanos - tookAtNanos > END_NANOS;
  }

  boolean isLoading(long nowNanos) {
    return loadsUntilNanos - nowNanos > 0 && liveUntilNanos - nowNanos <= 0;
  }
}
