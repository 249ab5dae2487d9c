package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns a topic's events into changes to one group. */
final class EventReader {
  enum Format {
    VALUES,
    ANNOUNCEMENTS,
    DEBEZIUM
  }

  private final Configuration configuration;
  private final Format format;
  private final JsonMapping mapping;
  private final @Nullable JsonPath idInKey;
  private final int group;

  /**
   * @param idInKey where a key that is JSON has the id; null if the key is the id itself
   */
  EventReader(
      Configuration configuration, Format format, JsonMapping mapping, @Nullable JsonPath idInKey) {
    this.configuration = configuration;
    this.format = format;
    this.mapping = mapping;
    this.idInKey = idInKey;
    group = mapping.group().id();
  }

  /**
   * The event's change.
   *
   * @throws InvalidInputException if it cannot be used
   */
  Reading read(KafkaEvent event) {
    if (event.value() == null) {
      return Reading.of(event, removal(event, tombstoneId(event), headerVersion(event)));
    }
    JsonNode document = object(event.value());
    if (format != Format.DEBEZIUM) {
      Change change = plain(event, document);
      return Reading.of(
          change instanceof Change.Create ? new OrderedEvent(event, null) : event, change);
    }
    Envelope envelope = new Envelope(document);
    Change change = debezium(event, envelope);
    return new Reading(
        new OrderedEvent(event, isDoubtful(change) ? OrderedEvent.DOUBTFUL_DELETE : null),
        change,
        null,
        envelope.unsureNulls(mapping, event.keyChanged()));
  }

  private Change plain(KafkaEvent event, JsonNode document) {
    ItemId id = id(event, document);
    Version version = version(event, document);
    if (mapping.isDeleted(document)) {
      return removal(event, id, version);
    }
    return format == Format.ANNOUNCEMENTS
        ? new Change.Announce(id, group, required(version))
        : value(id, version, mapping.fieldsOf(document), mapping.isCreation(document));
  }

  private Change value(ItemId id, @Nullable Version version, Fields fields, boolean created) {
    return created && group == configuration.owner()
        ? new Change.Create(id, group, required(version), fields)
        : new Change.Put(id, group, required(version), fields);
  }

  /** Whether the event is one of Debezium's tombstones, each of which follows a delete. */
  boolean followsADelete(KafkaEvent event) {
    return format == Format.DEBEZIUM && event.value() == null;
  }

  /** The item that an event is about, however little else of it can be read. */
  @Nullable ItemId idOf(KafkaEvent event) {
    return reject(event, "").id();
  }

  /** As much as can be read of an event that {@link #read} refused. */
  Rejection reject(KafkaEvent event, String reason) {
    byte[] value = event.value();
    JsonNode document =
        Objects.requireNonNullElse(
            value == null ? null : orNull(() -> document(value)), Json.MAPPER.missingNode());
    ItemId id = orNull(() -> id(event, document));
    Version version = id == null ? null : orNull(() -> version(event, document));
    boolean doubtful =
        format == Format.DEBEZIUM && Envelope.isDelete(document) && mayBeADefault(version);
    return new Rejection(id, group, doubtful ? null : version, reason);
  }

  /** Whether the change is a delete that may carry its column's default in place of a version. */
  private static boolean isDoubtful(Change change) {
    return change instanceof Change.Remove removal
        && removal.version().size() > VersionJson.MAX_SOURCE_PARTS
        && mayBeADefault(removal.version());
  }

  private static boolean mayBeADefault(@Nullable Version version) {
    return version != null && version.part(0) <= 1;
  }

  private JsonNode document(byte[] value) {
    return format == Format.DEBEZIUM ? new Envelope(object(value)).payload : object(value);
  }

  private static JsonNode object(byte[] value) {
    JsonNode document = Json.readTree(value);
    if (!document.isObject()) {
      throw new InvalidInputException("the event is not a JSON object");
    }
    return document;
  }

  private Change debezium(KafkaEvent event, Envelope envelope) {
    ItemId id = id(event, envelope.payload);
    Version version = version(event, envelope.payload);
    if (Envelope.isDelete(envelope.payload)) {
      // A delete carries at best the row's last version, so it goes just above that.
      boolean needsVersion = version != null && group != configuration.owner();
      return removal(
          event,
          id,
          needsVersion ? required(version).withPart(VersionJson.MAX_SOURCE_PARTS, 1) : null);
    }
    Fields fields = envelope.fields(mapping);
    return Arrays.asList(fields.toArray(0)).contains(Fields.Marker.KEEP)
        ? new Change.Amend(id, group, required(version), fields)
        : value(id, version, fields, envelope.isCreation());
  }

  private Change removal(KafkaEvent event, ItemId id, @Nullable Version version) {
    if (version != null) {
      return Context.removal(configuration, id, group, version);
    }
    if (group != configuration.owner()) {
      throw new InvalidInputException(
          "it empties the group but names no version; give a tombstone a 'version' header");
    }
    return new Change.DeleteLatest(id, group, new Change.Place(event.stream(), event.offset()));
  }

  private ItemId id(KafkaEvent event, JsonNode document) {
    boolean inKey = format != Format.DEBEZIUM || idInKey != null;
    return inKey && event.key() != null && mapping.id().find(document) == null
        ? keyId(event)
        : mapping.idOf(document);
  }

  /** Debezium's key is an object of the table's key columns, with its schema or without. */
  private ItemId tombstoneId(KafkaEvent event) {
    if (format != Format.DEBEZIUM || idInKey != null || event.key() == null) {
      return keyId(event);
    }
    JsonNode key = object(event.key());
    JsonNode columns = key.has("schema") ? key.path("payload") : key;
    if (columns.size() != 1) {
      throw new InvalidInputException("its key is not just the id; name the id with paths.key");
    }
    return mapping.idOf(Json.MAPPER.createObjectNode().set("after", columns));
  }

  private ItemId keyId(KafkaEvent event) {
    byte[] key = event.key();
    if (key == null || !Utf8.isWellFormed(key)) {
      throw new InvalidInputException("its key is missing or is not text, so it names no item");
    }
    if (idInKey != null) {
      return JsonMapping.toId(idInKey.require(Json.readTree(key), "id in the key"));
    }
    // Taken as they are, such keys would name no real item, and their deletes would be lost.
    String text = new String(key, UTF_8);
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidInputException("its key is binary, so it names no item");
    }
    if ((text.startsWith("{") || text.startsWith("\""))
        && orNull(() -> Json.readTree(key)) != null) {
      throw new InvalidInputException("its key is JSON; say where the id is in it with paths.key");
    }
    return ItemId.of(text);
  }

  private @Nullable Version version(KafkaEvent event, JsonNode document) {
    Version version = mapping.versionOf(document);
    return version != null ? version : headerVersion(event);
  }

  private static @Nullable Version headerVersion(KafkaEvent event) {
    byte[] header = event.versionHeader();
    return header == null ? null : VersionJson.read(Json.readTree(header));
  }

  private Version required(@Nullable Version version) {
    if (version == null) {
      throw new InvalidInputException(
          "there is no version at " + Names.quote(mapping.version().text()));
    }
    return version;
  }

  private static <T> @Nullable T orNull(Supplier<@Nullable T> reading) {
    try {
      return reading.get();
    } catch (InvalidInputException e) {
      return null;
    }
  }
}
