package io.freshet.sources.sql;

import java.sql.Connection;
import java.sql.SQLException;

/** The kinds of database server that a {@link ReadOnlyLogin} reaches. */
public enum Dialect {
  POSTGRESQL("\""),
  MYSQL("`"),
  MARIADB("`");

  private final String quote;

  Dialect(String quote) {
    this.quote = quote;
  }

  /** It goes by the server's own word, since one driver and either URL serve two of them. */
  public static Dialect of(Connection connection) throws SQLException {
    return switch (connection.getMetaData().getDatabaseProductName()) {
      case "PostgreSQL" -> POSTGRESQL;
      case "MariaDB" -> MARIADB;
      default -> MYSQL;
    };
  }

  /** A name as it stands in a query, whatever characters it has. */
  public String quote(String name) {
    return quote + name.replace(quote, quote + quote) + quote;
  }
}
