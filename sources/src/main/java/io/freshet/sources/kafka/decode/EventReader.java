package io.freshet.sources.kafka.decode;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.LogEvent.Kind;
import io.freshet.model.LogEvent.Numbering;
import io.freshet.model.Sent;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.rows.RowFacts;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.JsonMapping;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** Turns a topic's events into changes to one group. No event makes it throw. */
public final class EventReader {
  public enum Format {
    VALUES,
    ANNOUNCEMENTS,
    DEBEZIUM
  }

  private final Configuration configuration;
  private final Format format;
  private final JsonMapping mapping;
  private final RecordKeys keys;
  public final RowValues values;
  public final RowImage image;
  public final TimeVersions times = new TimeVersions();

  /** Null unless the events are those of a child table. */
  public final @Nullable ChildEvents children;

  private final int group;
  private final boolean owns;
  private final boolean isByColumn;

  public EventReader(
      Configuration configuration, Format format, JsonMapping mapping, RecordKeys keys) {
    this.configuration = configuration;
    this.format = format;
    this.mapping = mapping;
    this.keys = keys;
    values = new RowValues(configuration, mapping);
    image = new RowImage(mapping);
    children = mapping.group().isOfChildRows() ? new ChildEvents() : null;
    group = mapping.group().id();
    owns = group == configuration.owner();
    isByColumn = !mapping.version().text().matches("source\\..*|ts_.s");
  }

  /** The event's change, or why it has none with as much as can be read of it. */
  public Reading read(KafkaEvent event) {
    Decoding decoding = new Decoding(event);
    Reading reading = read(decoding);
    return decoding.changesId ? reading.after(read(asDelete(event))) : reading;
  }

  /** The same for an update whose row was found to have had another id. */
  public Reading readAsChangeOfId(KafkaEvent update, ItemId former) {
    Decoding decoding = new Decoding(update);
    decoding.changesId = true;
    return read(decoding).after(readAsDelete(update, former));
  }

  /** The delete of the row that the event has, as it was stored under another id. */
  public Reading readAsDelete(KafkaEvent event, ItemId former) {
    return read(asDelete(event), former);
  }

  private static KafkaEvent asDelete(KafkaEvent event) {
    return event.withValue(Envelope.asDelete(requireNonNull(event.value())));
  }

  /** The same for an event whose id was found elsewhere. */
  public Reading read(KafkaEvent event, ItemId id) {
    Decoding decoding = new Decoding(event);
    decoding.foundId = id;
    return read(decoding);
  }

  /** What a change of Debezium's found in its row; null if it does not say. */
  public @Nullable Change oldRowOf(KafkaEvent change) {
    byte[] old = Envelope.asOldRow(requireNonNull(change.value()));
    return old == null ? null : read(change.withValue(old)).change();
  }

  private static Reading read(Decoding decoding) {
    try {
      Change change = decoding.change();
      return Reading.of(decoding.event(), change);
    } catch (RuntimeException e) {
      // Decoding depends on this event alone, so whatever fails here would fail for ever.
      Rejection rejection = decoding.rejection(Activity.describe(e));
      return Reading.refused(decoding.event(), rejection);
    }
  }

  /** Whether the event is one of Debezium's tombstones, each of which follows a delete. */
  public boolean followsADelete(KafkaEvent event) {
    return format == Format.DEBEZIUM && event.isTombstone();
  }

  /** Whether the event is Debezium's, and the id is no column of its table's key. */
  boolean hasIdOutsideKey(KafkaEvent event) {
    if (format != Format.DEBEZIUM || children != null) {
      return false;
    }
    JsonNode key = orNull(() -> RecordKeys.columns(event.key()));
    JsonPointer column = mapping.id().pointer().last();
    return key != null
        && key.isObject()
        && column != null
        && !key.has(column.getMatchingProperty());
  }

  /** Whether the event is half of an update of its row's key, and both keys have the same id. */
  public boolean keepsItsId(KafkaEvent event) {
    if (!event.keyChanged() || format != Format.DEBEZIUM || children != null) {
      return false;
    }
    ItemId id = idInKey(event.key());
    return id != null && id.equals(idInKey(event.otherKey()));
  }

  public @Nullable ItemId idInKey(byte @Nullable [] key) {
    return orNull(() -> mapping.idOf(asRow(key)));
  }

  private static JsonNode asRow(byte @Nullable [] key) {
    return Json.MAPPER.createObjectNode().set("after", RecordKeys.columns(key));
  }

  private static <T> @Nullable T orNull(Supplier<@Nullable T> reading) {
    try {
      return reading.get();
    } catch (RuntimeException e) {
      return null;
    }
  }

