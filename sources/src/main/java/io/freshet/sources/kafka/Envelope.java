package io.freshet.sources.kafka;

import static io.freshet.sources.kafka.Columns.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.StringNode;

/**
 * One change event of Debezium, with its schema or without. The schema says what a number counts
 * and which strings are encoded; without one, a value that could mean two things is refused. Its
 * methods throw {@link InvalidInputException}.
 */
final class Envelope {
  private static final Set<String> ITEMS_WITH_A_PLACEHOLDER =
      Set.of(
          "string",
          "bytes",
          "int32",
          "int64",
          "io.debezium.data.Json",
          "io.debezium.data.Uuid",
          "io.debezium.time.Date");

  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "io.debezium.time.Date", ChronoUnit.DAYS,
          "io.debezium.time.Timestamp", ChronoUnit.MILLIS,
          "io.debezium.time.MicroTimestamp", ChronoUnit.MICROS,
          "io.debezium.time.NanoTimestamp", ChronoUnit.NANOS,
          "org.apache.kafka.connect.data.Date", ChronoUnit.DAYS,
          "org.apache.kafka.connect.data.Timestamp", ChronoUnit.MILLIS);

  /** Above the days of any date. */
  private static final long FEWEST_PLAIN_MILLIS = 3_000_000;

  /** The year 2286 in milliseconds, and four months after 1970 in microseconds. */
  private static final long MOST_PLAIN_MILLIS = 10_000_000_000_000L;

  /**
   * What Debezium puts in a partial old row for a column that cannot be null, and has no default.
   */
  private static final Set<String> MADE_UP = Set.of("0", "", new UUID(0, 0).toString());

  /** The event without its schema. Decimals are numbers, and a delete's old row is its "after". */
  final JsonNode payload;

  private final Map<String, JsonNode> columnSchemas = new HashMap<>();

  Envelope(JsonNode event) {
    payload = Columns.payload(event);
    String op = text(payload.path("op"));
    if (!Set.of("c", "r", "u", "d", "t").contains(op)) {
      throw new InvalidInputException(
          "expected Debezium's op to be c, r, u, d or t, but found " + Names.quote(op));
    }
    if (is("d")) {
      payload.asObject().set("after", payload.path("before"));
    }
    for (JsonNode part : event.path("schema").path("fields")) {
      if (text(part.path("field")).equals("after")) {
        part.path("fields")
            .forEach(column -> columnSchemas.put(text(column.path("field")), column));
      }
    }
  }

  boolean is(String op) {
    return text(payload.path("op")).equals(op);
  }

  /**
   * The record's place, with the database's time and log position if the event has them. That of a
   * snapshot orders nothing, as a transaction that was open meanwhile has lower ones.
   */
  Change.Place placeOf(KafkaEvent event) {
    return new Change.Place(
        event.past().stream(),
        event.offset(),
        event.epoch(),
        ofSource("ts_ms"),
        is("r") ? 0 : ofSource("lsn"),
        table(event.topic()));
  }

  /**
   * Several tables may share a topic, also the like-named ones of several servers. It is never 0.
   */
  private int table(String topic) {
    JsonNode source = payload.path("source");
    String name =
        source.hasNonNull("table")
            ? Stream.of("name", "db", "schema", "table")
                .map(key -> text(source.path(key)))
                .collect(Collectors.joining("/"))
            : topic;
    return Hashing.farmHashFingerprint64().hashUnencodedChars(name).asInt() >>> 1 | 1;
  }

  /** The log position of the snapshot that the row is from; 0 if there is none. */
  long snapshot() {
    return is("r") && !isOfIncrementalSnapshot() ? ofSource("lsn") : 0;
  }

  private long ofSource(String key) {
    JsonNode value = payload.path("source").path(key);
    return value.isIntegralNumber() && value.canConvertToLong()
        ? Math.max(0, value.longValue())
        : 0;
  }

  /** Whether it was read beside the stream, in its order, and so at no position of the log. */
  boolean isOfIncrementalSnapshot() {
    return text(payload.path("source").path("snapshot")).equals("incremental");
  }

  /** For an update, the event that deletes its old row. */
  static byte[] asDelete(byte[] update) {
    JsonNode event = Json.readExactTree(update);
    JsonNode payload = event.has("schema") ? event.path("payload") : event;
    payload.asObject().put("op", "d").putNull("after");
    return Json.MAPPER.writeValueAsBytes(event);
  }

  /** Whether it is an update whose old row shows another value in this column. */
  boolean changes(JsonPath path) {
    String column = column(JsonPath.of("."), path);
    JsonNode before = payload.at("/before/" + column);
    return is("u")
        && (before.isString() || before.isNumber())
        && !before.equals(path.find(payload))
        && !mayBeMadeUp(before, column);
  }

  boolean leavesOutValues() {
    return payload.path("after").valueStream().anyMatch(Columns::isPlaceholder);
  }

  /** Whether a column of a delete's old row has what Debezium puts there if it does not know it. */
  boolean mayBeMadeUp(JsonPath path) {
    JsonNode value = path.find(payload);
    return value != null
        && value.isValueNode()
        && mayBeMadeUp(value, column(JsonPath.of("."), path));
  }

  /** Whether the column is there, and null. */
  boolean isNull(JsonPath path) {
    return payload.at(path.pointer()).isNull();
  }

  private boolean mayBeMadeUp(JsonNode value, String column) {
    JsonNode schema = columnSchemas.get(column);
    return MADE_UP.contains(value.asString())
        || (schema != null && value.equals(schema.path("default")));
  }

  /** The group's fields, with {@code KEEP} for each value that was left out as unchanged. */
  Fields fields(JsonMapping mapping) {
    return mapping.fieldsOf(
        payload,
        (value, field, place) ->
            Columns.isPlaceholder(value)
                ? Fields.Marker.KEEP
                : read(value, field, schemaAt(mapping.container(), place)));
  }

  /** The group's nulls that may stand for an array that the event's update left as it was. */
  UnsureNulls unsureNulls(JsonMapping mapping, boolean keyChanged) {
    if (!keyChanged && !is("u")) {
      return UnsureNulls.NONE;
    }
    List<FieldSpec> fields = new ArrayList<>();
    mapping
        .places()
        .forEach((field, place) -> {
          String column = column(mapping.container(), place);
          if (payload.at("/after/" + column).isNull()
              && !payload.path("before").hasNonNull(column)
              && mayLackAPlaceholder(field, columnSchemas.get(column))) {
            fields.add(field);
          }
        });
    return new UnsureNulls(fields, payload.path("before").isObject());
  }

  /** Debezium has placeholders only for strings, bytes, and arrays of a few types. */
  private static boolean mayLackAPlaceholder(FieldSpec field, @Nullable JsonNode schema) {
    if (schema == null || field.type() == FieldType.VECTOR) {
      return field.type() == FieldType.VECTOR || field.type() == FieldType.JSON;
    }
    JsonNode items = schema.path("items");
    String name = text(items.path("name"));
    return items.isObject()
        && !ITEMS_WITH_A_PLACEHOLDER.contains(name.isEmpty() ? text(items.path("type")) : name);
  }

  private static String column(JsonPath container, JsonPath place) {
    return container.pointer().append(place.pointer()).toString().replaceFirst("^/after/", "");
  }

  private JsonNode schemaAt(JsonPath container, JsonPath place) {
    return columnSchemas.getOrDefault(column(container, place), Json.MAPPER.missingNode());
  }

  private static Object read(JsonNode value, FieldSpec field, JsonNode schema) {
    return ValueReader.read(asFor(field.type(), value, schema), field);
  }

  private static JsonNode asFor(FieldType field, JsonNode value, JsonNode schema) {
    String type = text(schema.path("name"));
    if (field == FieldType.TIMESTAMP) {
      return time(value, type);
    }
    if (value.isArray() && schema.has("items")) {
      ArrayNode items = Json.MAPPER.createArrayNode();
      value.forEach(item -> items.add(asFor(field, item, schema.path("items"))));
      return items;
    }
    if (field == FieldType.TEXT || field == FieldType.KEYWORD) {
      boolean isDecimal =
          value.isNumber()
              && type.endsWith("Decimal")
              && Math.abs((long) value.decimalValue().scale()) <= Columns.MAX_DECIMAL_SCALE;
      return isDecimal ? StringNode.valueOf(value.decimalValue().toPlainString()) : value;
    }
    return type.equals("io.debezium.data.Json") && value.isString()
        ? Json.readExactTree(value.stringValue().getBytes(UTF_8))
        : value;
  }

  private static JsonNode time(JsonNode value, String type) {
    if (value.isString()) {
      // Debezium ends even a date with a zone.
      return StringNode.valueOf(value.stringValue().replaceFirst("^([0-9-]+)Z$", "$1"));
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      return value;
    }
    long count = value.longValue();
    ChronoUnit unit = TIME_UNITS.get(type);
    if (unit != null) {
      try {
        return StringNode.valueOf(Instant.EPOCH.plus(count, unit).toString());
      } catch (DateTimeException | ArithmeticException e) {
        throw new InvalidInputException("the time " + count + " is out of range");
      }
    }
    if (count != 0
        && (Math.abs(count) < FEWEST_PLAIN_MILLIS || Math.abs(count) > MOST_PLAIN_MILLIS)) {
      throw new InvalidInputException(
          count
              + " may count days or microseconds; have Debezium send schemas, or set its"
              + " time.precision.mode to isostring");
    }
    return value;
  }
}
