package io.freshet.sources.kafka;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.freshet.model.Change;
import io.freshet.model.Gap;

/**
 * One table's rows in one of Debezium's snapshots, from the first to the last.
 *
 * @param oldest the sum of the topic's oldest offsets, from before any of the rows was staged
 */
record Snapshot(String topic, Marker first, Marker last, long oldest) {

  /**
   * When a snapshot's row was read, by the database.
   *
   * @param position where MySQL's log goes on after a connector's initial snapshot; else 0
   */
  record Taken(long millis, long position) {
    static final Taken UNKNOWN = new Taken(0, 0);

    static Taken later(Taken one, Taken other) {
      return one.millis >= other.millis ? one : other;
    }

    /** Within the snapshot's own second, only its position dates a change in MySQL's log. */
    boolean isBeforeInBinaryLog(long second, long changedAt) {
      return second > millis / 1000
          || (second == millis / 1000 && position != 0 && changedAt > position);
    }
  }

  /**
   * The event of a first or a last row.
   *
   * @param sentAt its record's timestamp
   * @param readAt when the connector read it
   * @param onDemand whether a signal has asked for the snapshot, and so may have filtered it
   * @param position the snapshot's in the log
   */
  record Marker(Change.Place place, long sentAt, long readAt, boolean onDemand, long position) {
    boolean isBefore(Marker other) {
      if (place.stream() == other.place.stream()) {
        return place.offset() < other.place.offset();
      }
      return sentAt != other.sentAt
          ? sentAt < other.sentAt
          : place.sourceMillis() < other.place.sourceMillis();
    }
  }

  int table() {
    return last.place().table();
  }

  /** What its question is called. */
  String name() {
    return "snapshot:" + topic + ":" + table() + ":";
  }

  /** What the question is called whether all its rows are sent. */
  String nameOfArrival() {
    return "unsent-" + name() + last.sentAt();
  }

  @JsonIgnore
  boolean isOnDemand() {
    return first.onDemand() || last.onDemand();
  }

  Taken taken() {
    return new Taken(last.place().sourceMillis(), isOnDemand() ? 0 : last.position());
  }

  boolean wasTakenBefore(Change.Place change, boolean isInBinaryLog) {
    return last.place().sourceMillis() != 0
        && (last.place().latestMillis() < change.sourceMillis()
            || (isInBinaryLog
                && taken()
                    .isBeforeInBinaryLog(change.sourceMillis() / 1000, change.sourcePosition())));
  }

  boolean mayHaveLostRowsIn(Gap gap) {
    return !isMove(gap) && gap.openedAtMillis() >= Math.min(first.sentAt(), first.readAt());
  }

  /** Whether it makes up for the gap, given that it is whole. A move shows in its very rows. */
  boolean mends(Gap gap) {
    return isMove(gap)
        ? Long.parseLong(gap.cause().substring(Epochs.GAP.length())) <= last.place().sourceMillis()
        : gap.openedAtMillis() <= last.readAt();
  }

  private static boolean isMove(Gap gap) {
    return gap.cause().startsWith(Epochs.GAP);
  }
}
