package io.freshet.sources.postgres.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.Json;
import io.freshet.sources.postgres.catalog.Column;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.TableReader.Line;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a child table: page by page in the order of its key, or all the rows of some items. */
public record ChildReader(TableReader reader) {
  /** No group has room for more children, or for the values of more text. */
  private static final int MOST_ROWS = 200_000;

  private static final long MOST_BYTES = 4L * FieldsReader.MAX_GROUP_BYTES;

  /**
   * @param asked the items; one that has no row here has none in the table
   * @param isTooMany whether the one item that was asked for has more rows than can be read
   */
  public record Families(List<ItemId> asked, ListMultimap<ItemId, Line> lines, boolean isTooMany) {
    public ListMultimap<ItemId, Table.Tuple> rows() {
      return Multimaps.transformValues(lines, Line::row);
    }

    public List<Table.Tuple> of(ItemId item) {
      if (isTooMany) {
        throw new InvalidInputException("it has more children than a group has room for");
      }
      return rows().get(item);
    }
  }

  private Table table() {
    return reader.table();
  }

  /**
   * A table without a key gives only ids, each as often as it has rows.
   *
   * @param cursor an earlier page's; null for the first
   */
  public TableReader.Page after(@Nullable String cursor, int limit) throws SQLException {
    if (requireNonNull(table().childKey()).isMissing()) {
      return reader.only().after(cursor, limit);
    }
    List<Integer> key =
        IntStream.range(table().endOfFields(), table().columns().size()).boxed().toList();
    List<String> parameters = new ArrayList<>();
    String condition =
        cursor == null
            ? "true"
            : above(List.of(Json.MAPPER.readValue(cursor, String[].class)), parameters);
    List<Line> lines =
        reader.select(
            key, TableReader.RESULT_BYTES, condition, limit, parameters.toArray(String[]::new));
    return new TableReader.Page(
        lines.stream().map(Line::row).toList(),
        lines.isEmpty() ? null : Json.MAPPER.writeValueAsString(lines.getLast().row().keyTexts()),
        lines.size() == limit || TableReader.isCut(lines));
  }

  /** A comparison of rows follows the index, but can name no operator off the search path. */
  private String above(List<String> last, List<String> parameters) {
    List<Column> key = table().columns().subList(table().endOfFields(), table().columns().size());
    if (key.stream().allMatch(column -> column.operatorSchema() == null)) {
      parameters.addAll(last);
      return "(%s) > (%s)"
          .formatted(
              String.join(", ", key.stream().map(Column::quoted).toList()),
              String.join(", ", Collections.nCopies(key.size(), "?")));
    }
    StringBuilder condition = new StringBuilder();
    for (int i = 0; i < key.size(); i++) {
      Column column = key.get(i);
      condition.append(
          "%1$s %2$s ? and (%1$s %3$s ? or "
              .formatted(column.quoted(), column.operator(">="), column.operator(">")));
      parameters.addAll(Collections.nCopies(2, last.get(i)));
    }
    return condition + "false" + ")".repeat(key.size());
  }

  /** The items that some rows belong to, each once. */
  public static List<ItemId> itemsOf(List<Table.Tuple> rows) {
    return rows.stream().map(Table.Tuple::item).filter(Objects::nonNull).distinct().toList();
  }

  /** The rows of the first items: of one at least, and of all if they are small. */
  public Families of(List<ItemId> items) throws SQLException {
    for (List<ItemId> asked = items; ; asked = asked.subList(0, asked.size() / 2)) {
      List<Line> lines;
      try {
        lines =
            reader.select(List.of(0), MOST_BYTES, reader.among(), MOST_ROWS, SqlText.array(asked));
      } catch (SQLException e) {
        if (!Database.isBadValue(e) || (asked.size() == 1 && canHold(asked))) {
          throw e;
        }
        if (asked.size() > 1) {
          continue;
        }
        lines = List.of();
      }
      boolean isTooMany = lines.size() == MOST_ROWS || TableReader.isCut(lines);
      if (!isTooMany || asked.size() == 1) {
        ListMultimap<ItemId, Line> rows = ArrayListMultimap.create();
        for (Line line : lines) {
          ItemId item = line.row().item();
          if (item != null) {
            rows.put(item, line);
          }
        }
        return new Families(asked, rows, isTooMany);
      }
    }
  }

  /** No row has an id that its column cannot hold. */
  private boolean canHold(List<ItemId> ids) throws SQLException {
    return reader.only().selectUnlessRefused(reader.among(), 1, SqlText.array(ids)) != null;
  }
}
