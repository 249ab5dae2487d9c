package io.freshet.sources.kafka.snapshot;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.freshet.model.Change;
import io.freshet.model.Gap;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows in one of Debezium's snapshots, from the first to the last.
 *
 * @param oldest the sum of the topic's oldest offsets, from before any of the rows was staged
 */
public record Snapshot(String topic, Marker first, Marker last, long oldest) {

  /**
   * The event of a first or a last row.
   *
   * @param sentAt its record's timestamp
   * @param readAt when the connector read it
   * @param onDemand whether a signal has asked for the snapshot, and so may have filtered it
   * @param position the snapshot's in the log
   * @param transaction as {@code Envelope.transaction} names it; null if release 0.5.0 read the row
   */
  public record Marker(
      Change.Place place,
      long sentAt,
      long readAt,
      boolean onDemand,
      long position,
      @Nullable String transaction) {
    /**
     * Each snapshot with which a connector starts takes a new position and transaction from
     * PostgreSQL. One that a signal asks for repeats the stream's, which are the last snapshot's
     * until a commit has been streamed.
     */
    boolean repeatsOffsetOf(Marker earlier) {
      return position != 0
          && position == earlier.position
          && place.sourceMillis() > earlier.place.sourceMillis()
          && (earlier.transaction == null || earlier.transaction.equals(transaction));
    }

    /**
     * The last row of a snapshot that has ended. It differs from this one, or it would be a tail.
     */
    Marker asEnd() {
      return new Marker(place, sentAt, readAt + 1, onDemand, position, transaction);
    }

    Marker in(long stream) {
      Change.Place known =
          new Change.Place(
              stream,
              place.offset(),
              place.epoch(),
              place.sourceMillis(),
              place.sourcePosition(),
              place.table());
      return new Marker(known, sentAt, readAt, onDemand, position, transaction);
    }

    Marker asOnDemand() {
      return new Marker(place, sentAt, readAt, true, position, transaction);
    }

    boolean isBefore(Marker other) {
      if (place.stream() == other.place.stream()) {
        // A partition that has lost its end uses offsets again, in a later epoch.
        boolean epochsDiffer =
            place.epoch() != 0 && other.place.epoch() != 0 && place.epoch() != other.place.epoch();
        return epochsDiffer
            ? place.epoch() < other.place.epoch()
            : place.offset() < other.place.offset();
      }
      return sentAt != other.sentAt
          ? sentAt < other.sentAt
          : place.sourceMillis() < other.place.sourceMillis();
    }
  }

  public int table() {
    return last.place().table();
  }

  /** What its question is called. */
  public String name() {
    return "snapshot:" + topic + ":" + table() + ":";
  }

  /** What the question is called whether all its rows are sent. */
  public String nameOfArrival() {
    return "unsent-" + name() + last.sentAt();
  }

  @JsonIgnore
  public boolean isOnDemand() {
    return first.onDemand() || last.onDemand();
  }

  /** Whether the two are the rows of two tables in one snapshot, and in one topic. */
  public boolean isEarlierPartOf(Snapshot other) {
    return topic.equals(other.topic)
        && table() != other.table()
        && last.position() != 0
        && last.position() == other.last.position();
  }

  SnapshotTime taken() {
    return new SnapshotTime(last.place().sourceMillis(), isOnDemand() ? 0 : last.position());
  }

  /** Whether the event is a change that its connector has streamed since. */
  boolean isFollowedBy(ReadEvent event, KafkaSettings source) {
    LogEvent log = event.log();
    return log != null
        && !log.isOfSnapshot()
        && (source.tables.isEmpty() || event.inStream().table() == table())
        && wasTakenBefore(event.inStream(), log.images() != null);
  }

  boolean wasTakenBefore(Change.Place change, boolean isInBinaryLog) {
    return last.place().sourceMillis() != 0
        && (last.place().latestMillis() < change.sourceMillis()
            || (isInBinaryLog
                && taken()
                    .isBeforeInBinaryLog(change.sourceMillis() / 1000, change.sourcePosition())));
  }

  public boolean mayHaveLostRowsIn(Gap gap) {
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

  public boolean isCommittedBy(ConnectCheck connect, Secrets secrets) throws IOException {
    return connect.hasCommitted(secrets, topic(), taken());
  }
}
