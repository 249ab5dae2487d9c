package io.freshet.sources.rows;

import java.time.Duration;
import java.util.List;

/**
 * The last records of one Debezium connector's partitions, at one moment. They show how far the
 * connector has sent its transactions.
 *
 * @param seesMarkers whether the connector's topic of transactions is among them
 */
public record Tails(long atNanos, List<Tail> partitions, boolean seesMarkers) {
  /** Debezium pauses for its {@code poll.interval.ms}, half a second, even within a transaction. */
  static final Duration SILENCE = Duration.ofSeconds(1);

  /** A marker that is this late has been filtered out. */
  static final Duration SILENCE_BEFORE_A_MARKER = Duration.ofMinutes(5);

  /** A producer with a backlog serves each of its partitions far more often than this. */
  static final Duration DRAINED = Duration.ofMillis(200);

  /**
   * @param commit that of its last change or marker
   * @param movedAtNanos when that was first seen
   * @param canHide whether its table can hide an item
   */
  public record Tail(Commit commit, long movedAtNanos, boolean canHide) {}

  /**
   * Whether the tables that can hide have, in their topics, all their rows of this transaction and
   * of earlier ones. A later record in any partition shows that the connector has come past them.
   * Only silence shows that for the last transaction of a connector that marks no ends.
   *
   * @param heardAtNanos when a change of the transaction was last read elsewhere
   */
  boolean havePassed(Commit commit, long heardAtNanos) {
    long heard = heardAtNanos;
    boolean isFollowed = false;
    for (Tail tail : partitions) {
      Commit last = tail.commit();
      if (last.follows(commit)) {
        isFollowed = true;
      } else if (tail.canHide()
          && last.isBeside(commit)
          && !hasLasted(DRAINED, tail.movedAtNanos())) {
        // The producer keeps its order only within a partition.
        return false;
      } else if (last.isOf(commit) && tail.movedAtNanos() - heard > 0) {
        heard = tail.movedAtNanos();
      }
    }
    boolean awaitsMarker = seesMarkers && commit.kind() == Commit.Kind.MARKED_CHANGE;
    return isFollowed || hasLasted(awaitsMarker ? SILENCE_BEFORE_A_MARKER : SILENCE, heard);
  }

  private boolean hasLasted(Duration time, long sinceNanos) {
    return atNanos - sinceNanos >= time.toNanos();
  }
}
