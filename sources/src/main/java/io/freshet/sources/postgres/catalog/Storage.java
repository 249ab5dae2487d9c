package io.freshet.sources.postgres.catalog;

import static java.util.Objects.requireNonNullElse;

import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the table of one group is stored. {@code ALTER COLUMN ... USING} may change every value with
 * no event and no other type, and it changes both the file and the column's row in the catalog.
 * Either alone is harmless: {@code VACUUM FULL} changes only the file, and {@code SET DEFAULT} only
 * that row.
 *
 * @param table its oid; missing from what 0.3.0 stored
 * @param names those under which it has been mapped in the epoch; likewise
 * @param columns the transactions that last wrote the mapped columns' rows in the catalog
 * @param mapping this group's share of the {@linkplain Catalog#fingerprint fingerprint}; missing
 *     from what 0.4.0 stored
 * @param children null unless it is a child table, and in what 0.5.0 stored
 */
public record Storage(
    int group,
    @Nullable Long table,
    List<Table.Name> names,
    long file,
    List<String> columns,
    @Nullable String mapping,
    @Nullable Children children) {
  /**
   * @param spell stays the same for as long as no row can leave its item unseen by the log
   * @param naming what names a child in the log and in its list
   */
  record Children(String spell, String naming) {}

  public Storage {
    names = requireNonNullElse(names, List.of());
  }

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
        List.of(table.plainName()),
        parts.isEmpty() ? 0 : parts.getFirst().file(),
        parts.stream().filter(part -> mapped.contains(part.column())).map(Part::writer).toList(),
        null,
        null);
  }

  /** The same, with the names that it had before. */
  public Storage following(List<Storage> earlier) {
    List<Table.Name> all =
        Stream.concat(earlier.stream().filter(old -> old.group == group), Stream.of(this))
            .flatMap(each -> each.names.stream())
            .distinct()
            .toList();
    return new Storage(group, table, all, file, columns, mapping, children);
  }

  public Storage mappedAs(String fingerprint) {
    return new Storage(group, table, names, file, columns, fingerprint, children);
  }

  Storage holding(@Nullable Children rows) {
    return new Storage(group, table, names, file, columns, mapping, rows);
  }

  /** Whether it is the same child table, whose every change the log has told since. */
  public boolean continues(Storage earlier) {
    return children != null
        && earlier.children != null
        && children.spell().equals(earlier.children.spell());
  }

  public boolean mayHaveOtherKeysThan(Storage earlier) {
    return !Objects.equals(children, earlier.children) || mayHaveOtherValuesThan(earlier);
  }

  /** Whether its epoch was given up over this table. */
  public boolean wasOutdated() {
    return "".equals(mapping);
  }

  public boolean mayHaveOtherValuesThan(Storage earlier) {
    return group == earlier.group && file != earlier.file && !columns.equals(earlier.columns);
  }
}
