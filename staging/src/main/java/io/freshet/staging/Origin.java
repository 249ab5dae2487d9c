package io.freshet.staging;

import io.freshet.staging.wire.Atomicity;

/**
 * Who sends a batch of changes.
 *
 * @param source a name under which live writes get a fair share when a shard is busy
 * @param bulk whether the changes are bulk rows: they are paced, and lose a tie to the stream
 * @param atomicity what binds the changes of one item in one write
 * @param fetched whether Freshet asked for them. Bulk ones then win ties as the stream does, and
 *     live ones complete acknowledged writes, so that some may pass a throttled shard
 */
public record Origin(String source, boolean bulk, Atomicity atomicity, boolean fetched) {
  public Origin(String source, boolean bulk) {
    this(source, bulk, Atomicity.EACH_ALONE, false);
  }

  /** Each item's changes in one write must fit one log entry, so may come to so many bytes. */
  public static final int MAX_ATOMIC_BYTES = 6 << 20;

  public boolean isAtomic() {
    return atomicity != Atomicity.EACH_ALONE;
  }

  public Origin with(Atomicity other) {
    return new Origin(source, bulk, other, fetched);
  }

  public static Origin live(String source) {
    return new Origin(source, false);
  }

  public static Origin bulk(String job) {
    return new Origin(job, true);
  }

  /** The values that live debts stand for. */
  public static Origin fetchedLive(String group) {
    return new Origin(group, false, Atomicity.EACH_ALONE, true);
  }

  /** What a lookup has said in the course of bulk work. It needs the level of release 0.6.0. */
  public static Origin fetchedInBulk(String job) {
    return new Origin(job, true, Atomicity.EACH_ALONE, true);
  }
}
