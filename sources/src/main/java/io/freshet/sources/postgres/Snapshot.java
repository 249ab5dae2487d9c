package io.freshet.sources.postgres;

import io.freshet.model.Version;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Backoff;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Copies the tables as bulk work, in short queries that resume after a crash, and then sweeps away
 * what earlier epochs left.
 */
final class Snapshot {
  private static final int FIRST_CHUNK = 100;
  private static final int LARGEST_CHUNK = 4000;
  private static final long CHUNK_CHARS = 2 << 20;
  private static final long CHECKPOINT_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private final Session session;
  private final Sink sink;

  Snapshot(Session session) {
    this.session = session;
    sink = new Sink(session.context, Origin.bulk(session.activity.name()), session.activity);
  }

  void run() throws SQLException, InterruptedException {
    while (true) {
      Epoch epoch = session.update(same -> same);
      switch (epoch.phase()) {
        case SNAPSHOT -> {
          copyTables(epoch.cursor());
          session.update(now -> now.moved(Epoch.Phase.SNAPSHOT, Epoch.Phase.SWEEP, now.note()));
        }
        case SWEEP, SWEEP_APPROVED -> sweep(epoch.phase());
        case SWEEP_PAUSED -> session.pause(epoch);
        case STREAM -> {
          session.activity.enter("running", "");
          return;
        }
        case VOID, TRUNCATED -> {
          return;
        }
      }
    }
  }

  private void copyTables(Epoch.Cursor from) throws SQLException, InterruptedException {
    try (Connection connection = session.connect()) {
      awaitOpenTransactions(connection);
      List<Integer> done = new ArrayList<>(from.done());
      String after = from.after();
      for (Table table : session.tables) {
        if (!done.contains(table.group().id())) {
          copy(connection, table, new Epoch.Cursor(List.copyOf(done), after));
          done.add(table.group().id());
          after = null;
          session.update(epoch -> epoch.at(new Epoch.Cursor(List.copyOf(done), null)));
        }
      }
    }
  }

  /** One that committed just before the slot's start is not in the stream, and may not show yet. */
  private void awaitOpenTransactions(Connection connection)
      throws SQLException, InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(5), Duration.ofMillis(500));
    Set<Long> open = Watermark.openTransactions(connection);
    while (!open.isEmpty()) {
      session.activity.enter(
          "snapshot", "waiting for transaction " + Collections.min(open) + " to end");
      backoff.sleep();
      open.retainAll(Watermark.openTransactions(connection));
    }
  }

  private void copy(Connection connection, Table table, Epoch.Cursor from)
      throws SQLException, InterruptedException {
    Version version = session.epoch.snapshotVersion();
    String after = from.after();
    int limit = FIRST_CHUNK;
    long savedAt = System.nanoTime();
    while (true) {
      session.activity.enter(
          "snapshot", "copying " + table.name() + (after == null ? "" : ", past id " + after));
      List<Table.Tuple> rows = table.readAfter(connection, after, limit, version);
      // Also after the last query: a row that it missed may have been deleted or moved.
      session.watermark.catchUp(connection);
      if (rows.isEmpty()) {
        return;
      }
      for (Table.Tuple row : rows) {
        row.stage(sink, version, version);
      }
      sink.flush();
      session.outbid(sink);
      after = rows.getLast().idText();
      limit = Math.clamp(CHUNK_CHARS * rows.size() / chars(rows), 1, LARGEST_CHUNK);
      if (System.nanoTime() - savedAt > CHECKPOINT_GAP_NANOS) {
        Epoch.Cursor reached = new Epoch.Cursor(from.done(), after);
        session.update(epoch -> epoch.at(reached));
        savedAt = System.nanoTime();
      }
    }
  }

  private static long chars(List<Table.Tuple> rows) {
    long chars = 1;
    for (Table.Tuple row : rows) {
      for (Object value : row.values()) {
        chars += value instanceof String text ? text.length() : 0;
      }
    }
    return chars;
  }

  private void sweep(Epoch.Phase phase) throws InterruptedException {
    session.activity.enter("snapshot", "looking for rows that were deleted meanwhile");
    Sweep sweep = new Sweep(session);
    String doubt = phase == Epoch.Phase.SWEEP ? sweep.doubt() : null;
    if (doubt != null) {
      session.update(epoch -> epoch.moved(phase, Epoch.Phase.SWEEP_PAUSED, doubt));
    } else {
      sweep.run();
      session.update(epoch -> epoch.moved(phase, Epoch.Phase.STREAM, ""));
    }
  }
}
