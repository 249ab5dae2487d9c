package io.freshet.sources.kafka;

import static io.freshet.sources.kafka.Columns.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.StringNode;

/** Reads the values in a topic's events. Its methods throw {@link InvalidInputException}. */
record RowValues(Configuration configuration, JsonMapping mapping) {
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

  /** Where the paths start in an event that is no envelope. */
  JsonNode plainDocument(JsonNode event) {
    return event;
  }

  /** The group's fields in a {@link #plainDocument}. */
  Fields ofPlain(JsonNode document, JsonNode schema, boolean fromDebezium) {
    return mapping.fieldsOf(document);
  }

  /** The group's fields, with {@code KEEP} for each value that was left out as unchanged. */
  Fields ofEnvelope(JsonNode payload, JsonNode schema) {
    return mapping.fieldsOf(
        payload,
        (value, field, place) ->
            Columns.isPlaceholder(value)
                ? Fields.Marker.KEEP
                : read(value, field, schemaAt(schemaAt(schema, mapping.container()), place)));
  }

  private static JsonNode schemaAt(JsonNode struct, JsonPath path) {
    JsonNode schema = struct;
    for (var step = path.pointer(); !step.matches(); step = step.tail()) {
      String name = step.getMatchingProperty();
      schema =
          schema
              .path("fields")
              .valueStream()
              .filter(member -> text(member.path("field")).equals(name))
              .findFirst()
              .orElse(Json.MAPPER.missingNode());
    }
    return schema;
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