  /** The reading of one event. What it has found when it fails goes into the rejection. */
  private final class Decoding {
    private final KafkaEvent event;
    private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
    private JsonNode document = Json.MAPPER.missingNode();
    private JsonNode schema = Json.MAPPER.missingNode();
    private Change.Place place;
    private UnsureNulls unsure = UnsureNulls.NONE;
    private LogPosition inLog = LogPosition.NONE;
    private @Nullable LogEvent log;
    private @Nullable Life life;
    private @Nullable ItemId foundId;
    private boolean changesId;
    private boolean isOfNoItem;
    private String transaction = "";
    private long sentAt;
    private RowFacts row = RowFacts.NONE;

    Decoding(KafkaEvent event) {
      this.event = event;
      place = event.inStream();
    }

    ReadEvent event() {
      return new ReadEvent(event, place, traits, unsure, log, life, transaction, sentAt, row);
    }

    Rejection rejection(String reason) {
      boolean namesNoItem = event().isChore();
      ItemId id = namesNoItem ? null : orNull(this::id);
      ItemId item = children == null ? null : orNull(() -> mapping.idOf(document));
      if (children != null) {
        if (id != null && item != null) {
          children.noteUnfit(id, item);
        }
      } else if (id == null && !namesNoItem && format == Format.DEBEZIUM) {
        id = idInKey(event.key());
      }
      Version version =
          id == null || traits.contains(Trait.PRECEDES_TOMBSTONE) ? null : orNull(this::version);
      noteIf(
          Trait.UNREAD,
          format == Format.DEBEZIUM && log == null && !namesNoItem && !event.isTombstone());
      noteIf(
          Trait.UNNAMED,
          !namesNoItem
              && (id == null || (children != null && item == null))
              && !isOfNoItem
              && mayEndItems());
      // A version that is merely owed would leave the item in searches.
      boolean mayDelete =
          owns
              && (document.isMissingNode()
                  || !Objects.equals(orNull(() -> mapping.isDeleted(document)), false));
      return new Rejection(
          id,
          group,
          version,
          reason,
          mayDelete && version != null ? Rejection.Kind.CONTESTED : Rejection.Kind.UNUSABLE);
    }

    /** Any event of Debezium's may be a truncation. Release 0.6.0 would name no source for one. */
    private boolean mayEndItems() {
      return (format == Format.DEBEZIUM || configuration.decidesWhatIsServed(mapping.group()))
          && mapping.statements().isInForce().getAsBoolean();
    }

    Change change() {
      if (event.flaw() != null) {
        throw new InvalidInputException(event.flaw());
      }
      if (event.isTombstone()) {
        return format == Format.DEBEZIUM ? loneTombstone() : removal(id(), version());
      }
      JsonNode object = event.parse();
      if (!object.isObject()) {
        throw new InvalidInputException("the event is not a JSON object");
      }
      schema = object.path("schema");
      if (format == Format.DEBEZIUM) {
        return debezium(new Envelope(object));
      }
      document = values.plainDocument(object);
      noteIf(Trait.HAS_OTHER_KEY, keys.differs(event.key(), mapping.id().find(document)));
      return mapping.isDeletedRow(document) ? delete(id(), owns ? null : version()) : plain();
    }

    private Change plain() {
      if (owns && mapping.isCreation(document)) {
        traits.addAll(Set.of(Trait.CREATION, Trait.ORDERED));
      }
      ItemId id = id();
      Version version = version();
      life = values.life(document, schema, times);
      if (mapping.isDeleted(document)) {
        return removal(id, version);
      }
      if (format == Format.VALUES) {
        return value(id, version, values.ofPlain(document, schema, event.fromDebezium()));
      }
      return traits.contains(Trait.CREATION)
          ? new Change.AnnounceCreation(id, group, required(version), null)
          : new Change.Announce(id, group, required(version));
    }

