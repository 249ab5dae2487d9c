package io.freshet.sources.compare;

import com.google.common.base.Ascii;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.TableName;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The columns of a table of MySQL's or MariaDB's, as one connector sends them. */
record MySqlColumns(ConnectorSettings connector, TableName table) {
  private static final String COLUMNS =
      """
      select column_name, data_type, column_type, numeric_precision, numeric_scale,
        datetime_precision, is_nullable = 'YES'
      from information_schema.columns where table_schema = ? and table_name = ?
      order by ordinal_position
      """;

  /** A system-versioned table adds a column to its key that no query of its present rows needs. */
  private static final String KEY =
      """
      select column_name from information_schema.statistics
      where table_schema = ? and table_name = ? and index_name = 'PRIMARY'
      order by seq_in_index
      """;

  private static final String AS_TEXT = "cast(%1$s as char)";
  private static final Pattern ZERO_DATE = Pattern.compile("(0000-..-..|....-00-..|....-..-00).*");
  private static final int FIRST_YEAR_OF_1900S = 70;

  List<Column> of(Connection connection) throws SQLException {
    return Database.query(connection, COLUMNS, this::column, table.schema(), table.name());
  }

  static List<String> keyOf(Connection connection, TableName table) throws SQLException {
    return Database.column(connection, KEY, table.schema(), table.name());
  }

  private Column column(ResultSet row) throws SQLException {
    String name = row.getString(1);
    String type = Ascii.toLowerCase(row.getString(2));
    String declared = Ascii.toLowerCase(row.getString(3));
    int digits = row.getInt(6);
    boolean isNullable = row.getBoolean(7);
    TimeSpellings times =
        new TimeSpellings(
            Spelling.mode(connector, "time.precision.mode", "adaptive_time_microseconds"));
    return switch (type) {
      case "char", "varchar", "tinytext", "text", "mediumtext", "longtext" ->
          text(name, Spelling.TEXT);
      case "uuid" -> text(name, Spelling.TEXT);
      case "json" -> text(name, Spelling.JSON);
      // These sort by their numbers.
      case "enum" -> numbered(name, Spelling.ENUM, AS_TEXT);
      case "set" -> numbered(name, Spelling.text("io.debezium.data.EnumSet"), AS_TEXT);
      case "bit" ->
          numbered(
              name,
              row.getInt(4) > 1
                  ? Spelling.bits(row.getInt(4), Math.ceilDiv(row.getInt(4), Byte.SIZE))
                  : Spelling.BOOLEAN,
              "bin(%1$s + 0)");
      case "tinyint", "smallint", "mediumint", "int", "bigint", "year" ->
          numbered(name, integer(name, declared), "cast(%1$s + 0 as char)");
      case "decimal" ->
          new Column(
              name,
              Spelling.decimal(connector, row.getInt(5)),
              AS_TEXT,
              AS_TEXT,
              "cast(? as decimal(%d, %d))".formatted(row.getInt(4), row.getInt(5)));
      // As a float it would be printed with six digits.
      case "float" -> new Column(name, Spelling.FLOAT, "%1$s + 0e0", "%1$s + 0e0", "?");
      case "double" -> new Column(name, Spelling.DOUBLE, "%1$s + 0e0", "%1$s + 0e0", "?");
      case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" ->
          new Column(name, Spelling.bytes(connector), "hex(%1$s)", "hex(%1$s)", "unhex(?)");
      case "vector" -> new Column(name, vector(), "hex(%1$s)", "hex(%1$s)", "unhex(?)");
      case "date" -> text(name, dated(times.date(), isNullable));
      case "datetime" -> text(name, dated(times.timestamp(digits), isNullable));
      case "timestamp" -> text(name, dated(times.zonedTimestamp(digits), isNullable));
      case "time" -> text(name, times.time(digits));
      default -> text(name, Spelling.UNKNOWN);
    };
  }

  private static Column text(String name, Spelling spelling) {
    return new Column(name, spelling, AS_TEXT, AS_TEXT, "?");
  }

  /** A bound text would be compared as a double, which cannot hold every such number. */
  private static Column numbered(String name, Spelling spelling, String value) {
    return new Column(name, spelling, value, "cast(%1$s + 0 as char)", "cast(? as decimal(20))");
  }

  private Spelling integer(String name, String declared) {
    if (declared.startsWith("bigint")
        && declared.contains("unsigned")
        && Spelling.mode(connector, "bigint.unsigned.handling.mode", "").equals("precise")) {
      return Spelling.exactDecimal(connector, 0);
    }
    if (!declared.startsWith("tinyint(1)")) {
      return Spelling.INTEGER;
    }
    return isMadeBoolean(name)
        ? Spelling.BOOLEAN.after(text -> Integer.parseInt(text) > 0 ? "1" : "0").like(Likeness.FLAG)
        : Spelling.INTEGER.like(Likeness.FLAG);
  }

  private boolean isMadeBoolean(String name) {
    return connector.list("converters").stream()
        .filter(each -> connector.get(each + ".type", "").endsWith("TinyIntOneToBooleanConverter"))
        .map(each -> connector.list(each + ".selector"))
        .anyMatch(selector ->
            selector.isEmpty() || ConnectorSettings.anyMatches(selector, table + "." + name));
  }

  private static Spelling vector() {
    return Spelling.FLOAT
        .array()
        .after(hex -> {
          FloatBuffer numbers =
              ByteBuffer.wrap(HexFormat.of().parseHex(hex))
                  .order(ByteOrder.LITTLE_ENDIAN)
                  .asFloatBuffer();
          float[] vector = new float[numbers.remaining()];
          numbers.get(vector);
          return Arrays.toString(vector);
        });
  }

  /**
   * Debezium has stand-ins for dates of zeros, and takes a year below 100 for one of two digits.
   */
  private Spelling dated(Spelling time, boolean isNullable) {
    boolean adjusts = !Spelling.mode(connector, "enable.time.adjuster", "true").equals("false");
    Function<String, JsonNode> encode =
        text -> {
          if (ZERO_DATE.matcher(text).matches()) {
            return isNullable ? Spelling.NODES.nullNode() : time.encode().apply("1970-01-01");
          }
          if (!adjusts || !text.startsWith("00")) {
            return time.encode().apply(text);
          }
          int century = Integer.parseInt(text.substring(2, 4)) < FIRST_YEAR_OF_1900S ? 20 : 19;
          return time.encode().apply(century + text.substring(2));
        };
    return new Spelling(time.schema(), encode, time.likeness());
  }
}
