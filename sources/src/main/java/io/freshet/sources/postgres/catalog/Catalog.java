package io.freshet.sources.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.stream.Source;
import io.freshet.sources.values.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a server's catalog says of a source's settings and tables, read at one time. It must wait
 * for no lock on a table, which rules out {@code pg_partition_tree}, {@code pg_publication_tables}
 * and {@code pg_get_expr}.
 */
public final class Catalog {
  /** How long any query of a connector may take. */
  public static final Duration QUERY_PATIENCE = Duration.ofSeconds(30);

  private static final int OLDEST_SERVER = 14;

  private static final String RELATION =
      """
      select c.oid, format('%I.%I', n.nspname, c.relname), c.relpersistence = 'p'
          and c.relkind in ('r', 'p'),
        has_table_privilege(c.oid, 'select'), pg_has_role(c.relowner, 'usage'),
        row_security_active(c.oid), c.relkind = 'p',
        c.relkind = 'r' and exists (select from pg_inherits where inhparent = c.oid),
        n.nspname, c.relname
      from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = to_regclass(?)
      """;

  /** Each partition, with what tells its rows from those before a truncation or a detachment. */
  private static final String PARTITIONS =
      """
      with recursive tree(relid, identity) as (select ?::oid, ''
        union all select inhrelid, identity || ':' || i.xmin::text
          from pg_inherits i join tree on inhparent = relid)
      select c.oid, c.oid::regclass::text, concat_ws(':', c.oid, c.relfilenode, t.identity),
        c.relpersistence = 'p'
      from tree t join pg_class c on c.oid = t.relid where c.relkind <> 'p' order by c.oid
      """;

  /** The files of the tables that have some names, and of their partitions. */
  private static final String FILES =
      """
      with recursive tree(relid) as (select to_regclass(name)::oid from unnest(array[%s]::text[]) name
        union all select inhrelid from pg_inherits join tree on inhparent = relid)
      select md5(coalesce(string_agg(
        concat(relid, ':', (select relfilenode from pg_class where oid = relid)), ',' order by relid), ''))
      from tree
      """;

  private record Partition(long oid, String name, String identity, boolean logged) {}

  private record Relation(
      long oid,
      String name,
      boolean logged,
      boolean readable,
      boolean owned,
      boolean filtered,
      boolean partitioned,
      boolean inherited,
      Table.Name plainName) {}

  private final Connection connection;
  private final Publication publication;

  /**
   * A broken table whose every changed row the log still names.
   *
   * @param file its {@code relfilenode}
   * @param spell stays the same for as long as no row can go or change unseen by the log
   * @param missing the fields whose columns it lacks
   */
  public record Followed(long file, String spell, Set<Integer> missing) {}

  private final Map<Integer, Followed> followed = new HashMap<>();
  private final List<Source.Problem> problems = new ArrayList<>();
  private final List<Source.Problem> misfits = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();
  private final List<Object> identities = new ArrayList<>();
  private final List<Storage> storage = new ArrayList<>();
  private final Map<Integer, Storage.Children> children = new HashMap<>();
  private final Map<FieldRef, Source.Problem> zoneless = new LinkedHashMap<>();
  private final Set<Long> partitions = new HashSet<>();
  private final List<TableMapping> mappings;
  private final String files;
  private final String role;
  private final ServerText text;
  private final boolean isServerFit;

  /**
   * @param managed whether the connector may create the publication, and add tables to it
   */
  public Catalog(
      Connection connection, List<TableMapping> mappings, String publication, boolean managed)
      throws SQLException {
    this.connection = connection;
    this.mappings = mappings;
    // Read first, so that the rest is no older.
    files = readFiles(connection);
    role = value("select quote_ident(current_user)");
    text = ServerText.of(value("show server_encoding"));
    checkServer();
    isServerFit = problems.isEmpty();
    this.publication = new Publication(connection, publication, managed);
    Map<Integer, List<Object>> shares = new HashMap<>();
    for (TableMapping mapping : mappings) {
      int from = identities.size();
      Table table = readTable(mapping);
      tables.add(table);
      if (table.isBroken()) {
        identities.subList(from, identities.size()).clear();
        identities.add(List.of("broken", mapping.group().id(), table.oid()));
        Optional.ofNullable(followed(table)).map(Followed::spell).ifPresent(identities::add);
      } else {
        storage.add(Storage.read(connection, table).holding(children.get(mapping.group().id())));
      }
      shares.put(mapping.group().id(), List.copyOf(identities.subList(from, identities.size())));
    }
    List<Table> read = List.copyOf(tables);
    tables.replaceAll(table -> Spelling.settle(table, read));
    tables.forEach(table -> identities.add(Spelling.identity(table)));
    storage.replaceAll(each -> {
      Table table = Table.feeding(each.group(), tables);
      return each.mappedAs(
          hash(List.of(requireNonNull(shares.get(each.group())), Spelling.identity(table))));
    });
  }

