package io.freshet.sources.postgres.catalog;

import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What tells the rows of a child table apart.
 *
 * @param columns those of its key, in their order; empty if it has none
 * @param logNamesItem whether the log gives the item of a row that is deleted or moved
 * @param findsChildren whether a query for one item's rows is quick
 */
public record ChildKey(List<String> columns, boolean logNamesItem, boolean findsChildren) {
  /** A table of no more bytes is read whole in some milliseconds. */
  private static final long SMALL_TABLE_BYTES = 16 << 20;

  /** The replica identity's index. Under a full identity any that tells all rows apart will do. */
  private static final String KEY =
      """
      select a.attname from (
          select i.indrelid, i.indkey, i.indnkeyatts from pg_index i join pg_class c on c.oid = i.indrelid
          where c.oid = ?::oid and i.indisunique and i.indisvalid and i.indimmediate
            and i.indpred is null and i.indexprs is null
            and (i.indisreplident or c.relreplident = 'd' and i.indisprimary or c.relreplident = 'f')
            and not exists (select from pg_attribute where attrelid = c.oid
              and attnum = any(i.indkey[0:i.indnkeyatts - 1]) and (not attnotnull or attgenerated <> ''))
          order by i.indisprimary desc, i.indexrelid limit 1) i,
        unnest(i.indkey[0:i.indnkeyatts - 1]) with ordinality key(attnum, place)
        join pg_attribute a on a.attnum = key.attnum
      where a.attrelid = i.indrelid order by place
      """;

  private static final String FINDS_CHILDREN =
      """
      select exists (select from pg_index i join pg_attribute a on a.attrelid = i.indrelid and a.attnum = i.indkey[0]
          where i.indrelid = c.oid and a.attname = ? and i.indisvalid and i.indpred is null)
        or (select sum(relpages::bigint) from pg_class p where p.oid = c.oid
          or p.oid in (select inhrelid from pg_inherits where inhparent = c.oid))
          * current_setting('block_size')::int < ?::bigint
      from pg_class c where c.oid = ?::oid
      """;

  static ChildKey read(Connection connection, long table, String idColumn, boolean logNamesItem)
      throws SQLException {
    String oid = Long.toString(table);
    return new ChildKey(
        Database.column(connection, KEY, oid),
        logNamesItem,
        Database.column(connection, FINDS_CHILDREN, idColumn, Long.toString(SMALL_TABLE_BYTES), oid)
            .contains("t"));
  }

  /** Then equal rows cannot be told apart, so each change has its item's rows read again. */
  public boolean isMissing() {
    return columns.isEmpty();
  }

  /** Whether only a child's own row in staging knows its item. */
  public boolean needsOwnRows() {
    return !isMissing() && !logNamesItem;
  }

  /** The columns that the log must give of a row that is deleted. */
  public List<String> identity(String idColumn) {
    return needsOwnRows()
        ? columns
        : Stream.concat(columns.stream(), Stream.of(idColumn)).distinct().toList();
  }
}
