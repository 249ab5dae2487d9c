package io.freshet.staging;

import io.freshet.staging.wire.Atomicity;

/**
 * Who sends a batch of changes.
 *
 * @param source a name under which live writes get a fair share when a shard is busy
 * @param bulk whether the changes are bulk rows: they are paced, and lose a tie to the stream
 * @param atomicity what binds the changes of one item in one write
 * @param ranksAsStream whether they win ties as the stream does, even if they are bulk
 */
public record Origin(String source, boolean bulk, Atomicity atomicity, boolean ranksAsStream) {
  public Origin(String source, boolean bulk) {
    this(source, bulk, Atomicity.EACH_ALONE, false);
  }

  /** Each item's changes in one write must fit one log entry, so may come to so many bytes. */
  public static final int MAX_ATOMIC_BYTES = 6 << 20;

  public boolean isAtomic() {
    return atomicity != Atomicity.EACH_ALONE;
  }

  public Origin with(Atomicity other) {
    return new Origin(source, bulk, other, ranksAsStream);
  }

  public static Origin live(String source) {
    return new Origin(source, false);
  }

  public static Origin bulk(String job) {
    return new Origin(job, true);
  }

  /** What a lookup has said in the course of bulk work. It needs the level of release 0.6.0. */
  public static Origin fetchedInBulk(String job) {
    return new Origin(job, true, Atomicity.EACH_ALONE, true);
  }
}
