package io.freshet.sources.postgres;

import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the table of one group is stored. {@code ALTER COLUMN ... USING} may change every value with
 * no event and no other type, and it changes both the file and the column's row in the catalog.
 * Either alone is harmless: {@code VACUUM FULL} changes only the file, and {@code SET DEFAULT} only
 * that row.
 *
 * @param table its oid; missing from what 0.3.0 stored
 * @param columns the transactions that last wrote the mapped columns' rows in the catalog
 */
record Storage(int group, @Nullable Long table, long file, List<String> columns) {
  private record Part(long file, String column, String writer) {}

  /** One statement reads both, so that no rewrite is seen by halves. */
  static Storage read(Connection connection, Table table) throws SQLException {
    List<Part> parts =
        Database.query(
            connection,
            """
            select c.relfilenode, a.attname, a.xmin::text
            from pg_class c join pg_attribute a on a.attrelid = c.oid
            where c.oid = ?::oid order by a.attnum
            """,
            row -> new Part(row.getLong(1), row.getString(2), row.getString(3)),
            Long.toString(table.oid()));
    List<String> mapped = table.columns().stream().map(Column::name).toList();
    return new Storage(
        table.group().id(),
        table.oid(),
        parts.isEmpty() ? 0 : parts.getFirst().file(),
        parts.stream().filter(part -> mapped.contains(part.column())).map(Part::writer).toList());
  }

  boolean mayHaveOtherValuesThan(Storage earlier) {
    return group == earlier.group && file != earlier.file && !columns.equals(earlier.columns);
  }
}
