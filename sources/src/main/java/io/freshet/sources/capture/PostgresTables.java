package io.freshet.sources.capture;

import static io.freshet.sources.sql.Dialect.POSTGRESQL;

import io.freshet.sources.capture.TableShape.Encoding;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.TableName;
import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables and publications of PostgreSQL that are known to give right answers. */
record PostgresTables(Connection connection, UsedColumns columns) {
  /** Also enums, and the domains and arrays of all these. */
  private static final Set<String> TYPES =
      Set.of(
          """
          bool int2 int4 int8 oid float4 float8 numeric money bit text varchar bpchar citext xml
          uuid inet cidr macaddr int4range int8range numrange daterange ltree bytea
          date time timestamp timestamptz interval json jsonb hstore vector halfvec\
          """
              .split("\\s+"));

  private static final String COLUMNS =
      """
      with recursive typed(name, type, generated) as (
          select attname, atttypid, attgenerated <> '' from pg_attribute
          where attrelid = ?::regclass and attnum > 0 and not attisdropped
        union all
          select name, case when typtype = 'd' then typbasetype else typelem end, generated
          from typed join pg_type on pg_type.oid = type where typtype = 'd' or typcategory = 'A')
      select name, typname, typtype = 'e', generated from typed join pg_type on pg_type.oid = type
      where typtype <> 'd' and typcategory <> 'A' order by 1
      """;

  private static final String KEY_COLUMNS =
      """
      array(select attname::text from pg_attribute
            where attrelid = indrelid and attnum = any((indkey::int2[])[0:indnkeyatts - 1]))
      """;

  private static final String UNIQUE_KEYS =
      "select "
          + KEY_COLUMNS
          + """
          from pg_index
          where indrelid = ?::regclass and indisunique and indisvalid and indpred is null
            and indexprs is null
          """;

  /** The table itself or, if it has any, the partitions that hold its rows. */
  @SuppressWarnings("InlineFormatString")
  private static final String PARTS =
      """
      with wanted(oid) as (select ?::regclass)
      select nspname, relname, relkind, relpersistence, relreplident,
        (select %1$s from pg_index where indrelid = c.oid and indisprimary and indimmediate),
        (select %1$s from pg_index where indrelid = c.oid and indisreplident),
        relkind = 'r' and exists (select from pg_inherits where inhparent = c.oid),
        relispartition or relkind = 'p'
      from pg_class c join pg_namespace n on n.oid = relnamespace
      where c.oid in (select relid from wanted, pg_partition_tree(wanted.oid) where isleaf)
        or (c.oid in (select oid from wanted)
            and not exists (select from pg_partition_tree(c.oid) where isleaf))
      order by 1, 2
      """
          .formatted(KEY_COLUMNS);

  /** The names under which a publication sends a table's changes. Old releases lack two columns. */
  private static final String PUBLISHED =
      """
      select schemaname, tablename, to_jsonb(t) ->> 'rowfilter',
        case when jsonb_typeof(to_jsonb(t) -> 'attnames') = 'array'
          then array(select jsonb_array_elements_text(to_jsonb(t) -> 'attnames')) end,
        array(select format('%s.%s', nspname, relname)
              from pg_class c join pg_namespace n on n.oid = relnamespace
              where c.oid in (select relid from pg_partition_tree(own.oid) union select own.oid))
      from pg_publication_tables t join pg_namespace s on s.nspname = schemaname
        join pg_class own on own.relnamespace = s.oid and own.relname = tablename
      where pubname = ? and own.oid in (
        with wanted(oid) as (select ?::regclass)
        select oid from wanted union select relid from wanted, pg_partition_tree(wanted.oid)
        union select relid from wanted, pg_partition_ancestors(wanted.oid))
      """;

  /** A table that holds rows, with the letters by which {@code pg_class} describes it. */
  private record Part(
      TableName name,
      String kind,
      String persistence,
      String identity,
      @Nullable Set<String> primaryKey,
      @Nullable Set<String> identityKey,
      boolean isInherited,
      boolean isOfPartitions) {}

