package io.freshet.sources.postgres.catalog;

import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.stream.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a source's publication lets into the log, as part of one reading of the {@link Catalog}. */
public final class Publication {
  /**
   * From this release on, a replica identity may hold only generated columns that are published.
   */
  private static final int PUBLISHES_GENERATED_COLUMNS = 18;

  private static final String WITH_GENERATED = "publish_generated_columns = stored";

  /** Its row's {@code xmin} changes with any option, even one that is changed back at once. */
  private static final String OPTIONS =
      """
      select concat_ws(':', p.oid, p.xmin), pubinsert and pubupdate and pubdelete and pubtruncate,
        pubviaroot, to_jsonb(p) ->> 'pubgencols' = 's', pg_has_role(pubowner, 'usage')
      from pg_publication p where pubname = ?
      """;

  /**
   * Gives a row if the table is published, with what tells this spell of it from an earlier one. A
   * table that is not listed by name also leaves while it is unlogged, which gives it a new file,
   * or in another schema. A partition may be published through a table above it, and then counts as
   * itself only if the publication does not report changes under the root.
   */
  @SuppressWarnings("InlineFormatString")
  private static final String MEMBERSHIP =
      """
      with recursive p as (select * from pg_publication where pubname = ?),
        line(relid, above) as (select ?::oid, false
          union all select inhparent, true from line join pg_inherits on inhrelid = relid
            join pg_class c on c.oid = relid and c.relispartition),
        listed as (select relid, above, r.oid is not null as named,
            p.puballtables or %s as wholesale
          from p, line join pg_class c on c.oid = relid
            left join pg_publication_rel r on r.prrelid = relid and r.prpubid = (select oid from p))
      select coalesce(r.oid::text, concat_ws(':', c.relfilenode,
          (select array_agg(d.xmin::text order by d.xmin::text) from pg_depend d
            where d.refclassid = 'pg_namespace'::regclass and d.refobjid = n.oid
              and (d.classid = 'pg_class'::regclass and d.objid = c.oid
                or d.classid = to_regclass('pg_catalog.pg_publication_namespace'))))),
        (own.wholesale or to_jsonb(r) ->> 'prqual' is null)
          and not exists (select from pg_attribute a where a.attrelid = c.oid
            and a.attname = any(?::name[]) and to_jsonb(r) ->> 'prattrs' is not null
            and not (to_jsonb(r) -> 'prattrs' @> to_jsonb(a.attnum)))
      from p, listed own join pg_class c on c.oid = own.relid
        join pg_namespace n on n.oid = c.relnamespace
        left join pg_publication_rel r on r.prrelid = c.oid and r.prpubid = (select oid from p)
      where not own.above and case when p.pubviaroot
        then (own.named or own.wholesale)
          and not exists (select from listed where above and (named or wholesale))
        else c.relkind = 'r' and exists (select from listed where named or wholesale) end
      """;

  private static final int PUBLISHES_SCHEMAS = 15;
  private static final String IN_PUBLISHED_SCHEMA =
      "exists (select from pg_publication_namespace where pnpubid = p.oid and pnnspid = c.relnamespace)";

  private record Options(
      String identity, boolean complete, boolean viaRoot, boolean generated, boolean owned) {}

  private final Connection connection;
  private final String name;
  private final String place;
  private final boolean managed;
  private final boolean guardsGenerated;
  private final @Nullable Options options;
  private final Set<Source.Problem> problems = new LinkedHashSet<>();
  private final Set<String> unpublished = new LinkedHashSet<>();
  private final Set<String> foreign = new HashSet<>();

  /** By a table's name, why some of its changes are left out. */
  private final Map<String, Source.Problem> partial = new LinkedHashMap<>();

  private final boolean mayPublish;
  private boolean lacksGenerated;
  private boolean stopsWriters;

