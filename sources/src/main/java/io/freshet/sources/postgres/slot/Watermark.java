package io.freshet.sources.postgres.slot;

import io.freshet.sources.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;

/** How far staging has acknowledged the change log, and the way to wait for it. */
public final class Watermark {
  private long acknowledged;
  private boolean ended;

  public synchronized long acknowledged() {
    return acknowledged;
  }

  public synchronized void advance(long position) {
    acknowledged = position;
    notifyAll();
  }

  /** Fails whoever waits, since the stream has stopped. */
  public synchronized void end() {
    ended = true;
    notifyAll();
  }

  /** Commits an empty message to the log, which the stream will receive, and gives its position. */
  public static long mark(Connection connection) throws SQLException {
    return Slots.position(
        Database.column(
                connection,
                "select pg_logical_emit_message(true, 'freshet', ''),"
                    + " set_config('synchronous_commit', 'local', false)")
            .getFirst());
  }

  /** Returns once staging has every change that the connection's earlier queries could see. */
  public void catchUp(Connection connection) throws SQLException, InterruptedException {
    await(mark(connection));
  }

  public synchronized void await(long position) throws SQLException, InterruptedException {
    while (acknowledged < position) {
      if (ended) {
        throw new SQLException("the stream has ended");
      }
      wait();
    }
  }
}
