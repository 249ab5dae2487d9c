package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * One change event of Debezium, with its schema or without. The schema says what a number counts
 * and which strings are encoded; without one, a value that could mean two things is refused. Its
 * methods throw {@link InvalidInputException}.
 */
final class Envelope {
  private static final String UNAVAILABLE = "__debezium_unavailable_value";

  /** What stands for a large value that an update left as it was, in each type of column. */
  private static final Set<JsonNode> UNCHANGED =
      Stream.of(
              UNAVAILABLE,
              List.of(UNAVAILABLE),
              UNAVAILABLE.chars().boxed().toList(),
              Base64.getEncoder().encodeToString(UNAVAILABLE.getBytes(UTF_8)),
              List.of(UUID.nameUUIDFromBytes(UNAVAILABLE.getBytes(UTF_8)).toString()))
          .<JsonNode>map(Json.MAPPER::valueToTree)
          .collect(Collectors.toUnmodifiableSet());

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

  private static final int MAX_DECIMAL_SCALE = 16_383;

  /** The event without its schema. Decimals are numbers, and a delete's old row is its "after". */
  final JsonNode payload;

  private final Map<String, JsonNode> columnSchemas = new HashMap<>();

  Envelope(JsonNode event) {
    payload = event.has("schema") ? event.path("payload") : event;
    String op = text(payload.path("op"));
    if (!Set.of("c", "r", "u", "d").contains(op)) {
      throw new InvalidInputException(
          op.equals("t")
              ? "the table was truncated. The event names no rows, so no item was removed"
              : "expected Debezium's op to be c, r, u or d, but found " + Names.quote(op));
    }
    if (isDelete(payload)) {
      payload.asObject().set("after", payload.path("before"));
    }
    for (JsonNode part : event.path("schema").path("fields")) {
      if (text(part.path("field")).equals("after")) {
        part.path("fields")
            .forEach(column -> columnSchemas.put(text(column.path("field")), column));
      }
    }
    if (payload.path("after") instanceof ObjectNode row) {
      columnSchemas.forEach((column, schema) -> decodeDecimal(row, column, schema));
    }
  }

  boolean isCreation() {
    return text(payload.path("op")).equals("c");
  }

  static boolean isDelete(JsonNode payload) {
    return text(payload.path("op")).equals("d");
  }

  /** The group's fields, with {@code KEEP} for each value that was left out as unchanged. */
  Fields fields(JsonMapping mapping) {
    return mapping.fieldsOf(
        payload,
        (value, field, place) ->
            UNCHANGED.contains(value)
                ? Fields.Marker.KEEP
                : read(value, field, typeAt(mapping.container(), place)));
  }

  /** The group's nulls that may stand for an array that the event's update left as it was. */
  UnsureNulls unsureNulls(JsonMapping mapping, boolean keyChanged) {
    if (!keyChanged && !text(payload.path("op")).equals("u")) {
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

  /** The name that the schema gives a column's type; empty if it gives none. */
  private String typeAt(JsonPath container, JsonPath place) {
    JsonNode schema = columnSchemas.get(column(container, place));
    return schema == null ? "" : text(schema.path("name"));
  }

  private static Object read(JsonNode value, FieldSpec field, String type) {
    if (field.type() == FieldType.TIMESTAMP) {
      return ValueReader.read(time(value, type), field);
    }
    boolean textual = field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD;
    if (textual && value.isNumber() && type.endsWith("Decimal")) {
      return ValueReader.read(StringNode.valueOf(value.decimalValue().toPlainString()), field);
    }
    boolean holdsJson = !textual && type.equals("io.debezium.data.Json") && value.isString();
    return ValueReader.read(
        holdsJson ? Json.readTree(value.stringValue().getBytes(UTF_8)) : value, field);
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

  /** A decimal travels as the bytes of its unscaled value. One that is malformed stays as it is. */
  private static void decodeDecimal(ObjectNode row, String column, JsonNode schema) {
    JsonNode value = row.path(column);
    switch (text(schema.path("name"))) {
      case "org.apache.kafka.connect.data.Decimal" ->
          putDecimal(row, column, value, schema.path("parameters").path("scale"));
      case "io.debezium.data.VariableScaleDecimal" ->
          putDecimal(row, column, value.path("value"), value.path("scale"));
      default -> {}
    }
  }

  private static void putDecimal(ObjectNode row, String column, JsonNode unscaled, JsonNode scale) {
    if (!unscaled.isString()) {
      return;
    }
    try {
      BigDecimal number = new BigDecimal(new BigInteger(unscaled.binaryValue()), scale.asInt());
      if (number.scale() == 0) {
        row.put(column, number.toBigInteger());
      } else if (Math.abs((long) number.scale()) <= MAX_DECIMAL_SCALE) {
        row.put(column, number);
      }
    } catch (JacksonException | NumberFormatException e) {
      // A field that needs the column refuses it, and the others are not held up.
    }
  }

  private static String text(JsonNode node) {
    return node.isString() ? node.stringValue() : "";
  }
}
