package io.freshet.sources.postgres.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.freshet.model.CaseFolding;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Column;
import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.support.Activity;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's rows, in queries whose results the server bounds in bytes.
 *
 * @param place the one that the rows are given
 */
public record TableReader(Connection connection, Table table, Version place) {
  /** A result ends with the row that passes this. */
  public static final long RESULT_BYTES = 2 << 20;

  /** An id with more has too many spellings to list, and is sought in the whole table. */
  private static final int MOST_DOUBTFUL_LETTERS = 10;

  /** Begins a cursor that holds an id's bytes in hex. No text in PostgreSQL has this character. */
  private static final String RAW_ID = "\0";

  /**
   * Rows in the order of the id column.
   *
   * @param cursor where the next page starts; null if this one is empty
   * @param mayHaveMore false if the table has no further row
   */
  public record Page(List<Table.Tuple> rows, @Nullable String cursor, boolean mayHaveMore) {}

  /**
   * The rows of some ids.
   *
   * @param asked the ids; one that has no row here has none in the table
   * @param writers by id, the transaction, or the part of one, that wrote each row
   */
  public record Found(
      List<ItemId> asked, Map<ItemId, Table.Tuple> rows, Map<String, Long> writers) {}

  /**
   * @param matched how many rows the query would have given with no bound
   */
  public record Line(Table.Tuple row, long writer, int matched) {}

  /**
   * @param cursor an earlier page's; null for the first
   */
  public Page after(@Nullable String cursor, int limit) throws SQLException {
    return between(cursor, null, limit);
  }

  /**
   * The cursor of the row that lies so many rows after a cursor. Null if there is none, or if the
   * server cannot send its id.
   */
  public @Nullable String cursorAhead(@Nullable String cursor, int rows) throws SQLException {
    List<String> values = new ArrayList<>();
    String nth =
        "%1$s %2$s (select %1$s from %3$s where %4$s order by 1 offset %5$s limit 1)"
            .formatted(
                table.columns().getFirst().quoted(),
                table.columns().getFirst().operator("="),
                table.name(),
                compared(">", cursor, values),
                rows - 1);
    List<Line> lines = only().selectUnlessRefused(nth, 1, values.toArray(String[]::new));
    return lines == null || lines.isEmpty() ? null : cursorOf(lines.getFirst().row());
  }

  /** As the server spelled it: a folded id may have another place in its order. */
  private static String cursorOf(Table.Tuple row) {
    return row.values()[0] instanceof ServerText.Unreadable id
        ? RAW_ID + id.hex()
        : (String) requireNonNull(row.values()[0]);
  }

  /** A condition on the id, which holds for all if there is no cursor. It adds its parameter. */
  private String compared(String symbol, @Nullable String cursor, List<String> parameters) {
    Column key = table.columns().getFirst();
    String comparison = key.quoted() + " " + key.operator(symbol);
    if (cursor == null) {
      return key.quoted() + " is not null";
    }
    if (cursor.startsWith(RAW_ID)) {
      byte[] id = HexFormat.of().parseHex(cursor.substring(RAW_ID.length()));
      return comparison + " E'" + HexFormat.of().withPrefix("\\x").formatHex(id) + "'";
    }
    parameters.add(cursor);
    return comparison + " ?";
  }

  /**
   * @param upTo the cursor of the last row that may come; null for no bound
   */
  public Page between(@Nullable String cursor, @Nullable String upTo, int limit)
      throws SQLException {
    Column key = table.columns().getFirst();
    List<String> values = new ArrayList<>();
    String condition = compared(">", cursor, values) + " and " + compared("<=", upTo, values);
    String[] parameters = values.toArray(String[]::new);
    int asked = limit;
    List<Line> lines = selectUnlessRefused(condition, asked, parameters);
    while (lines == null) {
      // The ids are picked first, or the server may compute a column of a row that is not wanted.
      asked = Math.max(1, asked / 2);
      String first =
          "%1$s in (select %1$s from %2$s where %3$s order by 1 limit %4$s)"
              .formatted(key.quoted(), table.name(), condition, asked);
      lines =
          asked == 1
              ? columnByColumn(first, parameters)
              : selectUnlessRefused(first, asked, parameters);
    }
    if (lines.isEmpty()) {
      return new Page(List.of(), null, false);
    }
    return new Page(
        lines.stream().map(Line::row).toList(),
        cursorOf(lines.getLast().row()),
        lines.size() == asked || isCut(lines));
  }

