package io.freshet.sources.sql;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.StringNode;

/** PostgreSQL's text form of values. */
public final class SqlText {
  /** An array's element: in quotes with backslash escapes, or bare. */
  private static final Pattern ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^{},\"]++)", Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /** How a column's text is built. */
  public enum Shape {
    PLAIN,
    ARRAY,
    JSON;

    /** By the type's name in {@code pg_type}, where an array's starts with an underscore. */
    public static Shape of(String typeName) {
      if (typeName.startsWith("_")) {
        return ARRAY;
      }
      return typeName.equals("json") || typeName.equals("jsonb") ? JSON : PLAIN;
    }
  }

  private SqlText() {}

  /**
   * Reads a column that is not NULL as a field's value; null if it holds JSON's null.
   *
   * @throws InvalidInputException naming the field
   */
  public static @Nullable Object read(String text, Shape shape, FieldSpec field) {
    try {
      if (shape == Shape.JSON) {
        return json(text, field);
      }
      return switch (field.type()) {
        case TEXT, KEYWORD, JSON ->
            ValueReader.read(
                shape == Shape.ARRAY ? elements(text) : StringNode.valueOf(text), field);
        case TIMESTAMP -> ValueReader.timestamp(text);
        case BOOLEAN -> json(text.equals("t") ? "true" : text.equals("f") ? "false" : text, field);
        case LONG, DOUBLE -> json(text, field);
        case VECTOR -> json(text.replace('{', '[').replace('}', ']'), field);
      };
    } catch (InvalidInputException e) {
      throw new InvalidInputException(field.name() + ": " + e.getMessage());
    }
  }

  /** An array literal, to be bound as a parameter. */
  public static String array(Collection<?> values) {
    return values.stream()
        .map(value -> '"' + value.toString().replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static @Nullable Object json(String text, FieldSpec field) {
    if (text.equals("null")) {
      return null;
    }
    try (JsonParser in = Json.MAPPER.createParser(text)) {
      in.nextToken();
      Object value = ValueReader.read(in, field);
      if (in.nextToken() != null) {
        throw unfit(text, field);
      }
      return value;
    } catch (JacksonException e) {
      throw unfit(text, field);
    }
  }

  private static InvalidInputException unfit(String text, FieldSpec field) {
    return new InvalidInputException(Names.quote(text) + " is not a " + field.type().label());
  }

  /** An array's elements without its NULLs, in one list however many dimensions it has. */
  private static ArrayNode elements(String text) {
    ArrayNode elements = Json.MAPPER.createArrayNode();
    Matcher element = ELEMENT.matcher(text).region(text.indexOf('{'), text.length());
    while (element.find()) {
      if (element.group(1) != null) {
        elements.add(ESCAPE.matcher(element.group(1)).replaceAll("$1"));
      } else if (!element.group(2).equals("NULL")) {
        elements.add(element.group(2));
      }
    }
    return elements;
  }
}
