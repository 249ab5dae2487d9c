package io.freshet.staging;

import io.freshet.staging.wire.Atomicity;

/**
 * Who sends a batch of changes.
 *
 * @param source a name under which live writes get a fair share when a shard is busy
 * @param bulk whether the changes are bulk rows: they are paced, and lose a tie to the stream
 * @param atomicity what binds the changes of one item in one write
 */
public record Origin(String source, boolean bulk, Atomicity atomicity) {
  public Origin(String source, boolean bulk) {
    this(source, bulk, Atomicity.EACH_ALONE);
  }

  /** Each item's changes in one write must fit one log entry, so may come to so many bytes. */
  public static final int MAX_ATOMIC_BYTES = 6 << 20;

  public boolean isAtomic() {
    return atomicity != Atomicity.EACH_ALONE;
  }

  public Origin with(Atomicity other) {
    return new Origin(source, bulk, other);
  }

  public static Origin live(String source) {
    return new Origin(source, false);
  }

  public static Origin bulk(String job) {
    return new Origin(job, true);
  }
}