  /** The rows of the first ids: of one at least, and of all if they are small. */
  public Found first(List<ItemId> ids) throws SQLException {
    Found found = firstAsSpelled(ids);
    if (table.columns().getFirst().folding() != CaseFolding.UNICODE) {
      return found;
    }
    for (ItemId id : found.asked()) {
      if (!found.rows().containsKey(id)) {
        Table.Tuple row = otherwiseSpelled(id);
        if (row != null) {
          found.rows().put(id, row);
        }
      }
    }
    return found;
  }

  /**
   * The server's own folding depends on its locale. Under ICU it does not hold {@code İ} equal to
   * {@code i}, nor a word's last {@code Σ} to {@code σ}, and in Turkish not {@code I} to {@code i}.
   * So a folded id that finds no row is tried with those capitals too.
   */
  private Table.@Nullable Tuple otherwiseSpelled(ItemId id) throws SQLException {
    String folded = id.toString();
    int doubtful = CharMatcher.anyOf("iσ").countIn(folded);
    if (doubtful == 0) {
      return null;
    }
    Column key = table.columns().getFirst();
    try {
      List<Line> lines;
      if (doubtful > MOST_DOUBTFUL_LETTERS) {
        lines =
            select(
                "lower(translate("
                    + key.quoted()
                    + "::text collate \"default\", 'İIΣ', 'iiσ')) = ?",
                1,
                folded);
      } else {
        Set<String> spellings = Sets.union(spellings(folded, 'İ'), spellings(folded, 'I'));
        lines = select(among(), spellings.size(), SqlText.array(spellings));
      }
      return Table.byId(lines.stream().map(Line::row).toList()).get(id);
    } catch (SQLException e) {
      if (Database.isBadValue(e)) {
        // The database's encoding lacks those letters.
        return null;
      }
      throw e;
    }
  }

  private static Set<String> spellings(String folded, char capitalI) {
    Set<String> all = new HashSet<>(Set.of(folded));
    for (int i = 0; i < folded.length(); i++) {
      char letter = folded.charAt(i);
      if (letter == 'i' || letter == 'σ') {
        for (String one : List.copyOf(all)) {
          all.add(one.substring(0, i) + (letter == 'i' ? capitalI : 'Σ') + one.substring(i + 1));
        }
      }
    }
    return all;
  }

  String among() {
    Column key = table.columns().getFirst();
    return key.quoted() + " " + key.operator("=") + " any(?)";
  }

  /** As {@link #first}, in fewer queries, but a missing row proves nothing. */
  public Found firstAsSpelled(List<ItemId> ids) throws SQLException {
    List<ItemId> asked = ids;
    while (true) {
      List<Line> lines = selectUnlessRefused(among(), asked.size(), SqlText.array(asked));
      if (lines == null && asked.size() > 1) {
        asked = asked.subList(0, asked.size() / 2);
        continue;
      }
      if (lines == null) {
        // No row has an id that its column cannot hold.
        boolean fits = only().selectUnlessRefused(among(), 1, SqlText.array(asked)) != null;
        lines = fits ? columnByColumn(among(), SqlText.array(asked)) : List.of();
      }
      if (!isCut(lines)) {
        Map<String, Long> writers = new HashMap<>();
        lines.forEach(line -> writers.put(String.valueOf(line.row().idText()), line.writer()));
        return new Found(asked, Table.byId(lines.stream().map(Line::row).toList()), writers);
      }
      asked = asked.subList(0, Math.min(lines.size(), asked.size() / 2));
    }
  }

  /** Null if the server refuses a value: an id, or one of a row that it cannot compute or send. */
  @Nullable List<Line> selectUnlessRefused(String condition, int limit, String... parameters)
      throws SQLException {
    try {
      return select(condition, limit, parameters);
    } catch (SQLException e) {
      if (Database.isBadValue(e)) {
        return null;
      }
      throw e;
    }
  }

