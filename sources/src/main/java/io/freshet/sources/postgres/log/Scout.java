package io.freshet.sources.postgres.log;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.ChildKey;
import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.Connections;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.wire.LogStream;
import io.freshet.sources.postgres.wire.PgOutput;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Announces the takedowns and deletes that wait behind a large transaction, or behind changes that
 * staging keeps throttling. It reads a temporary copy of the slot, and stops once {@link LogReader}
 * has caught up. It begins just past a large commit, which the server reaches much sooner than it
 * can send the rows.
 *
 * <p>It stages no value, and no value rests on it. Its versions lie just below their transactions'
 * changes, which thus pay each debt.
 */
public final class Scout {
  static final int ROWS_OF_A_LARGE_TRANSACTION = 50_000;

  private static final Logger LOG = LoggerFactory.getLogger(Scout.class);
  private static final long LOOK_MILLIS = 250;

  /** A throttled reader's server is asked for a slot no more often. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  private static final int MOST_CHANGES_AT_ONCE = 1000;

  /** It must leave a slot for a new epoch, and a sender for a standby. */
  private static final String HAS_ROOM =
      """
      select (select count(*) from pg_replication_slots) + 1
          < current_setting('max_replication_slots')::int
        and (select count(*) from pg_stat_replication) < current_setting('max_wal_senders')::int
      """;

  /**
   * @param child tells it from its item's other rows in the table; empty if it has none
   */
  private record HidingRow(ItemId id, int group, String child) {
    static HidingRow of(Table.Tuple row) {
      ChildKey key = row.table().childKey();
      String child = key == null ? "" : key.isMissing() ? row.keyByValues(0) : row.childKey();
      return new HidingRow(row.id(), row.table().group().id(), child);
    }
  }

  private final Session session;
  private final Connections connections;
  private final BlockingQueue<Long> largeCommits = new LinkedBlockingQueue<>();
  private volatile long reached = -1;
  private volatile BooleanSupplier isThrottled = () -> false;

  public Scout(Session session, Connections connections) {
    this.session = session;
    this.connections = connections;
  }

  void lookPast(long commit) {
    largeCommits.add(commit);
  }

  void lookAheadWhile(BooleanSupplier readerIsThrottled) {
    isThrottled = readerIsThrottled;
  }

  /** The position of the last commit that it has read. */
  public long reached() {
    return reached;
  }

  public void run() throws InterruptedException {
    long triedAt = System.nanoTime() - RETRY.toNanos();
    while (true) {
      Long commit = largeCommits.poll(LOOK_MILLIS, TimeUnit.MILLISECONDS);
      long staged = session.watermark.acknowledged();
      if (commit != null && commit >= Math.max(reached, staged)) {
        tryToReadFrom(commit + 1);
      } else if (isThrottled.getAsBoolean() && System.nanoTime() - triedAt > RETRY.toNanos()) {
        triedAt = System.nanoTime();
        tryToReadFrom(Math.max(reached + 1, staged));
      }
    }
  }

  private void tryToReadFrom(long position) throws InterruptedException {
    try {
      readFrom(position);
    } catch (SQLException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      warn(session.activity.secrets().redact(Activity.describe(e)));
    }
  }

  private void warn(String why) {
    LOG.warn(
        "takedowns of source {} wait behind its other changes: {}", session.activity.name(), why);
  }

  private void readFrom(long position) throws SQLException, InterruptedException {
    Connection replication = connections.connectForReplication();
    try {
      if (Database.column(replication, HAS_ROOM).contains("f")) {
        warn("max_replication_slots or max_wal_senders has fewer than two to spare");
        return;
      }
      String own = connections.slots.name(session.epoch);
      String copy = connections.slots.temporaryName(replication.unwrap(PGConnection.class));
      Database.column(
          replication,
          "select pg_copy_logical_replication_slot(?::name, ?::name, true)",
          own,
          copy);
      ServerText text = session.catalog.text();
      LogStream stream =
          new LogStream(replication, copy, position, connections.source.publication, text);
      try (Task _ = Task.light("postgres-scout-status", session.activity, stream::keepAlive)) {
        read(stream);
      }
    } finally {
      Database.abort(replication);
    }
  }

  private void read(LogStream stream) throws SQLException, InterruptedException {
    Relations relations = new Relations(session.tables);
    PgOutput log = new PgOutput(stream, session.catalog.text(), relations::mappedColumns);
    List<Change> announcements = new ArrayList<>();
    Set<HidingRow> hidden = new HashSet<>();
    long rows = 0;
    long readTo = Long.MAX_VALUE;
    while (session.watermark.acknowledged() < readTo) {
      PgOutput.Message message = log.next(announcements.isEmpty());
      switch (message) {
        case PgOutput.Begin begin -> {
          reached = begin.commit();
          rows = 0;
        }
        case PgOutput.Relation relation -> relations.describe(relation);
        case PgOutput.RowChange change -> {
          if (++rows < ROWS_OF_A_LARGE_TRANSACTION && !session.epoch.inherits(reached)) {
            relations.layouts(change.oid()).forEach(layout -> note(layout, change, hidden));
          } else {
            // Its later changes may undo these, as in a reload.
            hidden.clear();
          }
        }
        case PgOutput.Commit commit -> {
          Version version = Version.of(session.epoch.number(), reached, 0);
          hidden.forEach(
              one -> announcements.add(new Change.Announce(one.id(), one.group(), version)));
          hidden.clear();
          readTo = commit.end();
          stream.confirmLater(readTo);
        }
        case null, default -> {}
      }
      if (message == null || announcements.size() >= MOST_CHANGES_AT_ONCE) {
        session.context.deliver(
            Origin.live(session.activity.name()), List.copyOf(announcements), session.activity);
        announcements.clear();
      }
    }
  }

  /** Keeps the rows whose last change in the transaction hides an item or deletes it. */
  private void note(Layout layout, PgOutput.RowChange change, Set<HidingRow> hidden) {
    Table table = layout.table();
    Version nowhere = session.epoch.snapshotVersion();
    Table.Tuple before = layout.tuple(change.before(), null, nowhere);
    Table.Tuple after = layout.tuple(change.after(), before, nowhere);
    Table.Tuple row = after != null ? after : before;
    if (row == null || !layout.isAsMapped() || layout.flaw() != null) {
      return;
    }
    try {
      if (before != null && table.mapping().owns()) {
        // A change of key deletes the old id. If the id stays, it is taken out again below.
        hidden.add(HidingRow.of(before));
      }
      if (before != null && table.childKey() != null && before.item() != null) {
        hidden.remove(HidingRow.of(before));
      }
      HidingRow target = HidingRow.of(row);
      hidden.remove(target);
      if (after == null
          ? table.mapping().owns()
          : table.mapping().isJudged() && table.mapping().hides(after.fields())) {
        hidden.add(target);
      }
    } catch (InvalidInputException unfit) {
      // The reader makes its letter.
    }
  }
}
