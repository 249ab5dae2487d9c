package io.freshet.sources.sql;

import io.freshet.model.CaseFolding;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGResultSetMetaData;

/** Which differences of case the server ignores. */
public final class Caseless {
  private Caseless() {}

  /**
   * The differences of case that a collation ignores.
   *
   * @param collation as in SQL; null for a deterministic one
   */
  public static CaseFolding under(Connection connection, @Nullable String collation)
      throws SQLException {
    return collation != null
            && Database.column(connection, "select 'a' = 'A' collate " + collation).contains("t")
        ? CaseFolding.UNICODE
        : CaseFolding.NONE;
  }

  /** The differences of case that a {@code citext} ignores, which the database's locale decides. */
  public static CaseFolding ofCitext(Connection connection) throws SQLException {
    String isPlain =
        """
        select datctype in ('C', 'POSIX') and coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') = 'c'
        from pg_database d where datname = current_database()
        """;
    return Database.column(connection, isPlain).contains("t")
        ? CaseFolding.ASCII
        : CaseFolding.UNICODE;
  }

  /** The differences of case that the server ignores in a result's column. */
  public static CaseFolding of(Connection connection, ResultSetMetaData result, int column)
      throws SQLException {
    // The driver quotes and qualifies a type that is off the search path.
    if (result.getColumnTypeName(column).matches("(.*\\.)?\"?_?citext\"?")) {
      return ofCitext(connection);
    }
    PGResultSetMetaData origin = result.unwrap(PGResultSetMetaData.class);
    List<String> collations =
        Database.column(
            connection,
            """
            select format('%s.%I', l.collnamespace::regnamespace, l.collname) from pg_attribute a
              join pg_class c on c.oid = a.attrelid join pg_namespace n on n.oid = c.relnamespace
              join pg_collation l on l.oid = a.attcollation
            where n.nspname = ? and c.relname = ? and a.attname = ?
              and to_jsonb(l) ->> 'collisdeterministic' = 'false'
            """,
            origin.getBaseSchemaName(column),
            origin.getBaseTableName(column),
            origin.getBaseColumnName(column));
    return under(connection, collations.isEmpty() ? null : collations.getFirst());
  }
}