    private Change debezium(Envelope envelope) {
      document = envelope.payload;
      place = envelope.placeOf(event);
      inLog = envelope.inLog;
      transaction = envelope.transaction();
      sentAt = envelope.sentAt();
      isOfNoItem = envelope.isNull(mapping.id()) && !envelope.lacksOldRow();
      row = image.read(envelope, event);
      note(envelope);
      if (envelope.is("t")) {
        throw new InvalidInputException(
            "the table was truncated, and its rows are being withdrawn");
      }
      log =
          inLog.as(
              kindOf(envelope),
              numbering(envelope),
              envelope.aheadUntil(event),
              envelope.images(event, changesId),
              envelope.is("d") || envelope.isBesideStream(event) ? envelope.sent() : Sent.UNKNOWN);
      if (envelope.is("d")) {
        requireTrueId(envelope);
        // An old row that is not whole has a default there.
        Life old =
            mapping.life() == null || envelope.mayBeMadeUp(mapping.life())
                ? null
                : orNull(() -> values.life(document, schema, times));
        life = old != null && old.start().part(0) > 1 ? old : null;
        // An item's delete needs no version, so a made-up one that cannot be read must not stop it.
        return delete(id(), owns ? orNull(this::version) : version());
      }
      ItemId id = id();
      Version version = version();
      life = values.life(document, schema, times);
      if (mapping.isDeleted(document)) {
        log =
            log.isOfSnapshot()
                ? log
                : inLog.as(Kind.DELETE, log.numbering(), 0, log.images(), envelope.sent());
        return removal(id, version);
      }
      image.requireTrueValues(envelope);
      Fields read = values.ofEnvelope(document, schema);
      Fields fields = children == null ? read : ChildEvents.checked(read, mapping.group());
      unsure = envelope.unsureNulls(mapping, event.keyChanged());
      if (Arrays.asList(fields.toArray(0)).contains(Fields.Marker.KEEP)) {
        return amendment(id, required(version), fields);
      }

      return value(id, version, fields);
    }

    private Kind kindOf(Envelope envelope) {
      if (envelope.is("r")) {
        return inLog.showsStream() || envelope.isOfIncrementalSnapshot()
            ? Kind.LATER_ROW
            : Kind.INITIAL_ROW;
      }
      return envelope.is("d")
          ? Kind.DELETE
          : envelope.is("c") || traits.contains(Trait.CREATION) ? Kind.INSERT : Kind.UPDATE;
    }

    /** A row of PostgreSQL's incremental snapshot has no position, and needs none. */
    private Numbering numbering(Envelope envelope) {
      boolean isInLog =
          inLog.position() != 0
              || (envelope.isOfIncrementalSnapshot() && document.path("source").has("lsn"));
      if (!mapping.namesVersion()) {
        return isInLog || envelope.isOfIncrementalSnapshot()
            ? Numbering.POSITION
            : Numbering.COLUMN;
      }
      return isInLog && !isByColumn ? Numbering.SHARED_POSITION : Numbering.COLUMN;
    }

    private Change amendment(ItemId id, Version version, Fields fields) {
      if (!traits.contains(Trait.CREATION)) {
        return new Change.Amend(id, group, version, fields);
      }
      if (event.canBeReadAgain()) {
        return new Change.AnnounceCreation(id, group, version, null);
      }
      throw new InvalidInputException(
          "it leaves out unchanged values, which the row had under another key; give the table"
              + " REPLICA IDENTITY FULL, and update the row again");
    }

    private void note(Envelope envelope) {
      traits.add(Trait.ORDERED);
      // An id that is not the table's key changes in an update, which ends one item and makes
      // another.
      changesId |= children == null && envelope.changes(mapping.id());
      noteIf(
          Trait.MAY_CHANGE_ID,
          envelope.lacksOldRow() && keys.idInKey() == null && hasIdOutsideKey(event));
      noteIf(Trait.CREATION, changesId);

      noteIf(Trait.OF_MARIADB, envelope.isOfMariaDb());
      noteIf(Trait.TRUNCATION, envelope.is("t"));
      traits.addAll(snapshotTraitsOf(envelope));
      noteIf(Trait.PRECEDES_TOMBSTONE, envelope.is("d"));
      noteIf(Trait.KEEPS_ITS_ID, keepsItsId(event));
      noteIf(
          Trait.CREATION,
          (envelope.is("c") && !traits.contains(Trait.KEEPS_ITS_ID))
              || (owns && mapping.isCreation(document)));
      noteIf(
          Trait.LEAVES_OUT_VALUES,
          !envelope.is("d") && !traits.contains(Trait.CREATION) && envelope.leavesOutValues());
      noteIf(
          Trait.ID_OUTSIDE_KEY,
          (event.followsAHole() || event.keyChanged()) && hasIdOutsideKey(event));
    }

    private void noteIf(Trait trait, boolean holds) {
      if (holds) {
        traits.add(trait);
      }
    }

    /** An old row that is not whole has a default, or null, in each column outside the key. */
    private void requireTrueId(Envelope envelope) {
      if (foundId == null
          && (envelope.mayBeMadeUp(mapping.id())
              || (keys.idInKey() == null && envelope.isNull(mapping.id())))
          && hasIdOutsideKey(event)) {
        traits.add(Trait.NAMELESS);
        throw new InvalidInputException(
            "the id is not in the table's key, so the delete's item is being looked for in the topic;"
                + " give the table REPLICA IDENTITY FULL");
      }
    }

