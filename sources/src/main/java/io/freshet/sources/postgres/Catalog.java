package io.freshet.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.stream.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a server's catalog says of a source's settings and tables, read at one time. */
final class Catalog {
  private static final int OLDEST_SERVER = 14;

  private static final String RELATION =
      """
      select c.oid, format('%I.%I', n.nspname, c.relname), c.relpersistence = 'p'
          and c.relkind in ('r', 'p'), c.relreplident = 'f',
        has_table_privilege(c.oid, 'select'), pg_has_role(c.relowner, 'usage'),
        row_security_active(c.oid), c.relkind = 'p',
        c.relkind = 'r' and exists (select from pg_inherits where inhparent = c.oid)
      from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = to_regclass(?)
      """;

  private static final String COLUMNS =
      """
      select a.attname, quote_ident(a.attname), coalesce(b.typname, t.typname),
        concat_ws(':', a.attnum, a.atttypid, a.atttypmod), a.attgenerated <> '',
        exists (select from pg_index i where i.indrelid = c.oid and i.indisunique and i.indisvalid
          and i.indimmediate and i.indnkeyatts = 1 and i.indkey[0] = a.attnum and i.indpred is null),
        c.relreplident = 'f' or exists (select from pg_index i where i.indrelid = c.oid
          and a.attnum = any(i.indkey[0:i.indnkeyatts - 1])
          and (c.relreplident = 'd' and i.indisprimary or c.relreplident = 'i' and i.indisreplident))
      from pg_attribute a join pg_class c on c.oid = a.attrelid join pg_type t on t.oid = a.atttypid
        left join pg_type b on b.oid = t.typbasetype
      where c.oid = ? and a.attnum > 0 and not a.attisdropped
      """;

  /** Gives a row if the table is published: what tells this spell of it from an earlier one. */
  private static final String MEMBERSHIP =
      """
      select concat_ws(':', p.oid, r.oid), to_jsonb(t) ->> 'rowfilter' is null
        and coalesce(to_jsonb(t) -> 'attnames' @> to_jsonb(?::text[]), true)
      from pg_publication p join pg_publication_tables t using (pubname)
        join pg_namespace n on n.nspname = t.schemaname
        join pg_class c on c.relnamespace = n.oid and c.relname = t.tablename
        left join pg_publication_rel r on r.prpubid = p.oid and r.prrelid = c.oid
      where p.pubname = ? and c.oid = ?
      """;

  /** Each partition, what tells its rows from those before a truncation, and if it logs its key. */
  private static final String PARTITIONS =
      """
      select c.oid::regclass::text, concat_ws(':', c.oid, c.relfilenode), c.relpersistence = 'p',
        c.relreplident = 'f' or not ? and exists (select from pg_index i join pg_attribute a
          on a.attrelid = c.oid and a.attnum = any(i.indkey[0:i.indnkeyatts - 1])
          where i.indrelid = c.oid and a.attname = ? and (c.relreplident = 'd' and i.indisprimary
            or c.relreplident = 'i' and i.indisreplident))
      from pg_partition_tree(?::oid::regclass) t join pg_class c on c.oid = t.relid
      where t.isleaf order by c.oid
      """;

  private record Partition(String name, String identity, boolean logged, boolean identifies) {}

  private record Relation(
      long oid,
      String name,
      boolean logged,
      boolean fullIdentity,
      boolean readable,
      boolean owned,
      boolean filtered,
      boolean partitioned,
      boolean inherited) {}

  private record Attribute(
      Table.Column column, boolean generated, boolean unique, boolean identifies) {}

  private final Connection connection;
  private final String publication;

  private final Set<Source.Problem> problems = new LinkedHashSet<>();
  private final List<Table> tables = new ArrayList<>();
  private final Set<String> unpublished = new LinkedHashSet<>();
  private final List<Object> identities = new ArrayList<>();
  private final List<String> partitions = new ArrayList<>();
  private final String role;
  private final String database;
  private final boolean publicationExists;
  private boolean mayPublish;
  private boolean logHasGaps;

  /**
   * @param managed whether the connector may create the publication, and add tables to it
   */
  Catalog(Connection connection, List<TableMapping> mappings, String publication, boolean managed)
      throws SQLException {
    this.connection = connection;
    this.publication = publication;

    role = value("select quote_ident(current_user)");
    database = value("select pg_postmaster_start_time() || current_database()");
    checkServer();
    publicationExists = checkPublication();
    mayPublish =
        managed
            && (publicationExists
                || holds("select has_database_privilege(current_database(), 'create')"));
    for (TableMapping mapping : mappings) {
      readTable(mapping);
    }
  }

  List<Source.Problem> problems() {
    return problems(new HashSet<>());
  }

