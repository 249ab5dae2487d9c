package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import com.google.common.base.Splitter;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.registry.ConnectJson;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ColumnValue.Document;
import io.freshet.sources.values.ColumnValue.Scalar;
import io.freshet.sources.values.ConversionTable;
import io.freshet.sources.values.Literals;
import io.freshet.sources.values.Takedowns;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads the values in a topic's events, and settles what their schemas leave open. Its methods
 * throw {@link InvalidInputException}.
 */
public record RowValues(Configuration configuration, JsonMapping mapping) {
  /** Above the days of any date, and under an hour in milliseconds. */
  private static final long MOST_DAYS = 3_000_000;

  /** What {@code column.propagate.source.type} calls the strings that have no padding. */
  private static final Set<String> UNPADDED =
      Set.of("TEXT", "_TEXT", "VARCHAR", "_VARCHAR", "CITEXT");

  private static final Set<FieldType> NUMBERS =
      Set.of(FieldType.LONG, FieldType.DOUBLE, FieldType.VECTOR);

  /** A float's infinity and a JSON column's null come as strings too. */
  private static final Pattern BASE64 = Pattern.compile("(?!Infinity$|null$)[A-Za-z0-9+/]+={0,2}");

  /**
   * Where the paths start in an event that is no envelope: in its payload, unless they name that.
   */
  JsonNode plainDocument(JsonNode event) {
    if (!event.path("schema").has("fields")) {
      return event;
    }
    JsonNode payload = Columns.payload(event);
    JsonNode schema = event.get("schema");
    boolean isWrapped = schema.has(ConnectJson.WRAPPED);
    Predicate<JsonPointer> namesOwnField =
        path -> !payload.at(path).isMissingNode() || !member(schema, path).isMissingNode();
    boolean namesWrapping =
        Stream.of(mapping.id(), mapping.version(), mapping.container())
            .filter(path -> !path.pointer().matches() && path.find(event) != null)
            .anyMatch(path -> !isWrapped || !namesOwnField.test(path.pointer()));
    // A delete may be a kind of event that has no place for fields.
    return namesWrapping && !(isWrapped && mapping.isDeleted(payload)) ? event : payload;
  }

  /**
   * The group's fields in a {@link #plainDocument}. Older releases of Debezium set no header, so
   * even a record without one may hold a placeholder or a count of days.
   */
  Fields ofPlain(JsonNode document, JsonNode schema, boolean fromDebezium) {
    boolean isRow = fromDebezium || schema.has("fields");
    JsonMapping.Decoder decoder =
        (value, field, place) -> {
          if (Columns.isPlaceholder(value)) {
            throw new InvalidInputException(
                "Debezium left out this unchanged value; give the table REPLICA IDENTITY FULL,"
                    + " and update the row again");
          }
          return read(
              value,
              field,
              isRow || mayCountDays(value, field) ? schemaAt(schema, place) : null,
              "",
              fromDebezium);
        };
    if (fromDebezium || !schema.has(ConnectJson.WRAPPED)) {
      return mapping.fieldsOf(document, decoder);
    }
    BinaryEvent binary = new BinaryEvent(this, schema, decoder);
    binary.requireKnownBranches(document);
    return mapping.fieldsOf(document, binary);
  }

  /** The group's fields, with {@code KEEP} for each value that was left out as unchanged. */
  Fields ofEnvelope(JsonNode payload, JsonNode schema) {
    String connector = text(payload.path("source").path("connector"));
    return mapping.fieldsOf(
        payload,
        (value, field, place) ->
            Columns.isPlaceholder(value)
                ? Fields.Marker.KEEP
                : read(value, field, schemaAt(schema, place), connector, true));
  }

  /** The version at its path; null if there is none. */
  @Nullable Version version(JsonNode document, JsonNode schema, TimeVersions times) {
    JsonNode value = schema.isMissingNode() ? null : mapping.version().find(document);
    Version time =
        value == null ? null : times.read(value, schemaAt(schema, mapping.version().pointer()));
    return time != null ? time : mapping.versionOf(document);
  }

  /**
   * The item's life. A time counts in microseconds, whatever its column's unit. A group that
   * release 0.5.0 has read keeps the bare count of one that is in a union, a map or a list.
   */
  @Nullable Life life(JsonNode document, JsonNode schema, TimeVersions times) {
    JsonPath path = mapping.life();
    JsonNode value = path == null ? null : path.find(document);
    if (path != null
        && value != null
        && (times.countMicroseconds() || schemaAt(schema, path.pointer()).has("field"))
        && ConnectValues.read(
                value, schemaAt(schema, path.pointer()), (one, _) -> new Document(one))
            instanceof Scalar(ColumnType type, String time)
        && type == ColumnType.TIMESTAMP) {
      return VersionJson.readLife(Json.MAPPER.stringNode(time));
    }
    return mapping.lifeOf(document);
  }

  private static boolean mayCountDays(JsonNode value, FieldSpec field) {
    return field.type() == FieldType.TIMESTAMP
        && value.isInt()
        && Math.abs(value.longValue()) < MOST_DAYS;
  }

