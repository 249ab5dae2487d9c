package io.freshet.cli.init;

import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A table's columns, with the field type that suits each.
 *
 * @param types without the key
 */
record PostgresTable(String key, Map<String, FieldType> types) {
  /**
   * A domain counts as the type below it. A generated column is slower to follow, so is left out.
   */
  private static final String COLUMNS =
      """
      WITH RECURSIVE below(type, base) AS (
        SELECT oid, oid FROM pg_type WHERE typtype <> 'd'
        UNION ALL SELECT d.oid, base FROM below JOIN pg_type d ON d.typbasetype = type)
      SELECT a.attname, t.typname, t.typcategory,
             EXISTS (SELECT FROM pg_constraint c WHERE c.conrelid = a.attrelid AND c.contype = 'p' AND a.attnum = ANY (c.conkey))
      FROM pg_attribute a JOIN below ON type = a.atttypid JOIN pg_type t ON t.oid = base
      WHERE a.attrelid = to_regclass(?) AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
      ORDER BY a.attnum
      """;

  private record Attribute(String name, String type, String category, boolean inKey) {}

  /**
   * @param block the source's settings that say how to log in
   */
  static PostgresTable read(Setting block, String table) {
    Secrets secrets = new Secrets();
    List<Attribute> columns;
    try (Connection connection =
        new Database(block.get("url"), block).connect(secrets, Duration.ofSeconds(30))) {
      columns =
          Database.query(
              connection,
              COLUMNS,
              row ->
                  new Attribute(
                      row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
              table);
    } catch (SQLException e) {
      throw new CommandException(
          "cannot read the database: " + secrets.redact(String.valueOf(e.getMessage())));
    }
    List<Attribute> key = columns.stream().filter(Attribute::inKey).toList();
    if (key.size() != 1) {
      throw new InvalidInputException(
          columns.isEmpty()
              ? "the database has no table " + Names.quote(table)
              : "the table needs a primary key of one column, to be the items' id");
    }
    Map<String, FieldType> types = new LinkedHashMap<>();
    columns.stream()
        .filter(column -> !column.inKey())
        .forEach(column -> types.put(column.name(), fieldType(column)));
    return new PostgresTable(key.getFirst().name(), types);
  }

  private static FieldType fieldType(Attribute column) {
    if (column.name().endsWith("_id")) {
      return FieldType.KEYWORD;
    }
    return switch (column.type()) {
      case "int2", "int4", "int8" -> FieldType.LONG;
      case "float4", "float8", "numeric" -> FieldType.DOUBLE;
      case "bool" -> FieldType.BOOLEAN;
      case "date", "timestamp", "timestamptz" -> FieldType.TIMESTAMP;
      case "json", "jsonb" -> FieldType.JSON;
      case "vector", "_float4", "_float8" -> FieldType.VECTOR;
      default -> column.category().equals("S") ? FieldType.TEXT : FieldType.KEYWORD;
    };
  }
}