  /**
   * @param planned the publications and their tables that earlier fixes provide; this adds its own
   */
  List<Source.Problem> problems(Set<String> planned) {
    List<Source.Problem> all = new ArrayList<>(problems);
    String place = database + "/" + publication;
    List<String> names =
        mayPublish
            ? List.of()
            : unpublished.stream().filter(table -> !planned.contains(place + "/" + table)).toList();
    if (!names.isEmpty()) {
      // One statement for all the tables, since a publication can be created only once.
      all.add(
          new Source.Problem(
              String.join(", ", names)
                  + (names.size() == 1 ? " is" : " are")
                  + " not in publication "
                  + publication,
              "as the owner: "
                  + publishing(names, publicationExists || planned.contains(place))
                  + ";"));
      planned.add(place);
      names.forEach(table -> planned.add(place + "/" + table));
    }
    return all;
  }

  /** Whether the log leaves out changes of the tables at present. */
  boolean logHasGaps() {
    return logHasGaps || !unpublished.isEmpty();
  }

  List<Table> tables() {
    return tables;
  }

  /** Changes whenever rows that staging holds may differ from what a snapshot would now give. */
  String fingerprint() {
    return hash(identities) + (partitions.isEmpty() ? "" : Epoch.PARTITIONS + hash(partitions));
  }

  private static String hash(List<?> parts) {
    return Hashing.farmHashFingerprint64().hashString(parts.toString(), UTF_8).toString();
  }

  /** Adds the tables that the connector's own publication lacks, and says if there were any. */
  boolean publish() throws SQLException {
    if (unpublished.isEmpty()) {
      return false;
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute(publishing(unpublished, publicationExists));
    }
    return true;
  }

  /** A problem if the server could not give the source another slot. */
  static Optional<Source.Problem> checkRoomForSlot(Connection connection) throws SQLException {
    String sql =
        """
        select name from pg_settings where name = 'max_replication_slots'
            and setting::int <= (select count(*) from pg_replication_slots)
          or name = 'max_wal_senders' and setting::int <= (select count(*) from pg_stat_replication)
        """;
    return Database.column(connection, sql).stream()
        .reduce((one, other) -> one + " and " + other)
        .map(names ->
            new Source.Problem(
                "there is no room for another source under " + names,
                "raise " + names + " with ALTER SYSTEM, then restart the server"));
  }

  private void checkServer() throws SQLException {
    require(
        connection.getMetaData().getDatabaseMajorVersion() >= OLDEST_SERVER,
        "the server is older than PostgreSQL " + OLDEST_SERVER,
        "upgrade it");
    String level = value("show wal_level");
    require(
        level.equals("logical"),
        "wal_level is " + level + ", not logical",
        "ALTER SYSTEM SET wal_level = logical; then restart the server");
    require(holds("select not pg_is_in_recovery()"), "the server is a standby", "name the primary");
    require(
        !value("show synchronous_standby_names").contains("*"),
        "synchronous_standby_names has a *, so commits could wait for the connector as their synchronous standby",
        "list your standbys by name in synchronous_standby_names");
    require(
        holds(
            """
            select rolreplication or rolsuper or exists (select from pg_roles m
              where m.rolname = 'rds_replication' and pg_has_role(m.oid, 'member'))
            from pg_roles where rolname = current_user
            """),
        "role " + role + " may not read the change log",
        "ALTER ROLE " + role + " REPLICATION;");
  }

  private boolean checkPublication() throws SQLException {
    List<String> complete =
        Database.column(
            connection,
            "select pubinsert and pubupdate and pubdelete and pubtruncate"
                + " from pg_publication where pubname = ?",
            publication);
    requireOfLog(
        !complete.contains("f"),
        "publication " + publication + " leaves some kinds of change out",
        "ALTER PUBLICATION "
            + publication
            + " SET (publish = 'insert, update, delete, truncate');");
    return !complete.isEmpty();
  }

