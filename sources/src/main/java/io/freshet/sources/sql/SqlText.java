package io.freshet.sources.sql;

import com.google.common.base.CharMatcher;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.node.StringNode;

/** PostgreSQL's text form of values. */
public final class SqlText {
  /** An array's element: in quotes with backslash escapes, or bare. */
  private static final Pattern ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^{},\"]++)", Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /**
   * How a column's text is built.
   *
   * @param type the name in {@code pg_type} of its values or elements, below any domains
   */
  public record Shape(String type, boolean array) {
    /** The shape of a result's column. The server reports a domain as the type below it. */
    public static Shape of(ResultSetMetaData result, int column) throws SQLException {
      String type = result.getColumnTypeName(column);
      boolean array = result.getColumnType(column) == Types.ARRAY;
      return new Shape(array ? type.substring(1) : type, array);
    }

    private boolean isJson() {
      return !array && (type.equals("json") || type.equals("jsonb"));
    }

    /** One value without the spaces that {@code char(n)} adds, which PostgreSQL ignores too. */
    public String unpadded(String text) {
      return type.equals("bpchar") ? CharMatcher.is(' ').trimTrailingFrom(text) : text;
    }
  }

  private SqlText() {}

  /**
   * Reads a column that is not NULL as a field's value; null if it holds JSON's null, or NaN.
   *
   * @throws InvalidInputException naming the field
   */
  public static @Nullable Object read(String text, Shape shape, FieldSpec field) {
    try {
      if (shape.isJson()) {
        return json(text, field);
      }
      return switch (field.type()) {
        case TEXT -> ValueReader.read(StringNode.valueOf(joined(text, shape)), field);
        case KEYWORD, JSON ->
            ValueReader.read(
                shape.array()
                    ? Json.MAPPER.valueToTree(elements(text, shape))
                    : StringNode.valueOf(shape.unpadded(text)),
                field);
        case TIMESTAMP -> time(text);
        case BOOLEAN -> json(text.equals("t") ? "true" : text.equals("f") ? "false" : text, field);
        case LONG -> number(text, field, Long.MIN_VALUE, Long.MAX_VALUE);
        case DOUBLE -> number(text, field, -Double.MAX_VALUE, Double.MAX_VALUE);
        case VECTOR -> json(text.replace('{', '[').replace('}', ']'), field);
      };
    } catch (RuntimeException e) {
      // Whatever fails here fails for this text alone, and would do so again.
      throw new InvalidInputException(field.name() + ": " + e.getMessage());
    }
  }

  /** An array literal, to be bound as a parameter. */
  public static String array(Collection<?> values) {
    return values.stream()
        .map(value -> '"' + value.toString().replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String joined(String text, Shape shape) {
    return shape.array() ? String.join(", ", elements(text, shape)) : shape.unpadded(text);
  }

  /** An infinite time becomes the first or the last that a field holds, so it sorts as it did. */
  private static Instant time(String text) {
    return ValueReader.timestamp(
        switch (text) {
          case "infinity" -> "9999-12-31 23:59:59.999999";
          case "-infinity" -> "0000-01-01";
          default -> text;
        });
  }

  private static @Nullable Object number(
      String text, FieldSpec field, Object lowest, Object highest) {
    return switch (text) {
      case "NaN" -> null;
      case "Infinity" -> highest;
      case "-Infinity" -> lowest;
      default -> json(text, field);
    };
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
  private static List<String> elements(String text, Shape shape) {
    int start = text.indexOf('{');
    if (start < 0) {
      throw new InvalidInputException(Names.quote(text) + " is not an array");
    }
    List<String> elements = new ArrayList<>();
    Matcher element = ELEMENT.matcher(text).region(start, text.length());
    while (element.find()) {
      if (element.group(1) != null) {
        elements.add(shape.unpadded(ESCAPE.matcher(element.group(1)).replaceAll("$1")));
      } else if (!element.group(2).equals("NULL")) {
        elements.add(element.group(2));
      }
    }
    return elements;
  }
}
