package io.freshet.sources.sql;

/**
 * A table's name as its server spells it.
 *
 * @param schema with MySQL and MariaDB, the database
 */
public record TableName(String schema, String name) {
  /** As it stands in a query. */
  public String quoted(Dialect dialect) {
    return dialect.quote(schema) + "." + dialect.quote(name);
  }

  /** As Debezium's settings have it. */
  @Override
  public String toString() {
    return schema + "." + name;
  }
}
