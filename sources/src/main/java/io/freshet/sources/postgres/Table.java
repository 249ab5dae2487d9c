package io.freshet.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A mapped table as the server has it.
 *
 * @param name quoted for SQL
 * @param columns the id's, then one for each field
 */
record Table(TableMapping mapping, long oid, String name, List<Column> columns) {
  /** Stands for a large value that the log left out because it is unchanged. */
  static final Object UNCHANGED = Fields.Marker.KEEP;

  /**
   * @param identity tells this column from one of the same name that replaced it
   */
  record Column(String name, String quoted, SqlText.Shape shape, String identity) {}

  /**
   * A row's mapped columns: each is its text, null, or {@link #UNCHANGED}.
   *
   * @param place names the row within its epoch
   */
  record Tuple(Table table, Version place, @Nullable Object[] values) implements Event {
    @Nullable String idText() {
      return values[0] instanceof String text ? text : null;
    }

    ItemId id() {
      String text = idText();
      if (text == null) {
        throw new InvalidInputException("the row has no id");
      }
      return ItemId.of(text);
    }

    boolean isPartial() {
      return Arrays.asList(values).contains(UNCHANGED);
    }

    Fields fields() {
      GroupSpec group = table.group();
      @Nullable Object[] fields = new Object[group.fieldSlots()];
      for (int i = 1; i < values.length; i++) {
        FieldSpec field = group.fields().get(i - 1);
        fields[field.id()] =
            values[i] instanceof String text
                ? SqlText.read(text, table.columns().get(i).shape(), field)
                : values[i];
      }
      return FieldsReader.encode(fields);
    }

    /** Hands the row to a sink as a put or an amendment, or as a dead letter. */
    void stage(Sink sink, Version version, Version ifIncomplete) throws InterruptedException {
      int group = table.group().id();
      ItemId id = null;
      Change change;
      try {
        id = id();
        change =
            isPartial()
                ? new Change.Amend(id, group, ifIncomplete, fields())
                : new Change.Put(id, group, version, fields());
      } catch (InvalidInputException e) {
        String reason = table.mapping().table() + ": " + e.getMessage();
        sink.reject(this, new Rejection(id, group, id == null ? null : ifIncomplete, reason));
        return;
      }
      sink.add(change, this);
    }

    @Override
    public String position() {
      return String.format(
          Locale.ROOT,
          "%d-%016X-%d-%s-%s",
          place.part(0),
          place.part(1),
          place.part(2),
          table.group().name(),
          Hashing.farmHashFingerprint64().hashString(String.valueOf(idText()), UTF_8));
    }

    @Override
    public JsonNode content() {
      ObjectNode row = Json.MAPPER.createObjectNode();
      for (int i = 0; i < values.length; i++) {
        if (!UNCHANGED.equals(values[i])) {
          row.put(table.columns().get(i).name(), (String) values[i]);
        }
      }
      return row;
    }

    @Override
    public boolean canBeReadAgain() {
      return true;
    }
  }

  GroupSpec group() {
    return mapping.group();
  }

  /** The next rows in the order of the id column. */
  List<Tuple> readAfter(Connection connection, @Nullable String id, int limit, Version place)
      throws SQLException {
    String key = columns.getFirst().quoted();
    String tail = " order by " + key + " limit " + limit;
    return id == null
        ? select(connection, key + " is not null" + tail, place)
        : select(connection, key + " > ?" + tail, place, id);
  }

  List<Tuple> read(Connection connection, Collection<ItemId> ids, Version place)
      throws SQLException {
    return select(connection, columns.getFirst().quoted() + " = any(?)", place, SqlText.array(ids));
  }

  private List<Tuple> select(
      Connection connection, String condition, Version place, String... parameters)
      throws SQLException {
    String list = columns.stream().map(Column::quoted).collect(Collectors.joining(", "));
    String sql = "select " + list + " from " + name + " where " + condition;
    return Database.query(connection, sql, row -> tuple(row, place), parameters);
  }

  private Tuple tuple(ResultSet row, Version place) throws SQLException {
    @Nullable Object[] values = new Object[columns.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row.getString(i + 1);
    }
    return new Tuple(this, place, values);
  }
}