    private Change delete(ItemId id, @Nullable Version version) {
      boolean ofOldRow = mapping.version().find(document) != null && isByColumn;
      boolean mayBeADefault = ofOldRow && version != null && version.part(0) <= 1;
      if (owns) {
        // The log's position tells a copy better than a version that may be any column's default.
        boolean isInDoubt = mayBeADefault || (ofOldRow && place.sourcePosition() != 0);
        return removal(id, isInDoubt ? null : version);
      }
      // MySQL's old rows are whole.
      noteIf(Trait.DOUBTFUL_VERSION, mayBeADefault && !document.path("source").has("file"));
      // A delete carries at best the row's last version, so it goes just above that.
      return removal(
          id, version == null ? null : version.withPart(VersionJson.MAX_SOURCE_PARTS, 1));
    }

    private Change loneTombstone() {
      traits.add(Trait.LONE_TOMBSTONE);
      // It stands for its delete, which an earlier reading may have staged, and which came first.
      place = place.previous();
      if (keys.idInKey() == null && children == null) {
        document = asRow(event.key());
        if (document.path("after").size() != 1) {
          throw new InvalidInputException("its key is not just the id; name the id with paths.key");
        }
      }
      ItemId id = id();
      Version version = headerVersion();
      if (version != null || owns) {
        return removal(id, version);
      }
      traits.add(Trait.VERSIONLESS);
      return removal(id, Version.of(0));
    }

    private Change value(ItemId id, @Nullable Version version, Fields fields) {
      return traits.contains(Trait.CREATION)
          ? new Change.Create(id, group, required(version), fields)
          : new Change.Put(id, group, required(version), fields);
    }

    private Change removal(ItemId id, @Nullable Version version) {
      traits.removeAll(Set.of(Trait.CREATION, Trait.LEAVES_OUT_VALUES));
      if (version != null) {
        return Context.removal(configuration, id, group, version);
      }
      if (!owns) {
        throw new InvalidInputException(
            "it empties the group but names no version; give a tombstone a 'version' header");
      }
      return new Change.DeleteLatest(id, group, place);
    }

    private ItemId id() {
      if (foundId != null) {
        return foundId;
      }
      if (children != null) {
        return ChildEvents.keyOf(event);
      }
      boolean inKey = format != Format.DEBEZIUM || keys.idInKey() != null;
      return inKey
              && (event.key() != null || event.isTombstone())
              && mapping.id().find(document) == null
          ? keys.idOf(
              event.key(),
              event.past().hasOtherKeys() && mapping.statements().isInForce().getAsBoolean())
          : mapping.idOf(document);
    }

    private @Nullable Version version() {
      Numbering numbering = log == null ? Numbering.COLUMN : log.numbering();
      Version version =
          numbering == Numbering.POSITION ? null : values.version(document, schema, times);
      if (version != null) {
        return version;
      }
      return numbering == Numbering.COLUMN ? headerVersion() : inLog.version();
    }

    private @Nullable Version headerVersion() {
      byte[] header = event.versionHeader();
      return header == null
          ? null
          : mapping.group().counted(VersionJson.read(Json.readExactTree(header)));
    }

    private Version required(@Nullable Version version) {
      if (version == null) {
        throw new InvalidInputException(
            format == Format.DEBEZIUM && !mapping.namesVersion()
                ? "the event has no position in a log of PostgreSQL or MySQL; name a column with paths.version"
                : "there is no version at " + Names.quote(mapping.version().text()));
      }
      return version;
    }
  }

  /** An incremental snapshot has no first row and no last, so it is never known to be whole. */
  private static Set<Trait> snapshotTraitsOf(Envelope envelope) {
    if (!envelope.is("r") || envelope.isOfIncrementalSnapshot()) {
      return Set.of();
    }
    Set<Trait> traits = EnumSet.of(Trait.OF_SNAPSHOT);
    switch (envelope.payload.path("source").path("snapshot").asString("")) {
      case "first", "first_in_data_collection" -> traits.add(Trait.FIRST_OF_SNAPSHOT);
      case "last", "last_in_data_collection" -> traits.add(Trait.LAST_OF_SNAPSHOT);
      default -> {}
    }
    if (envelope.isOfBlockingSnapshot()) {
      traits.add(Trait.ON_DEMAND);
    }
    return traits;
  }
}
