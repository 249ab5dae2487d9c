package io.freshet.sources.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks items up with the user's query. Its one parameter is an array of ids, and its columns are
 * {@code id}, {@code version}, one for each field, and perhaps {@code deleted}.
 */
final class SqlLookup implements Endpoint.Transport<ItemId, Found> {
  /** What to ask each copy of the database. */
  record Query(String sql, GroupSpec group, Duration timeout) {}

  private final Database database;
  private final Query query;
  private final Secrets secrets;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  SqlLookup(Database database, Query query, Secrets secrets) {
    this.database = database;
    this.query = query;
    this.secrets = secrets;
  }

  @Override
  public List<Supplier<Found>> call(List<ItemId> ids)
      throws SQLException, Endpoint.RefusedException {
    Connection pooled = idle.poll();
    Connection connection = pooled != null ? pooled : database.connect(secrets, query.timeout());
    try {
      Map<String, Supplier<Found>> byId = HashMap.newHashMap(ids.size());
      Database.query(connection, query.sql(), this::read, SqlText.array(ids))
          .forEach(row -> byId.put(row.getKey(), row.getValue()));
      return ids.stream().map(id -> byId.getOrDefault(id.toString(), () -> Found.NOTHING)).toList();
    } catch (SQLException e) {
      if (Database.isBadValue(e)) {
        throw new Endpoint.RefusedException(Activity.describe(e));
      }
      Database.abort(connection);
      throw e;
    } finally {
      if (!connection.isClosed()) {
        idle.add(connection);
      }
      if (closed) {
        close();
      }
    }
  }

  private Map.Entry<String, Supplier<Found>> read(ResultSet row) throws SQLException {
    String id = String.valueOf(row.getString("id"));
    try {
      Found found = new Found(version(row), isDeleted(row) ? null : fields(row));
      return Map.entry(id, () -> found);
    } catch (InvalidInputException e) {
      return Map.entry(
          id,
          () -> {
            throw e;
          });
    }
  }

  private static @Nullable Version version(ResultSet row) throws SQLException {
    String text = row.getString("version");
    return text == null
        ? null
        : VersionJson.read(Json.readTree(text.replace('{', '[').replace('}', ']').getBytes(UTF_8)));
  }

  private boolean isDeleted(ResultSet row) throws SQLException {
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      if (row.getMetaData().getColumnLabel(column).equals("deleted")) {
        return query.group().field("deleted") == null && row.getBoolean(column);
      }
    }
    return false;
  }

  private Fields fields(ResultSet row) throws SQLException {
    @Nullable Object[] values = new Object[query.group().fieldSlots()];
    for (FieldSpec field : query.group().fields()) {
      int column = row.findColumn(field.name());
      String text = row.getString(column);
      if (text != null) {
        SqlText.Shape shape = SqlText.Shape.of(row.getMetaData(), column);
        values[field.id()] = SqlText.read(text, shape, field);
      }
    }
    return FieldsReader.encode(values);
  }

  @Override
  public void close() {
    closed = true;
    for (Connection connection = idle.poll(); connection != null; connection = idle.poll()) {
      Database.abort(connection);
    }
  }
}
