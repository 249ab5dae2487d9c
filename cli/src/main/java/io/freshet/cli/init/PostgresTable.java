package io.freshet.cli.init;

import io.freshet.cli.files.Sample;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table's columns, with the field type that suits each.
 *
 * @param key the columns of its primary key
 * @param arrays the columns that hold lists
 */
record PostgresTable(List<String> key, Map<String, FieldType> types, Set<String> arrays) {
  /**
   * A domain counts as the type below it. A generated column is slower to follow, so is left out.
   */
  private static final String COLUMNS =
      """
      WITH RECURSIVE below(type, base, modifier) AS (
        SELECT oid, oid, -1 FROM pg_type WHERE typtype <> 'd'
        UNION ALL SELECT d.oid, base, greatest(d.typtypmod, modifier) FROM below JOIN pg_type d ON d.typbasetype = type)
      SELECT a.attname, t.typname, format_type(base, greatest(a.atttypmod, modifier)),
             format('SELECT left(%I::text, 200) FROM %s LIMIT 1000', a.attname, a.attrelid::regclass),
             has_column_privilege(a.attrelid, a.attnum, 'select'),
             EXISTS (SELECT FROM pg_constraint c WHERE c.conrelid = a.attrelid AND c.contype = 'p' AND a.attnum = ANY (c.conkey))
      FROM pg_attribute a JOIN below ON type = a.atttypid JOIN pg_type t ON t.oid = base
      WHERE a.attrelid = to_regclass(?) AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
      ORDER BY a.attnum
      """;

  /**
   * @param declared the type with its length or scale
   * @param sampling the query for its first values
   */
  private record Attribute(
      String name,
      String type,
      String declared,
      String sampling,
      boolean readable,
      boolean inKey) {}

  static PostgresTable read(Connection connection, String table) throws SQLException {
    List<Attribute> columns =
        Database.query(
            connection,
            COLUMNS,
            row ->
                new Attribute(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    row.getBoolean(6)),
            table);
    if (columns.isEmpty()) {
      throw new InvalidInputException("the database has no table " + Names.quote(table));
    }
    Map<String, FieldType> types = new LinkedHashMap<>();
    for (Attribute column : columns) {
      types.put(column.name(), fieldType(connection, column));
    }
    return new PostgresTable(
        columns.stream().filter(Attribute::inKey).map(Attribute::name).toList(),
        types,
        columns.stream()
            .filter(column -> column.declared().endsWith("[]"))
            .map(Attribute::name)
            .collect(Collectors.toSet()));
  }

  private static FieldType fieldType(Connection connection, Attribute column) throws SQLException {
    if (column.name().endsWith("_id")) {
      return FieldType.KEYWORD;
    }
    FieldType best =
        switch (column.declared()) {
          case "real[]", "double precision[]" -> FieldType.VECTOR;
          case "json[]", "jsonb[]" -> FieldType.JSON;
          case "bit(1)" -> FieldType.BOOLEAN;
          case String type when type.matches("numeric\\(\\d+,0\\)") -> FieldType.LONG;
          default -> new SqlText.Shape(column.type(), false).kind().best();
        };
    return best == FieldType.TEXT && (column.inKey() || holdsLabels(connection, column))
        ? FieldType.KEYWORD
        : best;
  }

  private static boolean holdsLabels(Connection connection, Attribute column) throws SQLException {
    if (!column.readable()) {
      return false;
    }
    List<String> values =
        Database.column(
            connection, "SELECT v FROM (" + column.sampling() + ") sample(v) WHERE v <> ''");
    return Sample.areLabels(values);
  }
}
