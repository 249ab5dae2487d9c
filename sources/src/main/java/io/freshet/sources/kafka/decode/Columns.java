package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.json.Json;
import io.freshet.sources.values.Literals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/** How Debezium and Kafka Connect spell a column's value in JSON. */
public final class Columns {
  private static final String UNAVAILABLE = "__debezium_unavailable_value";
  private static final String IN_BASE64 = base64(UNAVAILABLE.getBytes(UTF_8));
  private static final Map<String, String> AS_HSTORE = Map.of(UNAVAILABLE, UNAVAILABLE);

  private static final Set<JsonNode> PLACEHOLDERS =
      Stream.of(
              UNAVAILABLE,
              List.of(UNAVAILABLE),
              IN_BASE64,
              List.of(IN_BASE64),
              HexFormat.of().formatHex(UNAVAILABLE.getBytes(UTF_8)),
              AS_HSTORE,
              Json.MAPPER.writeValueAsString(AS_HSTORE),
              List.of(UUID.nameUUIDFromBytes(UNAVAILABLE.getBytes(UTF_8)).toString()))
          .<JsonNode>map(Json.MAPPER::valueToTree)
          .collect(Collectors.toUnmodifiableSet());

  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] BEFORE_SCHEMA = "{\"schema\":{".getBytes(UTF_8);
  private static final byte[] NULL_PAYLOAD = "},\"payload\":null}".getBytes(UTF_8);

  private Columns() {}

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Whether it stands for a large value that an update left as it was. */
  static boolean isPlaceholder(JsonNode value) {
    if (value.isArray() && value.size() == UNAVAILABLE.length()) {
      // An array of numbers spells it a byte at a time.
      return IntStream.range(0, value.size())
          .allMatch(i ->
              value.get(i).isNumber()
                  && value
                          .get(i)
                          .decimalValue()
                          .compareTo(BigDecimal.valueOf(UNAVAILABLE.charAt(i)))
                      == 0);
    }
    return value.size() <= 1 && PLACEHOLDERS.contains(value);
  }

  /**
   * The value with its decimals as numbers, at any depth. Each travels as the bytes of its unscaled
   * value. One that is malformed stays as it is.
   */
  static JsonNode decoded(JsonNode value, JsonNode schema) {
    switch (text(schema.path("name"))) {
      case "org.apache.kafka.connect.data.Decimal" -> {
        return decimal(value, value, schema.path("parameters").path("scale"));
      }
      case "io.debezium.data.VariableScaleDecimal" -> {
        return decimal(value, value.path("value"), value.path("scale"));
      }
      default -> {}
    }
    if (value instanceof ArrayNode items && schema.has("items")) {
      for (int i = 0; i < items.size(); i++) {
        items.set(i, decoded(items.get(i), schema.path("items")));
      }
    } else if (value instanceof ObjectNode struct) {
      for (JsonNode member : schema.path("fields")) {
        String name = text(member.path("field"));
        if (struct.has(name)) {
          struct.set(name, decoded(struct.get(name), member));
        }
      }
    }
    return value;
  }

  private static JsonNode decimal(JsonNode value, JsonNode unscaled, JsonNode scale) {
    if (!unscaled.isString() || isPlaceholder(unscaled)) {
      return value;
    }
    try {
      BigDecimal number = new BigDecimal(new BigInteger(unscaled.binaryValue()), scale.asInt());
      if (number.scale() == 0) {
        return BigIntegerNode.valueOf(number.toBigInteger());
      }
      return Math.abs((long) number.scale()) <= Literals.MAX_DECIMAL_SCALE
          ? DecimalNode.valueOf(number)
          : value;
    } catch (JacksonException | NumberFormatException e) {
      // A field that needs the column refuses it, and the others are not held up.
      return value;
    }
  }

  /** An event's or a key's payload, decoded, whether it comes with its schema or without. */
  public static JsonNode payload(JsonNode document) {
    if (!document.has("schema") || !document.has("payload")) {
      return document;
    }
    return document.get("schema") instanceof KnownSchemas.Schema known && !known.hasDecimals
        ? document.path("payload")
        : decoded(document.path("payload"), document.path("schema"));
  }

  /**
   * Whether a record's value is a tombstone that Connect has written out, as it does with the
   * delete of an unwrapped row. From any other producer, a bare {@code null} may be a mistake.
   */
  static boolean spellsNull(byte[] value, boolean fromDebezium) {
    return (fromDebezium && Arrays.equals(value, NULL))
        || (hasAt(value, 0, BEFORE_SCHEMA)
            && hasAt(value, value.length - NULL_PAYLOAD.length, NULL_PAYLOAD));
  }

  private static boolean hasAt(byte[] value, int from, byte[] part) {
    int to = from + part.length;
    return from >= 0 && to <= value.length && Arrays.equals(value, from, to, part, 0, part.length);
  }

  public static String text(JsonNode node) {
    return node.isString() ? node.stringValue() : "";
  }
}
