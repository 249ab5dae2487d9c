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
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns a topic's events into changes to one group. */
final class EventReader {
  /** A delete is final whatever follows it, so one that names no version may have the highest. */
  private static final Version LAST_VERSION = Version.of(Long.MAX_VALUE);

  private static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";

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
   * The event's change; null if it stands for none.
   *
   * @throws InvalidInputException if it cannot be used
   */
  @Nullable Change read(KafkaEvent event) {
    if (event.value() == null) {
      // Debezium's tombstone follows a delete event, and is only there for compaction.
      return format == Format.DEBEZIUM ? null : removal(keyId(event), headerVersion(event));
    }
    JsonNode document = document(event.value());
    ItemId id = id(event, document);
    Version version = version(event, document);
    if (format == Format.DEBEZIUM) {
      return debezium(document, id, version);
    }
    if (mapping.isDeleted(document)) {
      return removal(id, version);
    }
    return format == Format.ANNOUNCEMENTS
        ? new Change.Announce(id, group, required(version))
        : new Change.Put(id, group, required(version), mapping.fieldsOf(document));
  }

  /** As much as can be read of an event that {@link #read} refused. */
  Rejection reject(KafkaEvent event, String reason) {
    byte[] value = event.value();
    JsonNode document =
        Objects.requireNonNullElse(
            value == null ? null : orNull(() -> document(value)), Json.MAPPER.missingNode());
    ItemId id = orNull(() -> id(event, document));
    return new Rejection(
        id, group, id == null ? null : orNull(() -> version(event, document)), reason);
  }

  private JsonNode document(byte[] value) {
    JsonNode document = Json.readTree(value);
    if (!document.isObject()) {
      throw new InvalidInputException("the event is not a JSON object");
    }
    if (format != Format.DEBEZIUM) {
      return document;
    }
    JsonNode envelope = document.has("schema") ? document.path("payload") : document;
    String op = envelope.path("op").asString("");
    if (!Set.of("c", "r", "u", "d").contains(op)) {
      throw new InvalidInputException(
          op.equals("t")
              ? "the table was truncated. Deletes are final, so no item was removed"
              : "expected Debezium's op to be c, r, u or d, but found " + Names.quote(op));
    }
    if (op.equals("d")) {
      // So that paths into the row hold for a delete too.
      envelope.asObject().set("after", envelope.path("before"));
    }
    return envelope;
  }

  private Change debezium(JsonNode envelope, ItemId id, @Nullable Version version) {
    if (envelope.path("op").asString().equals("d")) {
      // The row's last version is all that a delete carries, and without the full old row, not
      // even.
      return removal(
          id,
          version == null || group == configuration.owner()
              ? null
              : version.withPart(VersionJson.MAX_SOURCE_PARTS, 1));
    }
    Fields fields = mapping.fieldsOf(envelope, EventReader::isUnavailable);
    return Arrays.asList(fields.toArray(0)).contains(Fields.Marker.KEEP)
        ? new Change.Amend(id, group, required(version), fields)
        : new Change.Put(id, group, required(version), fields);
  }

  /** Debezium's stand-in for a large value that an update left as it was. */
  private static boolean isUnavailable(JsonNode value) {
    JsonNode text = value.isArray() && value.size() == 1 ? value.get(0) : value;
    return text.isString() && text.stringValue().equals(UNAVAILABLE_VALUE);
  }

  private Change removal(ItemId id, @Nullable Version version) {
    if (version == null && group != configuration.owner()) {
      throw new InvalidInputException(
          "it empties the group but names no version; give a tombstone a 'version' header");
    }
    return Context.removal(configuration, id, group, version == null ? LAST_VERSION : version);
  }

  private ItemId id(KafkaEvent event, JsonNode document) {
    boolean inKey = format != Format.DEBEZIUM || idInKey != null;
    return inKey && event.key() != null && mapping.id().find(document) == null
        ? keyId(event)
        : mapping.idOf(document);
  }

  private ItemId keyId(KafkaEvent event) {
    byte[] key = event.key();
    if (key == null || !Utf8.isWellFormed(key)) {
      throw new InvalidInputException("its key is missing or is not text, so it names no item");
    }
    return idInKey == null
        ? ItemId.of(new String(key, UTF_8))
        : JsonMapping.toId(idInKey.require(Json.readTree(key), "id in the key"));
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
