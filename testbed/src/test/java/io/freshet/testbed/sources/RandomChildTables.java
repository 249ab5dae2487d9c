package io.freshet.testbed.sources;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Child tables with every kind of key, seeded statements for them, and what their join gives. */
@SuppressWarnings("InlineFormatString")
public final class RandomChildTables {
  public static final List<String> ITEMS = List.of("v0", "v1", "v2", "v3", "v4", "v5");

  /**
   * @param setUp follows the table's creation
   * @param key makes the column {@code k} of a number
   */
  private record Kind(String name, String columns, String setUp, String key) {
    boolean hasKey() {
      return columns.contains("primary key") || setUp.contains("using index");
    }

    boolean canHide() {
      return name.endsWith("blocks");
    }
  }

  private static final String FULL = "; alter table %1$s replica identity full";
  private static final String COMPUTED = ", shown text generated always as (tag) stored";
  private static final List<Kind> KINDS =
      List.of(
          new Kind("serials", "k int primary key", "", "%d - 6"),
          new Kind("uuids", "k uuid primary key", "", "md5('%d')::uuid"),
          new Kind("places", "k numeric, primary key (video_id, k)", "", "trim_scale(%d * 0.25)"),
          new Kind("times", "k timestamptz primary key", "", "to_timestamp(%d * 0.125)"),
          new Kind("words", "k text primary key", FULL, "'part%d'"),
          new Kind(
              "indexed",
              "k int not null",
              "; create unique index by_k on %1$s (k); alter table %1$s replica identity using index by_k",
              "%d"),
          new Kind(
              "parted",
              "k int primary key",
              """
              partition by range (k);
              create table low partition of %1$s for values from (0) to (6);
              create table high partition of %1$s default
              """,
              "%d"),
          new Kind("computed", "k int primary key" + COMPUTED, "", "%d"),
          new Kind("blocks", "k int primary key", "", "%d"),
          new Kind("keyless", "k int", FULL, "%d"),
          new Kind("keyless_computed", "k int" + COMPUTED, FULL, "%d"),
          new Kind("keyless_blocks", "k int", FULL, "%d"));

  public static final List<String> GROUPS = KINDS.stream().map(Kind::name).toList();

  /** Makes the tables. A long note is stored out of line, so the log leaves it out of an update. */
  public static final String TABLES =
      KINDS.stream()
          .map(kind ->
              ("create table %1$s (video_id text, tag text, note text, %2$s) "
                      + kind.setUp()
                      + "; alter table %1$s alter note set storage external;")
                  .formatted(kind.name(), kind.columns()))
          .collect(joining());

  /** Gives a line for each list that has children: its item, its group and its fields as JSON. */
  public static final String JOIN =
      KINDS.stream()
          .map(kind ->
              """
              select video_id || ' %1$s {"tag":' || array_to_json(array_agg(tag order by %2$s))
                || case when count(note) = 0 then ''
                  else ',"note":' || array_to_json(array_agg(note order by %2$s)) end || '}'
              from %1$s where video_id is not null group by video_id
              """
                  .formatted(kind.name(), kind.hasKey() ? "k" : "tag, note nulls first"))
          .collect(joining(" union all "));

  private static final String LONG_NOTE = " long".repeat(500);

  private final Random random;
  private int tags;

  public RandomChildTables(long seed) {
    random = new Random(seed);
  }

  /** With a table {@code videos} as the owner, and no audit, which would mend a lost change. */
  public static String yaml(String url) {
    String group = "  %s: {fields: {tag: keyword, note: text}%s}\n";
    String table =
        "      - {table: %1$s, group: %1$s, id: video_id, many: true, columns: {tag: %2$s}}\n";
    StringBuilder groups = new StringBuilder();
    StringBuilder tables = new StringBuilder();
    for (Kind kind : KINDS) {
      groups.append(
          group.formatted(kind.name(), kind.canHide() ? ", hide_when: {tag: [blocked]}" : ""));
      tables.append(
          table.formatted(kind.name(), kind.columns().contains(COMPUTED) ? "shown" : "tag"));
    }
    return """
    owner: catalog
    groups:
      catalog: {fields: {name: text}}
    %ssources:
      db:
        type: postgres
        url: "%s"
        audit_per_second: 0
        tables:
          - {table: videos, group: catalog}
    %s
    """
        .formatted(groups, url, tables);
  }

  /** Lines of the {@link #JOIN}, short enough for a failure's message. */
  public static List<String> abridged(List<String> lines) {
    return lines.stream().map(line -> line.replace(LONG_NOTE, "...")).sorted().toList();
  }

  /** Runs one transaction, or now and then a burst. */
  public void transact(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String each : random.nextInt(20) == 0 ? burst() : List.of(transaction())) {
        statement.execute(each);
      }
    }
  }

  /**
   * One to three statements, now and then in a savepoint, whose rows do not name the transaction.
   */
  private String transaction() {
    String statements =
        IntStream.rangeClosed(0, random.nextInt(3))
            .mapToObj(_ -> statement())
            .collect(joining(";"));
    return random.nextInt(5) == 0 ? "begin; savepoint s;" + statements + "; commit" : statements;
  }

  /** Transactions that all change the children that one item has in one table. */
  private List<String> burst() {
    String update = "update %s set tag = '%s' where video_id = '%s'";
    String table = anyKind().name();
    String item = anyItem();
    return IntStream.range(0, 8).mapToObj(_ -> update.formatted(table, newTag(), item)).toList();
  }

  /** Rewrites a table, which starts a new epoch. */
  public String rewrite() {
    return "alter table %s alter note type varchar(%d) using note || '', alter note set storage external"
        .formatted(anyKind().name(), 5000 + ++tags);
  }

  private String statement() {
    Kind kind = anyKind();
    String statement =
        switch (random.nextInt(102) / 10) {
          case 0, 1, 2 ->
              "insert into {table} (k, video_id, tag, note) values ({key}, {item}, {tag}, {note}) on conflict do nothing";
          case 3, 4, 5 ->
              "update {table} set video_id = {item} where k = {key} and ctid = (select min(ctid) from {table} where k = {key} having bool_or(video_id = {item}) is not true)";
          case 6 -> "update {table} set tag = {tag} where k = {key}";
          case 7 -> "update {table} set note = {note} where k = {key}";
          case 8 ->
              "update {table} set k = {other} where k = {key} and not exists (select from {table} where k = {other})";
          case 9 -> "delete from {table} where k = {key}";
          default -> "truncate {table}";
        };
    boolean isLoose = !kind.columns().contains("(video_id") && random.nextInt(15) == 0;
    String tag = kind.canHide() && random.nextInt(3) == 0 ? "blocked" : newTag();
    return statement
        .replace("{table}", kind.name())
        .replace("{key}", kind.key().formatted(random.nextInt(12)))
        .replace("{other}", kind.key().formatted(random.nextInt(12)))
        .replace("{item}", isLoose ? "null" : "'" + anyItem() + "'")
        .replace("{tag}", "'" + tag + "'")
        .replace("{note}", random.nextInt(3) == 0 ? "'" + newTag() + LONG_NOTE + "'" : "null");
  }

  private String newTag() {
    return "t" + ++tags;
  }

  private Kind anyKind() {
    return KINDS.get(random.nextInt(KINDS.size()));
  }

  private String anyItem() {
    return ITEMS.get(random.nextInt(ITEMS.size()));
  }
}