  /**
   * @param sent null if the server always sends every column
   * @param parts the tables whose changes come under this name
   */
  private record Published(
      TableName name, @Nullable String filter, @Nullable Set<String> sent, Set<String> parts) {}

  private record Typed(TableShape.Column column, boolean isGenerated) {}

  /** The login must be to the connector's own database, or all else would be judged in vain. */
  List<Objection> of(TableName table, String topic, List<ConnectorSettings> writers)
      throws SQLException {
    String quoted = table.quoted(POSTGRESQL);
    List<Typed> used =
        Database.query(
                connection,
                COLUMNS,
                row ->
                    new Typed(
                        column(row.getString(1), row.getString(2), row.getBoolean(3)),
                        row.getBoolean(4)),
                quoted)
            .stream()
            .filter(each -> columns.all().contains(each.column().name()))
            .toList();
    List<Part> parts =
        Database.query(
            connection,
            PARTS,
            row ->
                new Part(
                    new TableName(row.getString(1), row.getString(2)),
                    row.getString(3),
                    row.getString(4),
                    row.getString(5),
                    namesOrNull(row.getArray(6)),
                    namesOrNull(row.getArray(7)),
                    row.getBoolean(8),
                    row.getBoolean(9)),
            quoted);
    TableShape shape =
        new TableShape(
            table,
            used.stream().map(Typed::column).toList(),
            Database.query(connection, UNIQUE_KEYS, row -> names(row.getArray(1)), quoted),
            parts.stream().anyMatch(Part::isOfPartitions));
    List<Objection> objections = new ArrayList<>(shape.objections(columns, writers));
    for (Typed each : used) {
      if (each.isGenerated()) {
        String name = each.column().name();
        objections.add(
            Objection.unlisted(
                "%s.%s is a generated column, which PostgreSQL leaves out of its changes"
                    .formatted(table, name),
                "let the source read the columns that it is made of, or make it a plain one that a trigger fills"));
      }
    }
    parts.forEach(part -> objections.addAll(ofPart(part, writers)));
    List<String> plain =
        used.stream().filter(it -> !it.isGenerated()).map(it -> it.column().name()).toList();
    for (ConnectorSettings writer : writers) {
      if (writer.streams() && writer.get("plugin.name", "").equalsIgnoreCase("pgoutput")) {
        boolean isInDoubt = !new TableSettings(writer).areRoutesKnown();
        ofPublication(table, topic, parts, plain, writer)
            .forEach(objection -> objections.add(objection.inDoubtIf(isInDoubt)));
      }
    }
    return objections;
  }

  private static TableShape.Column column(String name, String type, boolean isEnum) {
    Encoding encoding =
        switch (type) {
          case "numeric", "money" -> Encoding.DECIMAL;
          case "date", "time", "timestamp" -> Encoding.TIME;
          default -> Encoding.PLAIN;
        };
    return new TableShape.Column(name, type, isEnum || TYPES.contains(type), encoding);
  }

