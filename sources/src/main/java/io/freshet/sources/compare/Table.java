package io.freshet.sources.compare;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.stream.Reading;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads one table by short queries, so that no transaction of a comparison stays open. */
final class Table {
  private static final int FIRST_PAGE_ROWS = 100;
  private static final int MOST_PAGE_ROWS = 5000;
  private static final int PAGE_CHARS = 2 << 20;
  private static final int KEYS_AT_ONCE = 500;
  private static final Pattern ALTERS_VALUES = Pattern.compile("column\\.(mask|truncate)\\..*");
  private static final String TABLE_IN_KEY = "__dbz__physicalTableIdentifier";

  /**
   * @param last the key after which the next page begins; null if none follows
   */
  record Page(Unread rows, int size, @Nullable List<String> last) {}

  /** Rows that a query has given. Any thread may turn them into values. */
  interface Unread {
    List<TableRow> read() throws InterruptedException;
  }

  final Feed.Captured captured;

  private final Connection connection;
  private final Dialect dialect;
  private final Feed feed;
  private final Feed.Columns mapped;
  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final Map<String, JsonNode> schemas = new LinkedHashMap<>();

  /** The columns by which rows are ordered, and found again. */
  private final List<Column> order;

  /** The columns of the key of the table's records. */
  private final List<String> recordKey;

  private int pageRows = FIRST_PAGE_ROWS;
  private long charsRead;

  Table(Connection connection, Feed feed, Feed.Captured captured) throws SQLException {
    this.connection = connection;
    this.feed = feed;
    this.captured = captured;
    dialect = Dialect.of(connection);
    mapped = feed.columns();
    boolean isPostgres = dialect == Dialect.POSTGRESQL;
    for (Column column :
        isPostgres
            ? new PostgresColumns(captured.connector()).of(connection, captured.table())
            : new MySqlColumns(captured.connector(), captured.table()).of(connection)) {
      Column sent = isAltered(column) ? column.spelledAs(Spelling.UNKNOWN) : column;
      columns.put(sent.name(), sent);
      schemas.put(sent.name(), sent.spelling().schema());
    }
    List<String> primary =
        (isPostgres
                ? PostgresColumns.keyOf(connection, captured.table())
                : MySqlColumns.keyOf(connection, captured.table()))
            .stream().filter(columns::containsKey).toList();
    recordKey = recordKey(primary);
    List<String> unique =
        !primary.isEmpty() ? primary : !recordKey.isEmpty() ? recordKey : List.of(mapped.id());
    order = unique.stream().map(this::required).toList();
    // Without the column, the id is in the record's key.
    for (String name : has(mapped.id()) || recordKey.isEmpty() ? List.of(mapped.id()) : recordKey) {
      if (required(name).spelling().likeness() == Likeness.UNKNOWN) {
        throw new InvalidInputException(
            "it is not known how Debezium spells the ids in %s.%s; give the column another type, or the source `unchecked: true` in place of `database`"
                .formatted(captured.table(), name));
      }
    }
  }

  /** A mask must not be undone by a repair. */
  private boolean isAltered(Column column) {
    return captured.connector().all().keySet().stream()
        .filter(ALTERS_VALUES.asMatchPredicate())
        .anyMatch(key ->
            ConnectorSettings.anyMatches(
                captured.connector().list(key), captured.table() + "." + column.name()));
  }

  private List<String> recordKey(List<String> primary) {
    List<String> shown = captured.keyColumns().stream().filter(columns::containsKey).toList();
    for (String entry :
        Splitter.on(';').trimResults().split(captured.connector().get("message.key.columns", ""))) {
      List<String> parts = Splitter.on(':').limit(2).trimResults().splitToList(entry);
      if (parts.size() == 2
          && ConnectorSettings.anyMatches(parts.subList(0, 1), captured.table().toString())) {
        List<String> named =
            Splitter.on(',')
                .trimResults()
                .splitToStream(parts.get(1))
                .flatMap(pattern ->
                    columns.keySet().stream()
                        .filter(name -> ConnectorSettings.anyMatches(List.of(pattern), name)))
                .distinct()
                .toList();
        return Set.copyOf(shown).equals(Set.copyOf(named)) ? shown : named;
      }
    }
    return primary.isEmpty() ? shown : primary;
  }

  private Column required(String name) {
    Column column = columns.get(name);
    if (column == null) {
      throw new InvalidInputException(
          "the login sees no column %s in %s; correct the source's paths, or let it read the column"
              .formatted(Names.quote(name), captured.table()));
    }
    return column;
  }

  boolean has(String column) {
    return columns.containsKey(column);
  }

  Likeness likenessOf(int field) {
    String name = mapped.byField().get(field);
    if (name == null) {
      return Likeness.UNKNOWN;
    }
    return has(name) ? required(name).spelling().likeness() : Likeness.EXACT;
  }

