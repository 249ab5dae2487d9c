package io.freshet.sources.compare;

import com.google.common.base.Ascii;
import io.freshet.model.json.Json;
import io.freshet.sources.capture.ConnectorSettings;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * How Debezium sends the values of one column.
 *
 * @param schema as Kafka Connect writes it, without the column's name
 * @param encode takes the text that the query gives for a value other than NULL
 */
record Spelling(ObjectNode schema, Function<String, JsonNode> encode, Likeness likeness) {
  static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  static final Spelling TEXT = of("string", "", NODES::stringNode);
  static final Spelling INTEGER =
      of("int64", "", text -> NODES.numberNode(new BigInteger(text).longValue()));
  static final Spelling BOOLEAN =
      of("boolean", "", text -> NODES.booleanNode(text.startsWith("t") || text.equals("1")));
  static final Spelling DOUBLE =
      of("double", "", text -> number(Double.toString(Double.parseDouble(text))));
  static final Spelling FLOAT =
      of("float", "", text -> number(Float.toString(Float.parseFloat(text))))
          .like(Likeness.ROUNDED);
  static final Spelling JSON = text("io.debezium.data.Json").like(Likeness.JSON);
  static final Spelling ENUM = text("io.debezium.data.Enum");
  static final Spelling UNKNOWN = of("string", "", _ -> NODES.nullNode()).like(Likeness.UNKNOWN);

  /**
   * @param name that of its logical type; empty if it has none
   */
  static Spelling of(String type, String name, Function<String, JsonNode> encode) {
    ObjectNode schema = NODES.objectNode().put("type", type);
    return new Spelling(name.isEmpty() ? schema : schema.put("name", name), encode, Likeness.EXACT);
  }

  static Spelling text(String name) {
    return of("string", name, NODES::stringNode);
  }

  /** JSON has no number for an infinity or for NaN. */
  static JsonNode number(String text) {
    return Character.isDigit(text.charAt(text.length() - 1))
        ? NODES.numberNode(new BigDecimal(text))
        : NODES.stringNode(text);
  }

  /**
   * It takes zeros and ones, the highest first, and sends the lowest byte first.
   *
   * @param leastBytes it sends so many, even if the highest are 0
   */
  static Spelling bits(int length, int leastBytes) {
    return of(
            "bytes",
            "io.debezium.data.Bits",
            text -> {
              BitSet bits = new BitSet();
              for (int bit = 0; bit < text.length(); bit++) {
                bits.set(bit, text.charAt(text.length() - 1 - bit) == '1');
              }
              byte[] bytes = bits.toByteArray();
              return NODES.binaryNode(Arrays.copyOf(bytes, Math.max(bytes.length, leastBytes)));
            })
        .with("length", length);
  }

  /** It takes hex. */
  static Spelling bytes(ConnectorSettings connector) {
    HexFormat hex = HexFormat.of();
    return switch (mode(connector, "binary.handling.mode", "bytes")) {
      case "bytes" -> of("bytes", "", text -> NODES.binaryNode(hex.parseHex(text)));
      case "base64" -> TEXT.after(text -> Base64.getEncoder().encodeToString(hex.parseHex(text)));
      case "base64-url-safe" ->
          TEXT.after(text -> Base64.getUrlEncoder().encodeToString(hex.parseHex(text)));
      case "hex" -> TEXT.after(Ascii::toLowerCase);
      default -> UNKNOWN;
    };
  }

  /**
   * @param scale null if each value has its own
   */
  static Spelling decimal(ConnectorSettings connector, @Nullable Integer scale) {
    return switch (mode(connector, "decimal.handling.mode", "precise")) {
      case "precise" -> exactDecimal(connector, scale);
      case "double" -> DOUBLE;
      case "string" ->
          TEXT.after(text ->
              switch (text) {
                case "NaN" -> "NAN";
                case "Infinity" -> "POSITIVE_INFINITY";
                case "-Infinity" -> "NEGATIVE_INFINITY";
                default -> new BigDecimal(text).toPlainString();
              });
      default -> UNKNOWN;
    };
  }

  static Spelling exactDecimal(ConnectorSettings connector, @Nullable Integer scale) {
    boolean isNumber = mode(connector, "value.converter.decimal.format", "").equals("numeric");
    Function<String, JsonNode> encode =
        text -> {
          JsonNode number = number(text);
          if (!number.isNumber()) {
            return NODES.nullNode();
          }
          BigDecimal value = number.decimalValue();
          if (scale == null) {
            BigDecimal shortest = value.setScale(Math.max(0, value.stripTrailingZeros().scale()));
            return NODES
                .objectNode()
                .put("scale", shortest.scale())
                .put("value", shortest.unscaledValue().toByteArray());
          }
          BigDecimal scaled = value.setScale(scale, RoundingMode.HALF_UP);
          return isNumber
              ? NODES.numberNode(scaled)
              : NODES.binaryNode(scaled.unscaledValue().toByteArray());
        };
    return scale == null
        ? of("struct", "io.debezium.data.VariableScaleDecimal", encode)
        : of("bytes", "org.apache.kafka.connect.data.Decimal", encode).with("scale", scale);
  }

  static String mode(ConnectorSettings connector, String setting, String unset) {
    return Ascii.toLowerCase(connector.get(setting, unset));
  }

  /** An array of such values. It takes a JSON array of their texts. */
  Spelling array() {
    ObjectNode ofArray = NODES.objectNode().put("type", "array").set("items", schema);
    return new Spelling(ofArray, text -> each(Json.MAPPER.readTree(text)), likeness);
  }

  private JsonNode each(JsonNode texts) {
    if (!texts.isArray()) {
      return texts.isNull() ? texts : encode.apply(texts.asString());
    }
    return NODES.arrayNode().addAll(texts.valueStream().map(this::each).toList());
  }

  Spelling after(UnaryOperator<String> respelling) {
    return new Spelling(schema, encode.compose(respelling), likeness);
  }

  Spelling like(Likeness other) {
    return new Spelling(schema, encode, other);
  }

  Spelling with(String parameter, Object value) {
    ObjectNode other = schema.deepCopy();
    other.withObjectProperty("parameters").put(parameter, value.toString());
    return new Spelling(other, encode, likeness);
  }
}