  /**
   * @param managed whether the connector may create the publication, and change it
   */
  Publication(Connection connection, String name, boolean managed) throws SQLException {
    this.connection = connection;
    this.name = name;
    this.managed = managed;
    place = value("select pg_postmaster_start_time() || current_database()") + "/" + name;
    guardsGenerated =
        connection.getMetaData().getDatabaseMajorVersion() >= PUBLISHES_GENERATED_COLUMNS;
    List<Options> found =
        Database.query(
            connection,
            OPTIONS,
            row ->
                new Options(
                    row.getString(1),
                    row.getBoolean(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getBoolean(5)),
            name);
    options = found.isEmpty() ? null : found.getFirst();
    mayPublish =
        managed
            && (options != null
                || value("select has_database_privilege(current_database(), 'create')")
                    .equals("t"));
    if (options != null && !options.complete()) {
      problems.add(
          problem(
              "leaves some kinds of change out",
              setting("publish = 'insert, update, delete, truncate'")));
    }
  }

  /** Checks that the table's changes are published, and gives what identifies this spell of it. */
  String cover(Table table, boolean partitioned, boolean owned) throws SQLException {
    List<String> plainColumns =
        table.columns().stream()
            .filter(column -> !column.attribute().isGenerated())
            .map(Column::name)
            .toList();
    List<Map.Entry<String, Boolean>> found =
        Database.query(
            connection,
            MEMBERSHIP.formatted(
                connection.getMetaData().getDatabaseMajorVersion() >= PUBLISHES_SCHEMAS
                    ? IN_PUBLISHED_SCHEMA
                    : "false"),
            row -> Map.entry(row.getString(1), row.getBoolean(2)),
            name,
            Long.toString(table.oid()),
            SqlText.array(plainColumns));
    if (options != null && !found.isEmpty()) {
      if (!found.getFirst().getValue()) {
        partial.put(
            table.name(),
            problem(
                "leaves out rows or columns of " + table.name(),
                "publish the table without a WHERE clause or a column list"));
      }
      return options.identity() + ":" + found.getFirst().getKey();
    }
    if (partitioned && options != null && !options.viaRoot()) {
      partial.put(
          table.name(),
          problem(
              "reports partitions, not their table " + table.name(),
              setting("publish_via_partition_root = true")));
    } else {
      if (!mayPublish || !owned) {
        foreign.add(table.name());
      }
      unpublished.add(table.name());
    }
    return "";
  }

  /** Whether {@code REPLICA IDENTITY FULL} is harmless to the table, in whatever publication. */
  boolean takesWholeRows(Collection<Attribute> attributes) {
    return !guardsGenerated || attributes.stream().noneMatch(Attribute::isGenerated);
  }

  /**
   * Finds a replica identity under which publishing makes the table's own UPDATE and DELETE fail.
   */
  void checkIdentity(String table, Collection<Attribute> attributes) {
    for (Attribute column : attributes) {
      if (!guardsGenerated || !column.identifies() || !column.isGenerated()) {
        continue;
      }
      String harm =
          "the replica identity of %s holds the generated column %s, so in publication %s it cannot be updated"
              .formatted(table, column.quoted(), name);
      stopsWriters |= column.isVirtual() || (options != null && !options.generated());
      if (column.isVirtual()) {
        problems.add(
            new Source.Problem(harm, "ALTER TABLE " + table + " REPLICA IDENTITY DEFAULT;"));
      } else if (options != null && !options.generated() && managed && options.owned()) {
        lacksGenerated = true;
      } else if (options != null && !options.generated()) {
        problems.add(new Source.Problem(harm, setting(WITH_GENERATED)));
      }
    }
  }

  boolean stopsWriters() {
    return stopsWriters;
  }

  /** Whether it leaves out some kinds of change, of every table. */
  public boolean hasGaps() {
    return options != null && !options.complete();
  }

  boolean lacks(Table table) {
    return unpublished.contains(table.name());
  }

  /** Why changes of a table are left out, unless the connector can mend that. */
  Optional<Source.Problem> problemOf(Table table) {
    return foreign.contains(table.name())
        ? Optional.of(absence(List.of(table.name()), options != null))
        : Optional.ofNullable(partial.get(table.name()));
  }

  /**
   * @param planned the publications and their tables that earlier fixes provide; this adds its own
   */
  List<Source.Problem> problems(Set<String> planned) {
    List<Source.Problem> all = new ArrayList<>(problems);
    all.addAll(partial.values());
    List<String> names =
        foreign.isEmpty()
            ? List.of()
            : unpublished.stream().filter(table -> !planned.contains(place + "/" + table)).toList();
    if (!names.isEmpty()) {
      // One statement for all the tables, since a publication can be created only once.
      all.add(absence(names, options != null || planned.contains(place)));
      planned.add(place);
      names.forEach(table -> planned.add(place + "/" + table));
    }
    return all;
  }

  private Source.Problem absence(List<String> tables, boolean exists) {
    return new Source.Problem(
        String.join(", ", tables)
            + (tables.size() == 1 ? " is" : " are")
            + " not in publication "
            + name,
        "as the owner: " + publishing(tables, exists) + ";");
  }

  /** Lets a table's writers go on, if the connector's own publication is what stops them. */
  public boolean unblockWriters() throws SQLException {
    if (lacksGenerated) {
      execute(setting(WITH_GENERATED));
    }
    return lacksGenerated;
  }

  /** Adds those that the connector's own publication lacks, and says if there were any. */
  public boolean publish(List<Table> tables) throws SQLException {
    List<String> names = tables.stream().filter(this::lacks).map(Table::name).distinct().toList();
    if (!names.isEmpty()) {
      execute(publishing(names, options != null));
    }
    return !names.isEmpty();
  }

  private String publishing(Collection<String> tables, boolean exists) {
    String names = String.join(", ", tables);
    return exists
        ? "ALTER PUBLICATION " + name + " ADD TABLE " + names
        : "CREATE PUBLICATION %s FOR TABLE %s WITH (publish_via_partition_root = true%s)"
            .formatted(name, names, guardsGenerated ? ", " + WITH_GENERATED : "");
  }

  private String setting(String option) {
    return "ALTER PUBLICATION " + name + " SET (" + option + ");";
  }

  private Source.Problem problem(String what, String fix) {
    return new Source.Problem("publication " + name + " " + what, fix);
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private String value(String sql) throws SQLException {
    return Database.column(connection, sql).getFirst();
  }
}
