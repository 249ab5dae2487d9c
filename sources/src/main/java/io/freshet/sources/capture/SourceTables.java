package io.freshet.sources.capture;

import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the tables of a database that a source's topics stand for. */
public final class SourceTables {
  /**
   * @param root the partitioned table that this is a partition of
   */
  private record Listed(TableName name, @Nullable TableName root) {}

  private static final String OF_POSTGRESQL =
      """
      select n.nspname, c.relname, rn.nspname, r.relname
      from pg_class c join pg_namespace n on n.oid = c.relnamespace
      left join pg_class r on c.relispartition and r.oid = pg_partition_root(c.oid)
      left join pg_namespace rn on rn.oid = r.relnamespace
      where c.relkind in ('r', 'p') and c.relpersistence <> 't'
        and n.nspname not in ('pg_catalog', 'information_schema')
      order by 1, 2
      """;
  private static final String OF_MYSQL =
      """
      select table_schema, table_name, null, null from information_schema.tables
      where table_type in ('BASE TABLE', 'SYSTEM VERSIONED')
        and table_schema not in ('mysql', 'sys', 'performance_schema', 'information_schema')
      order by 1, 2
      """;

  private SourceTables() {}

  /**
   * By topic, the tables whose rows it should hold. A table stays among them when its connector
   * ceases to read it. A partition is left out if its root is there, since that has its rows. A
   * topic has none if its table is gone, or if the login cannot see it.
   *
   * @param writers the connectors that write each topic; none if Kafka Connect is not asked
   * @param listed the source's {@code tables}
   */
  public static Map<String, List<TableName>> find(
      Connection connection, Map<String, List<ConnectorSettings>> writers, List<String> listed)
      throws SQLException {
    List<Listed> catalog =
        Database.query(
            connection,
            Dialect.of(connection) == Dialect.POSTGRESQL ? OF_POSTGRESQL : OF_MYSQL,
            row ->
                new Listed(
                    new TableName(row.getString(1), row.getString(2)),
                    row.getString(3) == null
                        ? null
                        : new TableName(row.getString(3), row.getString(4))));
    Map<String, List<TableName>> found = new LinkedHashMap<>();
    writers.forEach((topic, its) -> found.put(topic, find(catalog, topic, its, listed)));
    return found;
  }

  private static List<TableName> find(
      List<Listed> catalog, String topic, List<ConnectorSettings> writers, List<String> listed) {
    Predicate<TableName> isSent =
        table -> writers.stream().anyMatch(it -> it.reads(table) && goesTo(it, table, topic));
    Predicate<TableName> wouldBeSent =
        table -> writers.stream().anyMatch(it -> goesTo(it, table, topic));
    Predicate<TableName> isListed = table -> listed.stream().anyMatch(it -> names(it, table));
    // The first of these that finds a table is the best evidence.
    List<Predicate<TableName>> ways =
        List.of(
            isSent.or(wouldBeSent.and(isListed)),
            wouldBeSent,
            table -> topic.endsWith("." + table),
            isListed);
    for (Predicate<TableName> way : ways) {
      List<Listed> tables = catalog.stream().filter(each -> way.test(each.name())).toList();
      List<TableName> names = new ArrayList<>(tables.stream().map(Listed::name).toList());
      tables.stream()
          .filter(each -> each.root() != null && way.test(each.root()))
          .forEach(each -> names.remove(each.name()));
      if (!names.isEmpty()) {
        return List.copyOf(names);
      }
    }
    return List.of();
  }

  private static boolean goesTo(ConnectorSettings writer, TableName table, String topic) {
    return writer.routeOf(table).topic().equals(topic);
  }

  /** A listed name has as many parts as it takes to tell the tables apart. */
  private static boolean names(String entry, TableName table) {
    return entry.equals(table.name()) || ("." + entry).endsWith("." + table);
  }
}
