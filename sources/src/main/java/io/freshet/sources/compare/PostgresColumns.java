package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldType;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ConversionTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The columns of a table of PostgreSQL's, as one connector sends them. */
record PostgresColumns(ConnectorSettings connector) {
  /** It goes through domains and an array to the type of the single values. */
  private static final String COLUMNS =
      """
      with recursive types(place, name, type, modifier, is_array) as (
        select attnum, attname, atttypid, atttypmod, false from pg_attribute
        where attrelid = ?::regclass and attnum > 0 and not attisdropped
        union all
        select place, name, case typtype when 'd' then typbasetype else typelem end,
          greatest(modifier, typtypmod), is_array or typtype <> 'd'
        from types join pg_type on oid = type where typtype = 'd' or typcategory = 'A')
      select name, case typtype when 'e' then 'enum' else typname end, modifier, is_array
      from types join pg_type on oid = type where typtype <> 'd' and typcategory <> 'A'
      order by place
      """;

  private static final String KEY =
      """
      select attname from (
        select indrelid, indkey, indnkeyatts from pg_index
        where indrelid = ?::regclass and (indisprimary or indisreplident)
        order by indisprimary desc limit 1) i
      cross join unnest(indkey) with ordinality k(number, place)
      join pg_attribute on attrelid = indrelid and attnum = number
      where place <= indnkeyatts order by place
      """;

  private static final String ISO_INTERVAL =
      """
      'P' || extract(year from %1$s) || 'Y' || extract(month from %1$s) || 'M'
      || extract(day from %1$s) || 'DT' || extract(hour from %1$s) || 'H'
      || extract(minute from %1$s) || 'M' || extract(second from %1$s)::float8 || 'S'
      """;

  private static final int MOST_DIGITS = 6;

  List<Column> of(Connection connection, TableName table) throws SQLException {
    return Database.query(
        connection,
        COLUMNS,
        row -> column(row.getString(1), row.getString(2), row.getInt(3), row.getBoolean(4)),
        table.quoted(Dialect.POSTGRESQL));
  }

  static List<String> keyOf(Connection connection, TableName table) throws SQLException {
    return Database.column(connection, KEY, table.quoted(Dialect.POSTGRESQL));
  }

  private Column column(String name, String type, int modifier, boolean isArray) {
    Spelling one = spelling(type, modifier);
    if (isArray) {
      boolean isSent = !type.matches("money|name|interval|bit|varbit|xml|timetz");
      // A cast to text would drop the padding that Debezium keeps.
      String texts = type.equals("bpchar") ? "to_json(%1$s)" : "to_json(%1$s::text[])";
      return new Column(name, isSent ? one.array() : Spelling.UNKNOWN, texts, "%1$s", "?");
    }
    String value =
        switch (type) {
          case "money" -> "%1$s::numeric";
          case "timetz" -> "(%1$s at time zone 'UTC')::time";
          case "interval" -> hasIsoIntervals() ? ISO_INTERVAL : "%1$s";
          default -> "%1$s";
        };
    return new Column(name, one, value, "%1$s", "?");
  }

  private Spelling spelling(String type, int modifier) {
    TimeSpellings times =
        new TimeSpellings(Spelling.mode(connector, "time.precision.mode", "adaptive"));
    int digits = modifier < 0 ? MOST_DIGITS : modifier;
    return switch (type) {
      case "text",
          "varchar",
          "bpchar",
          "citext",
          "name",
          "char",
          "xml",
          "ltree",
          "inet",
          "cidr",
          "macaddr",
          "macaddr8",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange" ->
          Spelling.TEXT;
      // Its text is in the time zone of Debezium's session.
      case "tstzrange" -> Spelling.TEXT.like(Likeness.UNKNOWN);
      case "enum" -> Spelling.ENUM;
      case "uuid" -> Spelling.text("io.debezium.data.Uuid");
      case "json", "jsonb" -> Spelling.JSON;
      case "int2", "int4", "int8", "oid" -> Spelling.INTEGER;
      case "float4" -> Spelling.FLOAT;
      case "float8" -> Spelling.DOUBLE;
      // The scale is the lowest 11 bits, with their sign, of what follows a header's length.
      case "numeric" ->
          Spelling.decimal(connector, modifier < 0 ? null : (modifier - 4) << 21 >> 21);
      case "money" ->
          Spelling.decimal(
              connector, Integer.parseInt(connector.get("money.fraction.digits", "2")));
      case "bool" -> Spelling.BOOLEAN;
      case "bit" -> modifier > 1 ? Spelling.bits(modifier, 0) : Spelling.BOOLEAN;
      case "varbit" -> Spelling.bits(modifier < 0 ? Integer.MAX_VALUE : modifier, 0);
      case "bytea" -> Spelling.bytes(connector).after(text -> text.substring("\\x".length()));
      case "date" -> times.date();
      case "timestamp" -> times.timestamp(digits);
      case "timestamptz" -> times.zonedTimestamp(digits);
      case "time" -> times.time(digits);
      case "timetz" -> Spelling.text("io.debezium.time.ZonedTime").after(text -> text + "Z");
      case "interval" ->
          hasIsoIntervals() ? Spelling.text("io.debezium.time.Interval") : TimeSpellings.duration();
      case "hstore" -> hstore();
      case "vector", "halfvec" -> Spelling.FLOAT.array();
      default -> Spelling.UNKNOWN;
    };
  }

  private boolean hasIsoIntervals() {
    return Spelling.mode(connector, "interval.handling.mode", "").equals("string");
  }

  private Spelling hstore() {
    Function<String, JsonNode> object =
        text ->
            requireNonNull(
                ConversionTable.convert(
                    new ColumnValue.Scalar(ColumnType.HSTORE, text), FieldType.JSON));
    return Spelling.mode(connector, "hstore.handling.mode", "json").equals("json")
        ? Spelling.JSON.after(text -> object.apply(text).toString())
        : Spelling.of("map", "", object).like(Likeness.JSON);
  }
}