  private static List<Objection> ofPart(Part part, List<ConnectorSettings> writers) {
    String quoted = part.name().quoted(POSTGRESQL);
    String toFull = "run: alter table " + quoted + " replica identity full";
    if (part.kind().equals("f")) {
      return List.of(
          Objection.loss(
              part.name() + " is a foreign table, so its changes are in another server's log",
              "make it a local partition"));
    }
    if (!part.persistence().equals("p")) {
      return List.of(
          Objection.loss(
              part.name() + " is unlogged, so none of its changes is sent",
              "run: alter table " + quoted + " set logged"));
    }
    if (part.isInherited()) {
      return List.of(
          Objection.unlisted(
              "other tables inherit from %s, so its snapshot has rows whose changes go elsewhere"
                  .formatted(part.name()),
              "make them partitions, or let the source read only tables that have no heirs"));
    }
    Set<String> key = part.primaryKey();
    if (part.identity().equals("f")) {
      return List.of();
    }
    if (key == null || part.identity().equals("n")) {
      return List.of(
          Objection.unlisted(part.name() + " logs no primary key of its old rows", toFull));
    }
    if (part.identity().equals("i")
        && (part.identityKey() == null || !part.identityKey().containsAll(key))) {
      return List.of(
          Objection.loss(
              "the replica identity of %s lacks its primary key, so a delete names a made-up row"
                  .formatted(part.name()),
              toFull));
    }
    // A transaction's marker leaves the same hole in a topic as an event that is missing.
    return writers.stream()
            .anyMatch(it -> it.get("exactly.once.support", "").equalsIgnoreCase("required"))
        ? List.of(
            Objection.unlisted(
                "Debezium writes in transactions, so an old large value of %s could be kept"
                    .formatted(part.name()),
                toFull))
        : List.of();
  }

  private List<Objection> ofPublication(
      TableName table, String topic, List<Part> parts, List<String> used, ConnectorSettings writer)
      throws SQLException {
    String name = writer.get("publication.name", "dbz_publication");
    String subject = "the publication " + name;
    String alter = "run: alter publication " + POSTGRESQL.quote(name);
    List<Boolean> sendsAll =
        Database.query(
            connection,
            "select pubinsert and pubupdate and pubdelete and pubtruncate from pg_publication where pubname = ?",
            row -> row.getBoolean(1),
            name);
    if (sendsAll.isEmpty()) {
      return List.of(
          Objection.unseen(
              "the database lacks " + subject + " of " + writer.subject(),
              "start the connector, or let the url under database name the server that it reads"));
    }
    List<Objection> objections = new ArrayList<>();
    if (!sendsAll.getFirst()) {
      objections.add(
          Objection.loss(
              subject + " leaves out some kinds of change",
              alter + " set (publish = 'insert, update, delete, truncate')"));
    }
    List<Published> published =
        Database.query(
            connection,
            PUBLISHED,
            row ->
                new Published(
                    new TableName(row.getString(1), row.getString(2)),
                    row.getString(3),
                    namesOrNull(row.getArray(4)),
                    names(row.getArray(5))),
            name,
            table.quoted(POSTGRESQL));
    for (Part part : parts) {
      if (!part.kind().equals("r") || !part.persistence().equals("p")) {
        continue;
      }
      Published as =
          published.stream()
              .filter(each -> each.parts().contains(part.name().toString()))
              .findFirst()
              .orElse(null);
      if (as == null) {
        objections.add(
            Objection.loss(
                subject + " lacks " + table + ", so none of its changes is sent",
                alter + " add table " + table.quoted(POSTGRESQL)));
      } else if (!as.name().equals(table) && !writer.sends(as.name(), topic)) {
        objections.add(
            as.name().equals(part.name())
                ? Objection.loss(
                    "%s is partitioned, and its changes come under the names of its partitions, which do not reach %s"
                        .formatted(table, topic),
                    "set publish.via.partition.root=true, and %s set (publish_via_partition_root = true)"
                        .formatted(alter))
                : Objection.loss(
                    "the changes of %s come under the name of %s, which does not reach %s"
                        .formatted(table, as.name(), topic),
                    "let the source read the topic of " + as.name()));
      } else if (as.filter() != null || (as.sent() != null && !as.sent().containsAll(used))) {
        objections.add(
            Objection.loss(
                subject + " leaves out rows or columns of " + as.name() + " that the source reads",
                "add the table to it again, without a filter or a list of columns"));
      }
    }
    return objections;
  }

  private static @Nullable Set<String> namesOrNull(@Nullable Array array) throws SQLException {
    return array == null ? null : names(array);
  }

  private static Set<String> names(Array array) throws SQLException {
    return Set.copyOf(List.of((String[]) array.getArray()));
  }
}
