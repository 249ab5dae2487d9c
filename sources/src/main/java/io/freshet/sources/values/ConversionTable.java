package io.freshet.sources.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.freshet.model.InvalidInputException;
import io.freshet.model.TextLists;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.values.ColumnValue.Document;
import io.freshet.sources.values.ColumnValue.Many;
import io.freshet.sources.values.ColumnValue.Scalar;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * What each type of field gets of each type of column. Its methods give null for no value, and
 * throw {@link InvalidInputException} for one that does not fit.
 */
public final class ConversionTable {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ConversionTable() {}

  /** The value as staging holds it. */
  public static @Nullable Object read(ColumnValue value, FieldSpec field) {
    if (field.type() == FieldType.JSON
        && value instanceof Scalar(ColumnType type, String text)
        && type == ColumnType.JSON) {
      return verbatim(text, field);
    }
    JsonNode converted = convert(value, field.type());
    return converted == null ? null : ValueReader.read(converted, field);
  }

  /** The value as the API takes it. What the API itself would refuse may pass here. */
  public static @Nullable JsonNode convert(ColumnValue value, FieldType field) {
    return switch (value) {
      case Scalar(ColumnType type, String text) -> scalar(type, text, field);
      case Many(List<ColumnValue> items) -> many(items, field);
      case Document(JsonNode json) -> document(json, field);
    };
  }

  /** What the text means as JSON; a missing node if it is none. */
  public static JsonNode tryJson(String text) {
    try {
      return json(text);
    } catch (InvalidInputException e) {
      return NODES.missingNode();
    }
  }

  private static @Nullable JsonNode scalar(ColumnType type, String text, FieldType field) {
    if (!type.canFill(field)) {
      throw new InvalidInputException(Names.quote(text) + " is not a " + field.label());
    }
    if (type == ColumnType.JSON || (type == ColumnType.TEXT_OR_JSON && isJsonFor(field, text))) {
      JsonNode json = json(text);
      return field == FieldType.TEXT && hasObject(json)
          ? NODES.stringNode(json.toString())
          : document(json, field);
    }
    String words = type == ColumnType.PADDED ? Literals.unpadded(text) : text;
    return switch (field) {
      case TEXT, KEYWORD -> NODES.stringNode(words);
      case JSON -> asJson(type, words);
      case GEO_POINT -> text.isBlank() ? null : json(text);
      case LONG, DOUBLE -> text.isBlank() ? null : number(type, text.strip(), field);
      case BOOLEAN -> text.isBlank() ? null : NODES.booleanNode(Literals.flag(text.strip()));
      case TIMESTAMP -> text.isBlank() ? null : time(type, text.strip());
      case VECTOR -> text.isBlank() ? null : vector(json(text.replace('{', '[').replace('}', ']')));
    };
  }

  private static boolean isJsonFor(FieldType field, String text) {
    return switch (field) {
      case TEXT -> false;
      case KEYWORD ->
          (text.startsWith("[") || text.startsWith("\"")) && !tryJson(text).isMissingNode();
      case JSON -> !tryJson(text).isMissingNode();
      case LONG, DOUBLE, BOOLEAN, TIMESTAMP, VECTOR, GEO_POINT ->
          text.equals("null") || text.startsWith("\"");
    };
  }

  /** Whether it is more than single values and lists of them. */
  public static boolean hasObject(JsonNode json) {
    return json.isObject() || json.valueStream().anyMatch(ConversionTable::hasObject);
  }

  private static JsonNode asJson(ColumnType type, String text) {
    return switch (type) {
      case INTEGER, FRACTION -> Literals.isNumber(text) ? json(text) : NODES.stringNode(text);
      case BOOLEAN -> NODES.booleanNode(Literals.flag(text));
      case HSTORE -> Literals.hstore(text);
      default -> NODES.stringNode(text);
    };
  }

  private static @Nullable JsonNode number(ColumnType type, String text, FieldType field) {
    return switch (type) {
      case BOOLEAN -> NODES.numberNode(Literals.flag(text) ? 1 : 0);
      case BITS -> NODES.numberNode(Literals.bits(text));
      case MONEY -> NODES.numberNode(Literals.money(text));
      case TIME_OF_DAY, INTERVAL -> NODES.numberNode(Literals.seconds(text));
      default -> Literals.isNumber(text) ? finite(text, field) : notFinite(text, field);
    };
  }

  private static JsonNode finite(String text, FieldType field) {
    return field == FieldType.LONG
        ? NODES.numberNode(new BigDecimal(text))
        : NODES.numberNode(Double.parseDouble(text));
  }