  List<Source.Problem> problems() {
    return problems(new HashSet<>());
  }

  /**
   * @param planned the publications and their tables that earlier fixes provide; this adds its own
   */
  public List<Source.Problem> problems(Set<String> planned) {
    // The publication's come first, since a wider replica identity may need them.
    return Stream.concat(publication.problems(planned).stream(), problems.stream())
        .distinct()
        .toList();
  }

  /** What stops no connector: a missing index, and columns of which only NULL fits its field. */
  public List<Source.Problem> misfits() {
    return Stream.concat(misfits.stream(), zoneless.values().stream()).toList();
  }

  /** The bounds of {@code serve} that name no zone, and whose columns have none either. */
  public Map<FieldRef, Source.Problem> zoneless() {
    return zoneless;
  }

  /** The groups whose changes the log may leave out at present. */
  public List<Integer> unlogged() {
    return tables.stream()
        .filter(table -> !table.isFollowed() || publication.lacks(table))
        .map(table -> table.group().id())
        .toList();
  }

  /** Whether no table can be read until some of the problems are mended. */
  public boolean stopsAllTables() {
    return !isServerFit
        || publication.hasGaps()
        || publication.stopsWriters()
        || readable().isEmpty();
  }

  /** Whether a session may go on with no change to the server. */
  public boolean isSound() {
    return !stopsAllTables() && readable().stream().noneMatch(publication::lacks);
  }

  /** The problems with their fixes; empty if there are none. */
  public String complaint() {
    return problems().stream()
        .map(problem -> problem.what() + " (" + problem.fix() + ")")
        .collect(Collectors.joining("; "));
  }

  public List<Table> readable() {
    return tables.stream().filter(table -> !table.isBroken()).toList();
  }

  /** One for each mapping, broken or not. */
  public List<Table> tables() {
    return tables;
  }

  /** Changes whenever rows that staging holds may differ from what a snapshot would now give. */
  public String fingerprint() {
    return hash(identities);
  }

  private static String hash(List<Object> parts) {
    return Hashing.farmHashFingerprint64().hashString(parts.toString(), UTF_8).toString();
  }

  /** Whether no table has been replaced or has another file since. It takes one short query. */
  public boolean hasSameFiles(Connection now) throws SQLException {
    return files.equals(readFiles(now));
  }

  private String readFiles(Connection from) throws SQLException {
    String[] names = mappings.stream().map(TableMapping::table).toArray(String[]::new);
    String places = String.join(", ", Collections.nCopies(names.length, "?"));
    return Database.column(from, FILES.replace("%s", places), names).getFirst();
  }

  /** The oids of the tables' partitions. */
  public Set<Long> partitions() {
    return partitions;
  }

  public ServerText text() {
    return text;
  }

  public List<Storage> storage() {
    return storage;
  }

  public Publication publication() {
    return publication;
  }

  public static boolean hasRelation(Connection connection, Table.Name name) throws SQLException {
    return !Database.column(
            connection,
            "select 1 from pg_class c join pg_namespace n on n.oid = relnamespace where nspname = ? and relname = ?",
            name.schema(),
            name.table())
        .isEmpty();
  }

  /** The transaction that last wrote a table's row in the catalog; -1 if the table is gone. */
  public static long lastAlteredBy(Connection connection, long oid) throws SQLException {
    return Database.column(
            connection, "select xmin::text from pg_class where oid = ?::oid", Long.toString(oid))
        .stream()
        .mapToLong(Long::parseLong)
        .findAny()
        .orElse(-1);
  }

