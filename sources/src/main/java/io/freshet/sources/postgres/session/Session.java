package io.freshet.sources.postgres.session;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Version;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Storage;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Continuity;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.postgres.slot.Visibility;
import io.freshet.sources.postgres.slot.Watermark;
import io.freshet.sources.postgres.wire.LogStream;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Lag;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One connection to an epoch's slot, and the work that goes on beside it. */
public final class Session {
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);
  private static final int HEARTBEATS_PER_LOOK = 3;

  /** The work that a session starts and stops. */
  public interface Parts {
    Running startPayingDebts();

    void takeSnapshot() throws Exception;

    /** Looks ahead in the log, past a large transaction or while staging throttles. */
    void scout() throws Exception;

    /** The furthest position from which that has announced a change. */
    long scoutedTo();

    void readLog(LogStream stream, Continuity continuity)
        throws SQLException, IOException, InterruptedException;
  }

  /** Fails a batch for good, and so the session. The next one reads its changes again. */
  private static final class Ended extends RuntimeException {
    private static final long serialVersionUID = 1;

    Ended(String why) {
      super(why);
    }
  }

  /**
   * The connection that looks at the catalog. Threads share it, so it holds no transaction.
   *
   * @param reader the backend that reads the slot
   */
  private record Lookout(Connection connection, int reader) {}

  public final Context context;
  public final Activity activity;
  public final Epoch epoch;
  public final Catalog catalog;
  public final List<Table> tables;
  public final Rivals rivals;
  public final Watermark watermark = new Watermark();
  public final RecentCommits recentCommits = new RecentCommits();
  public final OwedRows owedRows = new OwedRows();

  public final NewItems newItems;
  public final Connections connections;

  /** When the server was started. */
  public final String server;

  private final Continuity continuity;
  private final Lag<Long> lag;
  private final Semaphore phaseChanges = new Semaphore(0);
  private final Object looking = new Object();
  private long lookedAt = System.nanoTime();
  private volatile Epoch.Phase phase;
  private volatile Catalog lastSound;
  private volatile @Nullable Lookout lookout;
  private volatile boolean outdated;
  private volatile long firstHeartbeat = Long.MAX_VALUE;

  public Session(Connections connections, Catalog catalog, Slots.Opened slot) {
    this.connections = connections;
    epoch = slot.epoch();
    phase = epoch.phase();
    continuity = new Continuity(epoch.trail(), slot.position(), slot.server());
    lag = new Lag<>(connections.activity);
    server = slot.server();
    context = contextOf(connections.context, catalog.tables());
    activity = connections.activity;
    tables = catalog.tables();
    this.catalog = catalog;
    lastSound = catalog;
    newItems = new NewItems(context);
    rivals = new Rivals(context, epoch);
  }

  /** The context through which every row of these tables is written. */
  public static Context contextOf(Context cluster, List<Table> tables) {
    return RowLives.watch(cluster, tables);
  }

  public Connection connect() throws SQLException {
    return connections.connect();
  }

  public Epoch update(UnaryOperator<Epoch> change) throws InterruptedException {
    Epoch updated = connections.slots.update(epoch, change);
    phase = updated.wasGivenUp() ? Epoch.Phase.VOID : updated.phase();
    if (updated.phase() != Epoch.Phase.STREAM && phaseChanges.availablePermits() == 0) {
      phaseChanges.release();
    }
    return updated;
  }

  /** Enters a state that has no snapshot. A broken table keeps the source from being current. */
  public void restAs(String state, String detail) {
    String complaint = lastSound.complaint();
    activity.enter(
        complaint.isEmpty() ? state : "retrying", complaint.isEmpty() ? detail : complaint);
  }

  /** Waits until the epoch may have left {@link Epoch.Phase#STREAM}. */
  public void awaitOtherPhase() throws InterruptedException {
    phaseChanges.acquire();
  }

  /** Its writes take none of the steps that the changes of items take. */
  public Context plainContext() {
    return connections.context;
  }

  /** No change at or below it will reach staging for the first time; null during a snapshot. */
  public @Nullable Version settled() {
    long position = watermark.acknowledged();
    return holdsOnlyThisEpoch() && !epoch.inherits(position)
        ? Version.of(epoch.number(), position, 0)
        : null;
  }

  /** Whether a query for one item's children is quick now. A table without an index may grow. */
  public boolean findsChildren(int group) {
    return requireNonNull(Table.feeding(group, lastSound.tables()).childKey()).findsChildren();
  }

  public Table tableOf(int group) {
    return Table.feeding(group, tables);
  }

  /** Staging has every commit before this position. */
  public void advance(long position) {
    watermark.advance(position);
    lag.pass(end -> end <= position);
  }

  /** Whether every row that staging holds for the tables is from this epoch, and so current. */
  public boolean holdsOnlyThisEpoch() {
    return phase != Epoch.Phase.SNAPSHOT && phase != Epoch.Phase.VOID;
  }

  /** Whether the snapshot and the sweep after it have left no row of an earlier epoch to serve. */
  boolean hasSwept() {
    return phase == Epoch.Phase.STREAM || phase == Epoch.Phase.SWEEP_PAUSED;
  }

  /** Gives the epoch up over a table, and gives what ends the session with no complaint. */
  public SQLException outdated(Table table) throws InterruptedException {
    update(now -> now.outdatedIn(List.of(table.group().id())));
    outdated = true;
    return new SQLException("the tables have changed");
  }

  /**
   * Ends the session if a table has been replaced or rewritten, of which the log says nothing. One
   * look serves all who asked before it began.
   *
   * @return false if the server gave no answer
   */
  public boolean requireSameTables() throws InterruptedException {
    Lookout look = requireNonNull(lookout);
    long asked = System.nanoTime();
    synchronized (looking) {
      long began = System.nanoTime();
      if (lookedAt - asked > 0) {
        return true;
      }
      boolean hasSameFiles;
      try {
        hasSameFiles = lastSound.hasSameFiles(look.connection());
      } catch (SQLException e) {
        // The watch ends the session. What a dying server has sent may be in no other log.
        return false;
      }
      try {
        if (!hasSameFiles && !isSound(look)) {
          outdated = true;
          throw new Ended("the tables have changed");
        }
      } catch (SQLException e) {
        throw new Ended("cannot look at the tables: " + Activity.describe(e));
      }
      lookedAt = began;
      return true;
    }
  }

  /** Gives the epoch up over a table if the catalog has changed in any way that matters. */
  public void requireUnchanged(Table table) throws SQLException, InterruptedException {
    if (!isSound(requireNonNull(lookout))) {
      throw outdated(table);
    }
  }

  /** Gives the epoch up if it has met a {@linkplain Rivals rival}. */
  public void outbid() throws InterruptedException {
    Version rival = rivals.highest();
    if (rival != null) {
      update(Epoch::voided);
      connections.slots.skipEpochsThrough(rival.part(0));
      throw new UnavailableException(
          "staging holds version " + rival + " from another writer, so a higher epoch begins");
    }
  }

  /** Streams until something fails, or the epoch is outdated. */
  public void run(Connection replication, Parts parts)
      throws SQLException, IOException, InterruptedException {
    if (wasRewritten(catalog.storage())) {
      return;
    }
    newItems.holdIfDue(this);
    recentCommits.begin(replication, tables);
    Lookout look = new Lookout(connect(), replication.unwrap(PGConnection.class).getBackendPID());
    lookout = look;
    LogStream stream =
        new LogStream(
            replication,
            connections.slots.name(epoch),
            0,
            connections.source.publication,
            catalog.text());
    saveTrail(false);
    List<Running> helpers = new ArrayList<>();
    helpers.add(parts.startPayingDebts());
    helpers.add(Task.light("postgres-status", activity, stream::keepAlive));
    helpers.add(Task.light("postgres-watch", activity, () -> watch(replication, stream, look)));
    helpers.add(Task.heavy("postgres-snapshot", activity, parts::takeSnapshot));
    helpers.add(Task.heavy("postgres-scout", activity, parts::scout));
    try {
      parts.readLog(stream, continuity);
    } catch (SQLException e) {
      if (!outdated) {
        throw e;
      }
    } catch (Ended e) {
      if (!outdated) {
        throw new SQLException(e.getMessage());
      }
    } finally {
      watermark.end();
      connections.stop(helpers);
      // Every other state says that live changes flow, and a pause would hide why they do not.
      activity.enter("starting", "");
      seal(parts);
    }
  }

  /** Gives the position that the epoch has now recorded. */
  private long saveTrail(boolean exact) throws InterruptedException {
    long position = watermark.acknowledged();
    update(now -> now.readTo(position, continuity.trail(exact)));
    return position;
  }

  /** Records the very last commit read, which spares a snapshot if the server restarts now. */
  private void seal(Parts parts) {
    boolean interrupted = Thread.interrupted();
    try {
      long position = watermark.acknowledged();
      saveTrail(
          (epoch.trail().exact() || position >= firstHeartbeat) && position > parts.scoutedTo());
    } catch (UnavailableException e) {
      // The trail stays inexact, which is safe.
    } catch (InterruptedException e) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Writes a heartbeat, which shows the lag, and advances the slot while the tables are idle. It
   * also ends the session over what the stream itself would pass in silence: a dead link, a table
   * that was replaced or rewritten, or one that left the publication. The slot passes only what the
   * epoch has recorded, so that one which is further on was moved by another program.
   */
  private void watch(Connection replication, LogStream stream, Lookout look)
      throws SQLException, InterruptedException {
    Connection connection = look.connection();
    try {
      for (int beat = 0; beat % HEARTBEATS_PER_LOOK > 0 || isSound(look); beat++) {
        long now = System.nanoTime();
        long end = Watermark.mark(connection);
        firstHeartbeat = Math.min(firstHeartbeat, end);
        lag.logEndsAt(end, now);
        lag.pass(noted -> noted <= watermark.acknowledged());
        recentCommits.forgetShown(Visibility.of(connection));
        Thread.sleep(HEARTBEAT);
        stream.confirm(saveTrail(false));
      }
      outdated = true;
    } catch (SQLException e) {
      activity.problem(e);
    }
    Database.abort(replication);
  }

  private boolean isSound(Lookout look) throws SQLException, InterruptedException {
    if (phase == Epoch.Phase.VOID || !holdsSlot(look.connection(), look.reader())) {
      return false;
    }
    Catalog now = connections.catalog(look.connection());
    if (!now.isSound()
        || !now.fingerprint().equals(catalog.fingerprint())
        || wasRewritten(now.storage())) {
      return false;
    }
    lastSound = now;
    if (!now.complaint().isEmpty()) {
      activity.problem(now.complaint());
    }
    return true;
  }

  private boolean wasRewritten(List<Storage> now) throws InterruptedException {
    return update(stored -> stored.storedAs(now)).wasGivenUp();
  }

  private boolean holdsSlot(Connection connection, int reader) throws SQLException {
    return !Database.column(
            connection,
            "select 1 from pg_replication_slots where slot_name = ?"
                + " and coalesce(active_pid, 0) = ?",
            connections.slots.name(epoch),
            Integer.toString(reader))
        .isEmpty();
  }
}
