package io.freshet.testbed.sources;

import io.freshet.cli.CommandException;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** Runs queries on a server from any thread, and waits out the server's restarts. */
public final class SqlClient implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final PostgresServer server;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  public SqlClient(PostgresServer server) {
    this.server = server;
  }

  /** The first column of a query that is safe to repeat. */
  public List<String> query(String sql, String... parameters) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return tryQuery(sql, parameters);
      } catch (SQLException e) {
        // Classes 08, 40 and 57: a lost connection, a deadlock, and a server going down or up.
        if (!String.valueOf(e.getSQLState()).matches("(08|40|57).*")
            || System.nanoTime() - deadline > 0) {
          throw new CommandException("PostgreSQL refused a query: " + e.getMessage());
        }
        Tasks.sleep(Duration.ofMillis(50));
      }
    }
  }

  public List<String> tryQuery(String sql, String... parameters) throws SQLException {
    Connection pooled = idle.poll();
    Connection connection = pooled != null ? pooled : server.connect(PostgresServer.DATABASE);
    try {
      List<String> column = Database.column(connection, sql, parameters);
      idle.add(connection);
      return column;
    } catch (SQLException e) {
      Database.abort(connection);
      throw e;
    }
  }

  /**
   * Stores rows in a table that has {@code id} and {@code version}. The higher version of an id
   * wins, so that rows may come late or twice.
   */
  public void upsert(String table, List<String> fields, List<ObjectNode> rows) {
    if (rows.isEmpty()) {
      return;
    }
    String excluded =
        fields.stream().map(field -> "excluded." + field).collect(Collectors.joining(", "));
    query(
        """
        insert into %1$s as t
          select distinct on (id) * from json_populate_recordset(null::%1$s, ?)
          order by id, version desc
        on conflict (id) do update set (version, %2$s) = (excluded.version, %3$s)
          where t.version < excluded.version
        returning 1
        """
            .formatted(table, String.join(", ", fields), excluded),
        Json.MAPPER.writeValueAsString(rows));
  }

  /** A write of the workload as a row: its id, its version, and a column for each field. */
  public static ObjectNode row(Catalogue catalogue, Write write) {
    return fields(catalogue, write)
        .put("id", Items.id(write.item()))
        .put("version", write.version());
  }

  static ObjectNode fields(Catalogue catalogue, Write write) {
    return Json.MAPPER
        .readTree(
            Json.render(out -> {
              catalogue.writeFields(
                  out.writeStartObject(), write.item(), write.group(), write.version());
              out.writeEndObject();
            }))
        .asObject();
  }

  @Override
  public void close() {
    idle.forEach(Database::abort);
  }
}
