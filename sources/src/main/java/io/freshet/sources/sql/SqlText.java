package io.freshet.sources.sql;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ColumnValue.Scalar;
import io.freshet.sources.values.ConversionTable;
import io.freshet.sources.values.Literals;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text form of values. */
public final class SqlText {
  /** An array's element: in quotes with backslash escapes, or bare. */
  private static final Pattern ELEMENT = Pattern.compile(Literals.QUOTED + "|([^{},\"]++)");

  /**
   * How a column's text is built.
   *
   * @param type the name in {@code pg_type} of its values or elements, below any domains
   */
  public record Shape(String type, boolean array) {
    /** The shape of a result's column. The server reports a domain as the type below it. */
    public static Shape of(ResultSetMetaData result, int column) throws SQLException {
      // The driver quotes and qualifies a type that is off the search path.
      String name = result.getColumnTypeName(column);
      String type = name.substring(name.lastIndexOf('.') + 1).replace("\"", "");
      boolean array = result.getColumnType(column) == Types.ARRAY;
      return new Shape(array ? type.substring(1) : type, array);
    }

    /** The kind of its values or elements. */
    public ColumnType kind() {
      return switch (type) {
        case "text", "varchar", "citext", "name", "xml" -> ColumnType.TEXT;
        case "bpchar" -> ColumnType.PADDED;
        case "uuid",
            "bytea",
            "inet",
            "cidr",
            "macaddr",
            "macaddr8",
            "timetz",
            "point",
            "daterange",
            "tsrange",
            "tstzrange",
            "int4range",
            "int8range",
            "numrange" ->
            ColumnType.CODE;
        case "int2", "int4", "int8", "smallserial", "serial", "bigserial", "oid" ->
            ColumnType.INTEGER;
        case "numeric", "float4", "float8" -> ColumnType.FRACTION;
        case "money" -> ColumnType.MONEY;
        case "bool" -> ColumnType.BOOLEAN;
        case "bit", "varbit" -> ColumnType.BITS;
        case "date", "timestamp", "timestamptz" -> ColumnType.TIMESTAMP;
        case "time" -> ColumnType.TIME_OF_DAY;
        case "interval" -> ColumnType.INTERVAL;
        case "json", "jsonb" -> ColumnType.JSON;
        case "hstore" -> ColumnType.HSTORE;
        case "vector", "halfvec" -> ColumnType.VECTOR;
        default -> ColumnType.LABEL;
      };
    }

    /** Whether any value of such a column fits the field. */
    public boolean canFill(FieldType field) {
      return array ? kind().arrayCanFill(field) : kind().canFill(field);
    }

    /** Whether its values are dates or times that name no zone. */
    public boolean lacksZone() {
      return type.equals("date") || type.equals("timestamp");
    }

    /** The type as in SQL. */
    public String label() {
      return array ? type + "[]" : type;
    }

    /** One value without the spaces that {@code char(n)} adds, which PostgreSQL ignores too. */
    public String unpadded(String text) {
      return type.equals("bpchar") ? Literals.unpadded(text) : text;
    }
  }

  private SqlText() {}

  /**
   * Reads a column that is not NULL as a field's value; null if it stands for none.
   *
   * @throws InvalidInputException naming the field
   */
  public static @Nullable Object read(String text, Shape shape, FieldSpec field) {
    try {
      return ConversionTable.read(
          shape.array() ? elements(text, shape.kind()) : new Scalar(shape.kind(), text), field);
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

  /** An array's elements, in one list however many dimensions it has. */
  private static ColumnValue elements(String text, ColumnType type) {
    int start = text.indexOf('{');
    if (start < 0) {
      throw new InvalidInputException(Names.quote(text) + " is not an array");
    }
    List<ColumnValue> elements = new ArrayList<>();
    Matcher element = ELEMENT.matcher(text).region(start, text.length());
    while (element.find()) {
      if (element.group(1) != null) {
        elements.add(new Scalar(type, Literals.unescaped(element.group(1))));
      } else {
        elements.add(
            element.group(2).equals("NULL")
                ? ColumnValue.NULL
                : new Scalar(type, element.group(2)));
      }
    }
    return new ColumnValue.Many(elements);
  }
}
