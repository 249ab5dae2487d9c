package io.freshet.sources.kafka.decode;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.rows.RowEvent;
import io.freshet.sources.rows.RowFacts;
import io.freshet.sources.stream.Letter;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A record, with what reading it has shown.
 *
 * @param transaction as {@link Envelope#transaction} names it; empty in any other format
 * @param sentAt as {@link Envelope#sentAt} gives it; 0 in any other format
 */
public record ReadEvent(
    KafkaEvent event,
    Change.Place inStream,
    Set<Trait> traits,
    UnsureNulls unsure,
    @Nullable LogEvent log,
    @Nullable Life life,
    String transaction,
    long sentAt,
    RowFacts row)
    implements RowEvent {
  public enum Trait {
    /** A creation, or any event of Debezium's. Neither comes late, so it may be a new row's. */
    ORDERED,
    CREATION,
    /** Debezium's delete, which its tombstone only repeats. */
    PRECEDES_TOMBSTONE,
    /** Half of an update of a row's key, whose old and new key have the same id. */
    KEEPS_ITS_ID,
    /** A tombstone of Debezium's, whose delete compaction has taken. */
    LONE_TOMBSTONE,
    /** A delete whose version may be made up, as Debezium fills a partial old row with defaults. */
    DOUBTFUL_VERSION,

    /** It names no version, and takes one from what is stored. */
    VERSIONLESS,
    LEAVES_OUT_VALUES,
    /** Compaction may have taken the event that had the values which it leaves out. */
    LACKS_ITS_BASE,
    /** Its key lacks the id. That is looked at only after a hole, and if the key has changed. */
    ID_OUTSIDE_KEY,
    /** An update that shows no old row, of a table whose key lacks the id. */
    MAY_CHANGE_ID,
    /** It is a letter's, whose row has ended since. */
    ROW_IS_GONE,
    /** MariaDB never puts two statements into one entry, so a row's number orders its changes. */
    OF_MARIADB,
    TRUNCATION,

    /** A row of a snapshot that reads its table in one go. */
    OF_SNAPSHOT,
    FIRST_OF_SNAPSHOT,
    LAST_OF_SNAPSHOT,

    /** Its snapshot was asked for by a signal. */
    ON_DEMAND,

    /** An event of Debezium's of which not even the operation could be read. */
    UNREAD,
    /** It could not be used, may be a takedown or a delete, and does not say of which item. */
    UNNAMED,
    /** Its record's key is text, and is not the id that the event has. */
    HAS_OTHER_KEY,

    /** A delete whose old row holds a made-up id. */
    NAMELESS
  }

  public boolean is(Trait trait) {
    return traits.contains(trait);
  }

  /** Null unless it is a change in a log of MySQL or MariaDB that has them. */
  public Gtids.@Nullable Gtid gtid() {
    return log == null || log.images() == null ? null : Gtids.Gtid.parse(transaction);
  }

  public ReadEvent with(Trait trait) {
    return new ReadEvent(
        event,
        inStream,
        Sets.union(traits, Set.of(trait)),
        unsure,
        log,
        life,
        transaction,
        sentAt,
        row);
  }

  public ReadEvent afterHoleAt(long offset) {
    return new ReadEvent(
        event.afterHoleAt(offset), inStream, traits, unsure, log, life, transaction, sentAt, row);
  }

  /** This insert as the update that began with a delete. */
  public ReadEvent continuing(ReadEvent delete) {
    if (log == null || log.images() == null || delete.log == null || delete.log.images() == null) {
      return this;
    }
    return with(log.images().withBefore(delete.log.images().before()));
  }

  public ReadEvent madeAt(long millis) {
    Change.Place dated = inStream.madeAt(millis, inStream.sourcePosition());
    return new ReadEvent(event, dated, traits, unsure, log, life, transaction, sentAt, row);
  }

  public ReadEvent with(LogEvent.Images images) {
    return new ReadEvent(
        event,
        inStream,
        traits,
        unsure,
        requireNonNull(log).with(images),
        life,
        transaction,
        sentAt,
        row);
  }

  /** This change, so placed that a later one loses to it, and so does each copy of that. */
  public ReadEvent justAfter(ReadEvent later) {
    long position = later.inStream.sourcePosition() + 1;
    return new ReadEvent(
        event,
        later.inStream.madeAt(later.inStream.sourceMillis(), position),
        traits,
        unsure,
        requireNonNull(log).at(position),
        life,
        transaction,
        sentAt,
        row);
  }

  /** Whether it is kept as a letter for the sweep's thread to settle. */
  @Override
  public boolean isChore() {
    return is(Trait.TRUNCATION) || is(Trait.NAMELESS);
  }

  @Override
  public String position() {
    String chore = is(Trait.TRUNCATION) ? Letter.TRUNCATION : Letter.NAMELESS_DELETE;
    return (isChore() ? chore : is(Trait.UNNAMED) ? Letter.UNNAMED : "") + event.position();
  }

  @Override
  public boolean follows(String position) {
    return event.follows(position);
  }

  /** It has what a replay needs of the event's past. */
  @Override
  public JsonNode content() {
    ObjectNode content = event.content();

    if (is(Trait.LACKS_ITS_BASE)) {
      content.put("compacted_from", event.past().holeAt());
    }
    return content;
  }

  @Override
  public int bytes() {
    return event.bytes();
  }

  @Override
  public boolean canBeReadAgain() {
    return event.canBeReadAgain();
  }

  @Override
  public boolean isCreation() {
    return is(Trait.CREATION);
  }

  @Override
  public boolean mayBeOfANewItem() {
    return is(Trait.ORDERED);
  }

  @Override
  public boolean leavesOutValues() {
    return is(Trait.LEAVES_OUT_VALUES);
  }

  @Override
  public @Nullable String doubtAboutVersion() {
    return is(Trait.DOUBTFUL_VERSION)
        ? "the delete's version is below the stored one, so its old row holds only defaults;"
            + " give the table REPLICA IDENTITY FULL"
        : null;
  }
}