  /**
   * An infinity becomes the highest or lowest value that the field holds, so it sorts as it did.
   */
  private static @Nullable JsonNode notFinite(String text, FieldType field) {
    boolean whole = field == FieldType.LONG;
    return switch (Ascii.toLowerCase(text)) {
      case "nan", "null" -> null;
      case "inf", "infinity", "positive_infinity" ->
          whole ? NODES.numberNode(Long.MAX_VALUE) : NODES.numberNode(Double.MAX_VALUE);
      case "-inf", "-infinity", "negative_infinity" ->
          whole ? NODES.numberNode(Long.MIN_VALUE) : NODES.numberNode(-Double.MAX_VALUE);
      default -> throw Literals.expected("a number", text);
    };
  }

  private static JsonNode time(ColumnType type, String text) {
    return switch (text) {
      case "infinity" -> NODES.stringNode("9999-12-31T23:59:59.999999Z");
      case "-infinity" -> NODES.stringNode("0000-01-01T00:00:00Z");
      default ->
          type == ColumnType.INTEGER
              ? NODES.numberNode(Literals.epochMillis(text))
              : NODES.stringNode(text);
    };
  }

  private static @Nullable JsonNode vector(JsonNode json) {
    return json.isNull() || (json.isArray() && json.isEmpty()) ? null : json;
  }

  private static @Nullable JsonNode many(List<ColumnValue> items, FieldType field) {
    return switch (field) {
      case KEYWORD -> keywords(items);
      case TEXT ->
          NODES.stringNode(
              TextLists.join(keywords(items).valueStream().map(JsonNode::asString).toList()));
      case VECTOR -> vector(each(items, FieldType.DOUBLE));
      case JSON -> each(items, field);
      case LONG, DOUBLE, BOOLEAN, TIMESTAMP, GEO_POINT ->
          throw new InvalidInputException("expected a " + field.label() + ", but found an array");
    };
  }

  /** One flat list, without nulls. */
  private static ArrayNode keywords(List<ColumnValue> items) {
    ArrayNode flat = NODES.arrayNode();
    for (JsonNode item : each(items, FieldType.KEYWORD)) {
      if (item instanceof ArrayNode inner) {
        flat.addAll(inner);
      } else if (!item.isNull()) {
        flat.add(item);
      }
    }
    return flat;
  }

  private static ArrayNode each(List<ColumnValue> items, FieldType field) {
    ArrayNode converted = NODES.arrayNode(items.size());
    items.forEach(item -> converted.add(convert(item, field)));
    return converted;
  }

  private static @Nullable JsonNode document(JsonNode json, FieldType field) {
    if (json.isNull() || json.isMissingNode()) {
      return null;
    }
    if (isAsTheApiTakesIt(json, field)) {
      return json;
    }
    return switch (json.getNodeType()) {
      case ARRAY -> many(json.valueStream().<ColumnValue>map(Document::new).toList(), field);
      case STRING -> scalar(ColumnType.TEXT, json.stringValue(), field);
      case BOOLEAN -> scalar(ColumnType.BOOLEAN, json.asString(), field);
      case NUMBER -> scalar(ColumnType.FRACTION, Literals.digits(json), field);
      default ->
          throw new InvalidInputException("expected a " + field.label() + ", but found an object");
    };
  }

  private static boolean isAsTheApiTakesIt(JsonNode json, FieldType field) {
    return switch (field) {
      case TEXT, KEYWORD -> json.isString();
      case LONG, DOUBLE, TIMESTAMP -> Literals.isFinite(json);
      case BOOLEAN -> json.isBoolean();
      case VECTOR -> json.path(0).isNumber();
      case JSON -> true;
      case GEO_POINT -> json.isObject();
    };
  }

  private static JsonNode json(String text) {
    return Json.readExactTree(text.getBytes(UTF_8));
  }

  /**
   * A tree would respell numbers, and refuse the repeated keys that a {@code json} column allows.
   */
  private static @Nullable Object verbatim(String text, FieldSpec field) {
    try (JsonParser in = Json.MAPPER.createParser(text)) {
      JsonToken first = in.nextToken();
      Object value =
          first == null || first == JsonToken.VALUE_NULL ? null : ValueReader.read(in, field);
      if (in.nextToken() != null) {
        throw Literals.expected("one JSON value", text);
      }
      return value;
    } catch (JacksonException e) {
      throw Json.malformed(e);
    }
  }
}
