package io.freshet.sources.postgres.log;

import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The queries of the log's reader. They run under repeatable read, and wait for no lock. */
final class Glances {
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  interface Queries<T> {
    T run(Connection connection) throws SQLException, InterruptedException;
  }

  private final Session session;
  private @Nullable Connection connection;
  private long restsUntil = System.nanoTime();

  Glances(Session session) {
    this.session = session;
  }

  /** Null if the tables cannot be read at once. */
  <T> @Nullable T take(Queries<T> queries) throws InterruptedException {
    if (System.nanoTime() - restsUntil < 0) {
      return null;
    }
    try {
      if (connection == null || connection.isClosed()) {
        connection = session.connect();
        Database.column(connection, "select set_config('lock_timeout', '100ms', false)");
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setAutoCommit(false);
      }
      T found = queries.run(connection);
      connection.commit();
      return found;
    } catch (SQLException e) {
      // The fetcher meets the same trouble, and reports it.
      if (connection != null) {
        Database.abort(connection);
      }
      restsUntil = System.nanoTime() + REST_NANOS;
      return null;
    }
  }
}