  private void readTable(TableMapping mapping) throws SQLException {
    List<Relation> found =
        Database.query(
            connection,
            RELATION,
            row ->
                new Relation(
                    row.getLong(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    row.getBoolean(7),
                    row.getBoolean(8),
                    row.getBoolean(9)),
            mapping.table());
    if (found.isEmpty()) {
      require(false, "there is no table " + mapping.table(), "create it, or correct its name");
      return;
    }
    Relation table = found.getFirst();
    String name = table.name();
    requireOfLog(
        table.logged(), name + " is not a logged table", "map a table that writes to the log");
    require(
        table.readable(),
        role + " may not read " + name,
        "GRANT SELECT ON " + name + " TO " + role + ";");
    require(
        !table.filtered(),
        "row security hides rows of " + name + " from " + role,
        "ALTER ROLE " + role + " BYPASSRLS;");
    require(
        table.fullIdentity() || mapping.group().link() == null,
        name + " feeds a linked group, which needs whole rows in the log",
        "ALTER TABLE " + name + " REPLICA IDENTITY FULL;");
    require(
        !table.inherited(),
        "other tables inherit from "
            + name
            + ", and the log does not count their changes as its own",
        "map a table without children, or use declarative partitions");
    if (table.partitioned()) {
      readPartitions(mapping, table);
    }
    List<Table.Column> columns = readColumns(mapping, table);
    tables.add(new Table(mapping, table.oid(), name, columns));
    identities.add(List.of(table.oid(), mapping.group().id(), membership(table, columns)));
    columns.forEach(column -> identities.add(column.identity()));
    for (FieldSpec field : mapping.group().fields()) {
      identities.add(List.of(field.id(), field.type(), field.dimensions()));
    }
  }

  /** The log says nothing when a partition is attached, detached, dropped or truncated. */
  private void readPartitions(TableMapping mapping, Relation table) throws SQLException {
    for (Partition partition :
        Database.query(
            connection,
            PARTITIONS,
            row ->
                new Partition(
                    row.getString(1), row.getString(2), row.getBoolean(3), row.getBoolean(4)),
            Boolean.toString(mapping.group().link() != null),
            mapping.idColumn(),
            Long.toString(table.oid()))) {
      String name = partition.name();
      requireOfLog(
          partition.logged(),
          name + " is not a logged table",
          "ALTER TABLE " + name + " SET LOGGED;");
      require(
          partition.identifies(),
          "the change log would say too little of the rows of the partition " + name,
          "ALTER TABLE " + name + " REPLICA IDENTITY FULL;");
      partitions.add(partition.identity());
    }
  }

  private List<Table.Column> readColumns(TableMapping mapping, Relation table) throws SQLException {
    Map<String, Attribute> attributes = new HashMap<>();
    Database.query(
            connection,
            COLUMNS,
            row ->
                new Attribute(
                    new Table.Column(
                        row.getString(1),
                        row.getString(2),
                        SqlText.Shape.of(row.getString(3)),
                        row.getString(4)),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    row.getBoolean(7)),
            Long.toString(table.oid()))
        .forEach(attribute -> attributes.put(attribute.column().name(), attribute));
    List<Table.Column> columns = new ArrayList<>();
    for (String name :
        Stream.concat(Stream.of(mapping.idColumn()), mapping.columns().stream()).toList()) {
      Attribute attribute = attributes.get(name);
      if (attribute == null) {
        require(
            false,
            table.name() + ": " + Names.unknown("column", name, attributes.keySet()),
            "add the column, or name the right one under id or columns");
      } else {
        require(
            !attribute.generated(),
            table.name() + "." + name + " is generated, so the change log leaves it out",
            "map the columns that it is made from");
        columns.add(attribute.column());
      }
    }
    Attribute id = attributes.get(mapping.idColumn());
    if (id != null) {
      String column = id.column().quoted();
      require(
          id.unique(),
          table.name() + "." + column + " is not unique, or only at commit",
          "CREATE UNIQUE INDEX ON " + table.name() + " (" + column + ");");
      require(
          id.identifies(),
          "the change log would not name the " + column + " of a row deleted from " + table.name(),
          "make it the primary key, or: ALTER TABLE " + table.name() + " REPLICA IDENTITY FULL;");
    }
    return columns;
  }

  private String membership(Relation table, List<Table.Column> columns) throws SQLException {
    List<Map.Entry<String, Boolean>> found =
        Database.query(
            connection,
            MEMBERSHIP,
            row -> Map.entry(row.getString(1), row.getBoolean(2)),
            SqlText.array(columns.stream().map(Table.Column::name).toList()),
            publication,
            Long.toString(table.oid()));
    if (!found.isEmpty()) {
      requireOfLog(
          found.getFirst().getValue(),
          "publication " + publication + " leaves out rows or columns of " + table.name(),
          "publish the table without a WHERE clause or a column list");
      return found.getFirst().getKey();
    }
    if (table.partitioned()
        && Database.column(
                connection, "select pubviaroot from pg_publication where pubname = ?", publication)
            .contains("f")) {
      requireOfLog(
          false,
          "publication " + publication + " reports partitions, not their table " + table.name(),
          "ALTER PUBLICATION " + publication + " SET (publish_via_partition_root = true);");
    } else {
      mayPublish &= table.owned();
      unpublished.add(table.name());
    }
    return "";
  }

  private String publishing(Collection<String> tableNames, boolean exists) {
    String names = String.join(", ", tableNames);
    return exists
        ? "ALTER PUBLICATION " + publication + " ADD TABLE " + names
        : "CREATE PUBLICATION %s FOR TABLE %s WITH (publish_via_partition_root = true)"
            .formatted(publication, names);
  }

  private void requireOfLog(boolean holds, String problem, String fix) {
    logHasGaps |= !holds;
    require(holds, problem, fix);
  }

  private void require(boolean holds, String problem, String fix) {
    if (!holds) {
      problems.add(new Source.Problem(problem, fix));
    }
  }

  private boolean holds(String sql) throws SQLException {
    return value(sql).equals("t");
  }

  private String value(String sql) throws SQLException {
    return Database.column(connection, sql).getFirst();
  }
}