  /**
   * The next rows in the order of their keys. Fields other than these are left empty.
   *
   * @param last empty for the first page
   */
  Page after(List<String> last, Set<Integer> fields) throws SQLException {
    List<String> parameters = new ArrayList<>();
    String condition =
        last.isEmpty()
            ? joined(order, column -> quoted(column) + " is not null", " and ")
            : above(last, parameters);
    int limit = pageRows;
    long before = charsRead;
    Page page =
        query(
            condition + " order by " + joined(order, this::quoted, ", ") + " limit " + limit,
            parameters,
            fields);
    long fitting = (long) PAGE_CHARS * page.size() / (charsRead - before + 1);
    pageRows = Math.clamp(Math.min(fitting, 4L * limit), 1, MOST_PAGE_ROWS);
    return page.size() < limit ? new Page(page.rows(), page.size(), null) : page;
  }

  /** MySQL uses no index to compare two rows of values. */
  private String above(List<String> last, List<String> parameters) {
    if (dialect == Dialect.POSTGRESQL) {
      parameters.addAll(last);
      return rowOf(this::quoted) + " > " + rowOf(Column::parameter);
    }
    List<String> ways = new ArrayList<>();
    String equalSoFar = "";
    for (int i = 0; i < order.size(); i++) {
      Column column = order.get(i);
      ways.add("(" + equalSoFar + quoted(column) + " > " + column.parameter() + ")");
      parameters.addAll(last.subList(0, i + 1));
      equalSoFar += quoted(column) + " = " + column.parameter() + " and ";
    }
    return String.join(" or ", ways);
  }

  /** How many keys to give {@link #withKeys}, so that its rows fit into memory. */
  int keysAtOnce() {
    return Math.min(KEYS_AT_ONCE, pageRows);
  }

  /** The rows that have these keys now, with all their fields. */
  List<TableRow> withKeys(List<List<String>> keys) throws SQLException, InterruptedException {
    return query(
            rowOf(this::quoted)
                + " in ("
                + String.join(", ", Collections.nCopies(keys.size(), rowOf(Column::parameter)))
                + ")",
            keys.stream().flatMap(List::stream).toList(),
            mapped.byField().keySet())
        .rows()
        .read();
  }

  private Page query(String condition, List<String> parameters, Set<Integer> fields)
      throws SQLException {
    List<Column> read =
        Stream.of(
                recordKey,
                List.of(mapped.id()),
                mapped.others(),
                Maps.filterKeys(mapped.byField(), fields::contains).values())
            .flatMap(Collection::stream)
            .distinct()
            .filter(this::has)
            .map(this::required)
            .toList();
    String sql =
        "select %s, %s from %s t where %s"
            .formatted(
                joined(order, column -> column.key().formatted(quoted(column)), ", "),
                joined(read, column -> column.value().formatted(quoted(column)), ", "),
                captured.table().quoted(dialect),
                condition);
    List<List<String>> keys = new ArrayList<>();
    List<Feed.Spelled> spelled =
        Database.query(
            connection,
            sql,
            row -> {
              String[] key = new String[order.size()];
              for (int i = 0; i < key.length; i++) {
                key[i] = row.getString(i + 1);
              }
              keys.add(List.of(key));
              return spell(row, read);
            },
            parameters.toArray(String[]::new));
    Unread rows =
        () -> {
          List<Reading> readings = feed.read(captured, dialect, schemas, spelled);
          return IntStream.range(0, keys.size())
              .mapToObj(i -> TableRow.of(this, keys.get(i), readings.get(i)))
              .toList();
        };
    return new Page(rows, keys.size(), keys.isEmpty() ? null : keys.getLast());
  }

  private Feed.Spelled spell(ResultSet result, List<Column> read) throws SQLException {
    ObjectNode row = Spelling.NODES.objectNode();
    mapped.byField().values().forEach(row::putNull);
    int place = order.size();
    for (Column column : read) {
      String text = result.getString(++place);
      charsRead += text == null ? 0 : text.length();
      row.set(
          column.name(), text == null ? row.nullNode() : column.spelling().encode().apply(text));
    }
    ObjectNode key = Spelling.NODES.objectNode();
    recordKey.forEach(name -> key.set(name, row.get(name)));
    if (captured.keyColumns().contains(TABLE_IN_KEY)) {
      key.put(TABLE_IN_KEY, captured.connector().get("topic.prefix", "") + "." + captured.table());
    }
    return new Feed.Spelled(row, key);
  }

  /** With the table's alias, so that it is never taken for a column of the result. */
  private String quoted(Column column) {
    return "t." + dialect.quote(column.name());
  }

  private String rowOf(Function<Column, String> part) {
    return "(" + joined(order, part, ", ") + ")";
  }

  private static String joined(List<Column> some, Function<Column, String> part, String between) {
    return some.stream().map(part).collect(Collectors.joining(between));
  }
}
