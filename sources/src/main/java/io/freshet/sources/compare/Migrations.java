package io.freshet.sources.compare;

import com.google.common.hash.Hashing;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.support.Stored;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Asks for a comparison when a table is replaced or rewritten, or a mapped column is. Such a
 * migration changes rows without any event. The catalog is only a hint, so it names no source.
 */
record Migrations(Subject subject) {
  private static final Duration PERIOD = Duration.ofSeconds(5);

  /** Each partition's file, and each mapped column with its type and any labels. */
  private static final String OF_POSTGRESQL =
      """
      with recursive tree(member) as (
        select to_regclass(?)::oid union all select inhrelid from pg_inherits join tree on inhparent = member)
      select '', string_agg(oid || ' ' || relfilenode, ',' order by oid) from pg_class join tree on oid = member
      union all
      select attname, concat_ws(' ', attnum, atttypid, (
          select string_agg(enumlabel, ',' order by e.oid) from pg_enum e, pg_type t
          where t.oid = atttypid and enumtypid in (t.oid, t.typelem, t.typbasetype)))
      from pg_attribute where attrelid = to_regclass(?) and attnum > 0 and not attisdropped
      """;

  private static final String OF_MYSQL =
      """
      select '', cast(create_time as char) from information_schema.tables
      where table_schema = ? and table_name = ?
      union all
      select column_name, cast(column_type as char) from information_schema.columns
      where table_schema = ? and table_name = ?
      """;

  /** The tables that the last pass has read, with what the catalog last said of them. */
  private record Shape(List<TableName> tables, Set<String> columns, String digest) {}

  /** Keeps looking at the tables that the last pass has read. */
  void watch() throws InterruptedException {
    while (true) {
      try (Connection connection =
          subject.login().connect(subject.activity().secrets(), Passes.QUERY_PATIENCE)) {
        for (; ; Thread.sleep(PERIOD)) {
          Shape last = stored().get();
          if (last != null) {
            look(connection, last.tables(), last.columns());
          }
        }
      } catch (SQLException | InvalidInputException _) {
        // The next pass reports what is wrong with the login.
        Thread.sleep(PERIOD);
      }
    }
  }

  /** Call it before a pass reads the tables. */
  void look(Connection connection, List<TableName> tables, Feed.Columns mapped)
      throws SQLException, InterruptedException {
    Set<String> columns = new TreeSet<>(mapped.byField().values());
    columns.add(mapped.id());
    look(connection, tables, columns);
  }

  private void look(Connection connection, List<TableName> tables, Set<String> columns)
      throws SQLException, InterruptedException {
    Dialect dialect = Dialect.of(connection);
    Map<String, String> described = new TreeMap<>();
    for (TableName table : tables) {
      String[] names =
          dialect == Dialect.POSTGRESQL
              ? new String[] {table.quoted(dialect), table.quoted(dialect)}
              : new String[] {table.schema(), table.name(), table.schema(), table.name()};
      for (Map.Entry<String, String> part :
          Database.query(
              connection,
              dialect == Dialect.POSTGRESQL ? OF_POSTGRESQL : OF_MYSQL,
              row -> Map.entry(row.getString(1), String.valueOf(row.getString(2))),
              names)) {
        if (part.getKey().isEmpty() || columns.contains(part.getKey())) {
          described.put(table + " " + part.getKey(), part.getValue());
        }
      }
    }
    Shape now =
        new Shape(
            tables,
            columns,
            Hashing.farmHashFingerprint64().hashUnencodedChars(described.toString()).toString());
    Shape last = stored().get();
    if (last != null && !last.digest().equals(now.digest())) {
      Comparisons.callFor(subject.cluster(), subject.source());
    }
    stored().update(_ -> now);
  }

  private Stored<Shape> stored() {
    return new Stored<>(
        subject.cluster().metadata(), "sources/comparison-shape/" + subject.source(), Shape.class);
  }
}