  /** The one row, if any, with the first value that the server refuses as unreadable. */
  private List<Line> columnByColumn(String condition, String... parameters) throws SQLException {
    List<Line> ids = only().select(condition, 1, parameters);
    for (int i = 1; i < table.columns().size() && !ids.isEmpty(); i++) {
      Object id = requireNonNull(ids.getFirst().row().values()[0]);
      try {
        var _ = only(table.columns().get(i)).select(condition, 1, parameters);
      } catch (SQLException e) {
        if (!Database.isBadValue(e)) {
          throw e;
        }
        if (!only().select(condition, 1, parameters).stream()
            .allMatch(line -> id.equals(line.row().values()[0]))) {
          // Another row has come first meanwhile, and may be the one at fault.
          throw e;
        }
        @Nullable Object[] values = new Object[table.columns().size()];
        values[0] = id;
        values[i] = new ServerText.Unreadable(Activity.describe(e), "");
        return List.of(new Line(new Table.Tuple(table, place, values, false), 0, 1));
      }
    }
    return select(condition, 1, parameters);
  }

  /** A reader of the id and these columns. */
  TableReader only(Column... others) {
    List<Column> columns = Lists.asList(table.columns().getFirst(), others);
    return new TableReader(connection, table.withColumns(columns), place);
  }

  static boolean isCut(List<Line> lines) {
    return !lines.isEmpty() && lines.size() < lines.getFirst().matched();
  }

  private List<Line> select(String condition, int limit, String... parameters) throws SQLException {
    return select(List.of(0), RESULT_BYTES, condition, limit, parameters);
  }

  /**
   * @param order the places of the columns to sort by
   * @param bytes the result ends with the row that passes this
   */
  List<Line> select(
      List<Integer> order, long bytes, String condition, int limit, String... parameters)
      throws SQLException {
    StringJoiner inner = new StringJoiner(", ");
    StringJoiner sizes = new StringJoiner(" + ");
    StringJoiner outer = new StringJoiner(", ");
    for (int i = 0; i < table.columns().size(); i++) {
      Column column = table.columns().get(i);
      inner.add(column.quoted() + " as c" + i).add(sizeOf(column) + " as s" + i);
      sizes.add("s" + i);
      String fits = "s" + i + " <= " + ServerText.MAX_VALUE_BYTES;
      outer
          .add(fits)
          .add("case when " + fits + " then " + table.text().select("c" + i) + " end as v" + i);
    }
    String byName = order.stream().map(i -> "c" + i).collect(Collectors.joining(", "));
    String byPlace =
        order.stream().map(i -> Integer.toString(2 + 2 * i)).collect(Collectors.joining(", "));
    String sql =
        """
        select writer, matched, %s from (
          select *, count(*) over () as matched,
            sum(%s) over (order by %s rows between unbounded preceding and 1 preceding) as before
          from (select xmin::text as writer, %s from %s where %s order by %s limit %s) picked) summed
        where coalesce(before, 0) < %s order by %s
        """
            .formatted(
                outer,
                sizes,
                byName,
                inner,
                table.name(),
                condition,
                byPlace,
                limit,
                bytes,
                byName);
    return Database.query(connection, sql, this::line, parameters);
  }

  /** The SQL for the length of a value's text. It spares the server from printing a huge one. */
  private static String sizeOf(Column column) {
    String form =
        switch (column.shape().array() ? "array" : column.shape().type()) {
          case "text", "varchar", "bpchar" -> "coalesce(octet_length(%1$s), 0)::bigint";
          case "bytea" -> "coalesce(octet_length(%1$s), 0)::bigint * 2";
          default ->
              "case when pg_column_size(%1$s) > 8 * %2$s then pg_column_size(%1$s)"
                  + " else octet_length(concat(%1$s)) end::bigint";
        };
    return String.format(Locale.ROOT, form, column.quoted(), ServerText.MAX_VALUE_BYTES);
  }

  private Line line(ResultSet row) throws SQLException {
    @Nullable Object[] values = new Object[table.columns().size()];
    for (int i = 0; i < values.length; i++) {
      int fits = 3 + 2 * i;
      if (!row.getBoolean(fits)) {
        values[i] = ServerText.Unreadable.TOO_LONG;
      } else if (table.text().raw()) {
        byte[] bytes = row.getBytes(fits + 1);
        values[i] = bytes == null ? null : table.text().read(bytes);
      } else {
        values[i] = row.getString(fits + 1);
      }
    }
    return new Line(new Table.Tuple(table, place, values, false), row.getLong(1), row.getInt(2));
  }
}
