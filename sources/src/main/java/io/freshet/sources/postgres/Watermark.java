package io.freshet.sources.postgres;

import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;

/** How far staging has acknowledged the change log, and the way to wait for it. */
final class Watermark {
  private long acknowledged;
  private boolean ended;

  synchronized long acknowledged() {
    return acknowledged;
  }

  synchronized void advance(long position) {
    acknowledged = position;
    notifyAll();
  }

  /** Fails whoever waits, since the stream has stopped. */
  synchronized void end() {
    ended = true;
    notifyAll();
  }

  /** Commits an empty message to the log, which the stream will receive, and gives its position. */
  static long mark(Connection connection) throws SQLException {
    return Slots.position(
        Database.column(
                connection,
                "select pg_logical_emit_message(true, 'freshet', ''),"
                    + " set_config('synchronous_commit', 'local', false)")
            .getFirst());
  }

  /** Returns once staging has every change that the connection's earlier queries could see. */
  void catchUp(Connection connection) throws SQLException, InterruptedException {
    await(mark(connection));
  }

  synchronized void await(long position) throws SQLException, InterruptedException {
    while (acknowledged < position) {
      if (ended) {
        throw new SQLException("the stream has ended");
      }
      wait();
    }
  }
}
