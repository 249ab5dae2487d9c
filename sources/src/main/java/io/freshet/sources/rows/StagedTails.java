package io.freshet.sources.rows;

/**
 * Two successive looks at a connector's partitions. What the tables that can hide had at the later
 * is staged by now, or else replies name their sources.
 */
public record StagedTails(Tails earlier, Tails later) {
  /** The time between the looks lets rows arrive that the producer has sent out of order. */
  public boolean havePassed(Commit commit, long heardAtNanos) {
    return earlier.havePassed(commit, heardAtNanos) && later.havePassed(commit, heardAtNanos);
  }
}
