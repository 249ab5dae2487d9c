package io.freshet.sources.postgres;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.Budget;
import io.freshet.sources.resolve.Endpoint;
import io.freshet.sources.resolve.Resolver;
import io.freshet.sources.sql.Database;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/** One connection to an epoch's slot, and the work that goes on beside it. */
final class Session {
  private static final Duration HEARTBEAT = Duration.ofSeconds(5);
  private static final Duration PAUSE_POLL = Duration.ofMillis(500);
  private static final Duration FETCH_PATIENCE = Duration.ofSeconds(30);

  final Context context;
  final Activity activity;
  final Epoch epoch;
  final List<Table> tables;
  final Watermark watermark = new Watermark();

  private final Connector connector;
  private final String fingerprint;
  private volatile boolean snapshotDone;

  Session(Connector connector, Catalog catalog, Epoch epoch) {
    this.connector = connector;
    this.epoch = epoch;
    context = connector.context;
    activity = connector.activity;
    tables = catalog.tables();
    fingerprint = catalog.fingerprint();
    snapshotDone = epoch.phase() != Epoch.Phase.SNAPSHOT;
  }

  Connection connect() throws SQLException {
    return connector.connect();
  }

  Epoch update(UnaryOperator<Epoch> change) throws InterruptedException {
    Epoch updated = connector.slots.update(epoch, change);
    snapshotDone = updated.phase() != Epoch.Phase.SNAPSHOT;
    return updated;
  }

  /** Whether every row that staging holds for the tables is from this epoch, and so current. */
  boolean holdsOnlyThisEpoch() {
    return snapshotDone;
  }

  /**
   * Gives the epoch up if its changes lose to versions from elsewhere, such as an earlier import.
   * They would lose for ever, and in silence, so the next epoch starts above them.
   */
  void outbid(Sink sink) throws InterruptedException {
    Version rival = sink.highestRival();
    if (rival != null && rival.part(0) > epoch.number()) {
      update(Epoch::voided);
      connector.slots.skipEpochsThrough(rival.part(0));
      throw new UnavailableException(
          "staging holds version " + rival + " from another writer, so a higher epoch begins");
    }
  }

  /** Waits until the user has resumed the source. */
  void pause(Epoch paused) throws InterruptedException {
    activity.enter("paused", paused.note());
    while (update(same -> same).phase() == paused.phase()) {
      Thread.sleep(PAUSE_POLL);
    }
    activity.enter("starting", "");
  }

  /** Streams until something fails, or until a table is truncated. */
  void run(Connection replication) throws SQLException, InterruptedException {
    // The driver sends its status only when a message comes, so an idle stream answers once a
    // heartbeat.
    Database.column(replication, "select set_config('wal_sender_timeout', '60s', false)");
    PGConnection driver = replication.unwrap(PGConnection.class);
    PGReplicationStream stream =
        driver
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(connector.slots.name(epoch))
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", connector.source.publication)
            .withSlotOption("messages", true)
            .withStatusInterval(2, TimeUnit.SECONDS)
            .withAutomaticFlush(false)
            .start();
    int reader = driver.getBackendPID();
    List<Running> helpers = startFetchers();
    helpers.add(Task.light("postgres-watch", activity, () -> watch(replication, reader)));
    helpers.add(Task.heavy("postgres-snapshot", activity, () -> new Snapshot(this).run()));
    try {
      Table truncated = new LogReader(this).run(stream);
      String note =
          ("%s was truncated. Deletes are final, so nothing was removed, and no later change is"
                  + " read. Load the table again, then resume the source: it takes a new snapshot."
                  + " Until then the server keeps its log for the slot")
              .formatted(truncated.name());
      update(now -> now.in(Epoch.Phase.TRUNCATED, note));
    } finally {
      watermark.end();
      connector.stop(helpers);
    }
  }

  private List<Running> startFetchers() {
    List<Running> started = new ArrayList<>();
    for (Table table : tables) {
      if (table.group().link() != null) {
        continue;
      }
      Endpoint<Staging.Debt, Change> rows =
          new Endpoint<>(
              table.name(), new RowFetcher(this, table), RowFetcher.LIMITS, Budget.UNLIMITED);
      started.add(rows);
      for (int shard = 0; shard < context.shards(); shard++) {
        started.add(
            new Resolver(
                context,
                new Resolver.Scope(table.group().id(), shard, Resolver.Lane.RARE),
                claim -> rows.ask(claim.debt(), claim.priority(), FETCH_PATIENCE),
                activity));
      }
    }
    return started;
  }

  /**
   * Writes a heartbeat, so that the slot advances while the mapped tables are idle. It also ends
   * the session over what the stream itself would pass in silence: a dead link, a table that was
   * replaced or rewritten, or one that left the publication.
   */
  private void watch(Connection replication, int reader) throws SQLException, InterruptedException {
    try (Connection connection = connect()) {
      while (update(now -> now.acknowledgedTo(watermark.acknowledged())).phase() != Epoch.Phase.VOID
          && holdsSlot(connection, reader)
          && isUnchanged(connector.catalog(connection))) {
        Watermark.mark(connection);
        Thread.sleep(HEARTBEAT);
      }
    } catch (SQLException e) {
      activity.problem(e);
    }
    Database.abort(replication);
  }

  private boolean isUnchanged(Catalog catalog) {
    return !catalog.logHasGaps() && catalog.fingerprint().equals(fingerprint);
  }

  private boolean holdsSlot(Connection connection, int reader) throws SQLException {
    return !Database.column(
            connection,
            "select 1 from pg_replication_slots where slot_name = ?"
                + " and coalesce(active_pid, 0) = ?",
            connector.slots.name(epoch),
            Integer.toString(reader))
        .isEmpty();
  }
}