  /**
   * @param column its schema, which may be missing; null if the value is of no database's row
   * @param connector Debezium's name for the kind of database; empty if that is not known
   */
  private @Nullable Object read(
      JsonNode value,
      FieldSpec field,
      @Nullable JsonNode column,
      String connector,
      boolean fromDebezium) {
    Takedowns takedowns = Takedowns.of(mapping.group(), field);
    ColumnValue read =
        value.isString() && !takedowns.listed().isEmpty() && !namesJson(column, connector)
            ? readingThatHides(value.stringValue(), takedowns)
            : null;
    if (read == null) {
      read =
          column == null
              ? new Document(value)
              : ConnectValues.read(
                  value, column, (one, schema) -> untyped(one, schema, field, connector));
    }
    if (column != null) {
      read = ZonelessTimes.asStored(read, column, fromDebezium, field);
    }
    return takedowns.spellLoosely(ConversionTable.read(read, field));
  }

  private ColumnValue untyped(JsonNode value, JsonNode schema, FieldSpec field, String connector) {
    if (field.type() == FieldType.TIMESTAMP && !value.isFloatingPointNumber()) {
      return ConnectValues.untypedTime(value);
    }
    if (!value.isString()) {
      return new Document(value);
    }
    if (!schema.isObject() && NUMBERS.contains(field.type())) {
      refuseBase64(value.stringValue());
    }
    boolean mayBePadded =
        field.type() == FieldType.KEYWORD
            && !connector.equals("mysql")
            && !connector.equals("mariadb")
            && !UNPADDED.contains(
                text(schema.path("parameters").path("__debezium.source.column.type")))
            && !isLink(field);
    return new Scalar(
        namesJson(schema, connector) ? ColumnType.TEXT : ColumnType.TEXT_OR_JSON,
        mayBePadded ? Literals.unpadded(value.stringValue()) : value.stringValue());
  }

  /** Debezium's decimals come in base64 by default, and a negative one's may be all digits. */
  private static void refuseBase64(String text) {
    if (text.length() % 4 == 0 && BASE64.matcher(text).matches()) {
      throw new InvalidInputException(
          Names.quote(text)
              + " may be a decimal in base64; send schemas, or set decimal.handling.mode=double");
    }
  }

  /** Whether the schema would say so if the column were JSON. MariaDB's JSON is plain text. */
  private static boolean namesJson(@Nullable JsonNode schema, String connector) {
    return schema != null
        && schema.isObject()
        && !schema.has(ConnectJson.UNNAMED)
        && (connector.equals("postgresql") || connector.equals("mysql"));
  }

  /** A link must be spelled as its parent's id is, and ids keep their padding. */
  private boolean isLink(FieldSpec field) {
    FieldRef link = new FieldRef(mapping.group().id(), field.id());
    return configuration.groups().stream().anyMatch(group -> link.equals(group.link()));
  }

  /** Whether a stored keyword would be read as a takedown if its column came again. */
  public static boolean spellsATakedown(@Nullable Object stored, Takedowns takedowns) {
    return switch (stored) {
      case List<?> many -> many.stream().anyMatch(one -> spellsATakedown(one, takedowns));
      case String text ->
          !takedowns.listed().isEmpty()
              && (takedowns.include(text) || readingThatHides(text, takedowns) != null);
      case null, default -> false;
    };
  }

  /** A string of unknown type may be JSON or a {@code SET}. It is, if that makes it a takedown. */
  private static @Nullable ColumnValue readingThatHides(String text, Takedowns takedowns) {
    if (text.startsWith("[") || text.startsWith("\"")) {
      JsonNode json = ConversionTable.tryJson(text);
      return Stream.concat(Stream.of(json), json.valueStream())
              .anyMatch(item -> item.isValueNode() && takedowns.include(item.asString()))
          ? new Document(json)
          : null;
    }
    return text.contains(",")
            && !text.contains(", ")
            && Splitter.on(',').splitToStream(text).anyMatch(takedowns::include)
        ? ConnectValues.set(text)
        : null;
  }

  /** The schema of a field's column; a missing node if the event has none. */
  public JsonNode schemaAt(JsonNode ofEvent, JsonPath place) {
    if (ofEvent.isMissingNode()) {
      return ofEvent;
    }
    return ofEvent instanceof KnownSchemas.Schema known
        ? known.columns.computeIfAbsent(place, _ -> findSchema(ofEvent, place))
        : findSchema(ofEvent, place);
  }

  private JsonNode findSchema(JsonNode ofEvent, JsonPath place) {
    return schemaAt(ofEvent, mapping.container().pointer().append(place.pointer()));
  }

  public static JsonNode schemaAt(JsonNode ofEvent, JsonPointer path) {
    if (!ofEvent.has("fields")) {
      return MissingNode.getInstance();
    }
    JsonNode found = typeAt(ofEvent, path);
    return found.isMissingNode() && path.matchesProperty("payload")
        ? typeAt(ofEvent, path.tail())
        : found;
  }

  private static JsonNode typeAt(JsonNode ofEvent, JsonPointer path) {
    JsonNode time = ofEvent.path(ConnectJson.TIMES);
    for (JsonPointer rest = path; !rest.matches() && time.isObject(); rest = rest.tail()) {
      time = time.path(ConnectJson.MEMBERS).path(rest.getMatchingProperty());
    }
    return time.isObject() ? time : member(ofEvent, path);
  }

  static JsonNode member(JsonNode struct, JsonPointer path) {
    if (path.matches()) {
      return struct;
    }
    if (path.mayMatchElement() && struct.has("items")) {
      return member(struct.get("items"), path.tail());
    }
    for (JsonNode member : struct.path("fields")) {
      if (path.matchesProperty(text(member.path("field")))) {
        return member(member, path.tail());
      }
    }
    return MissingNode.getInstance();
  }
}