  /** A problem if the server could not give the source another slot. */
  public static Optional<Source.Problem> checkRoomForSlot(Connection connection)
      throws SQLException {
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

  private Table readTable(TableMapping mapping) throws SQLException {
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
                    new Table.Name(row.getString(9), row.getString(10))),
            mapping.table());
    if (found.isEmpty()) {
      require(false, "there is no table " + mapping.table(), "create it, or correct its name");
      return Table.unfollowed(mapping, text);
    }
    Relation table = found.getFirst();
    String name = table.name();
    int earlierProblems = problems.size();
    require(table.logged(), name + " is not a logged table", "map a table that writes to the log");
    require(
        !table.inherited(),
        "other tables inherit from "
            + name
            + ", and the log does not count their changes as its own",
        "map a table without children, or use declarative partitions");
    Map<String, Attribute> attributes = Attribute.readAll(connection, table.oid());
    List<String> parts = new ArrayList<>();
    Map<String, Map<String, Attribute>> logged =
        table.partitioned() ? readPartitions(table, parts) : new LinkedHashMap<>();
    identities.addAll(parts);
    logged.put(name, attributes);
    ChildKey key = mapping.group().many() ? readChildKey(mapping, table, logged.values()) : null;
    List<Column> columns = new ArrayList<>();
    for (String column :
        Iterables.concat(
            List.of(mapping.idColumn()),
            mapping.columns(),
            key == null ? List.of() : key.columns())) {
      Attribute attribute = attributes.get(column);
      columns.add(
          attribute == null ? Column.UNREAD : Column.describe(connection, table.oid(), attribute));
    }
    checkId(mapping, table, attributes, key);
    logged.forEach((part, ofPart) -> checkIdentity(part, ofPart, mapping.idColumn(), key));
    Table mapped =
        new Table(mapping, table.oid(), name, table.plainName(), text, columns, key, false);
    String publishing = publication.cover(mapped, table.partitioned(), table.owned());
    identify(mapped, publishing);
    if (key != null) {
      int group = mapping.group().id();
      children.put(
          group,
          new Storage.Children(
              hash(
                  List.of(
                      group,
                      table.oid(),
                      publishing,
                      parts,
                      mapping.idColumn(),
                      columns.getFirst().type())),
              hash(
                  List.of(
                      key.isMissing() ? mapping.columns() : key.columns(),
                      key.isMissing(),
                      key.logNamesItem()))));
    }
    boolean logNamesRows =
        problems.size() == earlierProblems && publication.problemOf(mapped).isEmpty();
    checkFields(mapping, table, attributes);
    if (!logNamesRows) {
      return Table.unfollowed(mapping, text);
    }
    if (problems.size() == earlierProblems) {
      return mapped;
    }
    long file = Storage.read(connection, mapped).file();
    List<FieldSpec> fields = mapping.group().fields();
    followed.put(
        mapping.group().id(),
        new Followed(
            file,
            hash(List.of(table.oid(), file, publishing, parts)),
            IntStream.range(0, fields.size())
                .filter(place -> !attributes.containsKey(mapping.columns().get(place)))
                .mapToObj(place -> fields.get(place).id())
                .collect(Collectors.toSet())));
    return mapped.withoutFields();
  }

  /** Null if the table is not broken, or the log may leave out its changes. */
  public @Nullable Followed followed(Table table) {
    return publication.lacks(table) ? null : followed.get(table.group().id());
  }

  private void checkFields(
      TableMapping mapping, Relation table, Map<String, Attribute> attributes) {
    String name = table.name();
    require(
        table.readable(),
        role + " may not read " + name,
        "GRANT SELECT ON " + name + " TO " + role + ";");
    require(
        !table.filtered(),
        "row security hides rows of " + name + " from " + role,
        "ALTER ROLE " + role + " BYPASSRLS;");
    mapping.columns().forEach(column -> requireColumn(table, column, attributes));
  }

  private void requireColumn(Relation table, String name, Map<String, Attribute> attributes) {
    if (!attributes.containsKey(name)) {
      problems.add(
          new Source.Problem(
              table.name() + ": " + Names.unknown("column", name, attributes.keySet()),
              "add the column, or name the right one under id or columns"));
    }
  }

  private void identify(Table mapped, String publishing) {
    TableMapping mapping = mapped.mapping();
    identities.add(List.of(mapped.oid(), mapping.group().id(), publishing));
    if (mapping.life() != null) {
      identities.add(List.of("life", mapping.life().id()));
    }
    for (FieldSpec field : mapping.group().fields()) {
      identities.add(List.of(field.id(), field.type(), field.dimensions()));
      if (field.localTimes().shiftsTimes()) {
        identities.add(List.of(field.id(), String.valueOf(field.localTimes().zone())));
      }
    }
    if (!mapped.columns().contains(Column.UNREAD)) {
      checkTypes(mapped);
    }
  }

  private void checkTypes(Table table) {
    for (int place = 1; place < table.endOfFields(); place++) {
      Column column = table.columns().get(place);
      SqlText.Shape shape = column.shape();
      FieldSpec field = table.group().fields().get(place - 1);
      Source.Problem.ofColumn(
              table.name() + "." + column.quoted(), shape.label(), shape::canFill, field)
          .ifPresent(misfits::add);
      if (shape.lacksZone() && table.mapping().isBoundWithoutZone(field)) {
        zoneless.put(
            new FieldRef(table.group().id(), field.id()),
            Source.Problem.ofZone(table.name() + "." + column.quoted(), field));
      }
      if (table.group().many() && shape.array() && field.type() == FieldType.KEYWORD) {
        misfits.add(
            new Source.Problem(
                "%s.%s is an array, but a child has one value for each field"
                    .formatted(table.name(), column.quoted()),
                "give the field " + field.name() + " the type text or json"));
      }
      if (wasSpelledOtherwise(shape, field.type())) {
        identities.add(List.of(field.id(), "typed"));
      }
    }
  }

  /** Whether 0.4.0 stored other text for such a column, so that a snapshot must renew it. */
  private static boolean wasSpelledOtherwise(SqlText.Shape shape, FieldType field) {
    if (shape.array()) {
      return field == FieldType.TEXT || field == FieldType.JSON;
    }
    return field == FieldType.JSON
        && Set.of(ColumnType.INTEGER, ColumnType.FRACTION, ColumnType.BOOLEAN, ColumnType.HSTORE)
            .contains(shape.kind());
  }

  /**
   * @param logged the columns of the table and of each of its partitions
   */
  private ChildKey readChildKey(
      TableMapping mapping, Relation table, Collection<Map<String, Attribute>> logged)
      throws SQLException {
    boolean logNamesItem =
        logged.stream()
            .map(columns -> columns.get(mapping.idColumn()))
            .allMatch(id -> id == null || id.identifies());
    ChildKey key = ChildKey.read(connection, table.oid(), mapping.idColumn(), logNamesItem);
    identities.add(List.of(key.columns(), key.logNamesItem()));
    return key;
  }

  /**
   * The log says nothing when a partition is attached, detached, dropped or truncated.
   *
   * @param parts gains what tells each from the one that it was before any of those
   * @return each one's columns, by its name
   */
  private Map<String, Map<String, Attribute>> readPartitions(Relation table, List<String> parts)
      throws SQLException {
    Map<String, Map<String, Attribute>> columns = new LinkedHashMap<>();
    for (Partition partition :
        Database.query(
            connection,
            PARTITIONS,
            row ->
                new Partition(
                    row.getLong(1), row.getString(2), row.getString(3), row.getBoolean(4)),
            Long.toString(table.oid()))) {
      String name = partition.name();
      require(
          partition.logged(),
          name + " is not a logged table",
          "ALTER TABLE " + name + " SET LOGGED;");
      columns.put(name, Attribute.readAll(connection, partition.oid()));
      parts.add(partition.identity());
      partitions.add(partition.oid());
    }
    return columns;
  }

  private void checkId(
      TableMapping mapping,
      Relation table,
      Map<String, Attribute> attributes,
      @Nullable ChildKey key) {
    requireColumn(table, mapping.idColumn(), attributes);
    Attribute id = attributes.get(mapping.idColumn());
    if (id != null) {
      require(
          key != null || id.unique(),
          table.name()
              + "."
              + id.quoted()
              + " is not unique, or only at commit; if an item has several rows there, say `many: true`",
          (table.partitioned() ? "partition the table by that column alone, then: " : "")
              + "CREATE UNIQUE INDEX ON "
              + table.name()
              + " ("
              + id.quoted()
              + ");");
      require(
          !id.isGenerated(),
          table.name() + "." + id.quoted() + " is generated, so the change log may leave it out",
          "name a plain column under id");
      if (key != null && !key.findsChildren()) {
        misfits.add(
            new Source.Problem(
                "no index finds an item's rows in %s, so each reading of them scans the table, and the audit leaves it out"
                    .formatted(table.name()),
                "CREATE INDEX ON " + table.name() + " (" + id.quoted() + ");"));
      }
    }
  }

  /** The log must name a deleted row, in a way that does not stop the table's own writers. */
  private void checkIdentity(
      String table, Map<String, Attribute> attributes, String idColumn, @Nullable ChildKey key) {
    Attribute id = attributes.get(idColumn);
    if (key != null) {
      require(
          key.identity(idColumn).stream()
              .map(attributes::get)
              .allMatch(one -> one == null || one.identifies()),
          "the change log would not name a row deleted from " + table,
          publication.takesWholeRows(attributes.values())
              ? "give it a primary key that is not deferrable, or: ALTER TABLE "
                  + table
                  + " REPLICA IDENTITY FULL;"
              : "give it a primary key that is not deferrable");
    } else if (id != null) {
      require(
          id.identifies(),
          "the change log would not name the " + id.quoted() + " of a row deleted from " + table,
          publication.takesWholeRows(attributes.values())
              ? "make it a primary key that is not deferrable, or: ALTER TABLE "
                  + table
                  + " REPLICA IDENTITY FULL;"
              : "make it a primary key that is not deferrable, or the key of the table's REPLICA IDENTITY USING INDEX");
    }
    publication.checkIdentity(table, attributes.values());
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
