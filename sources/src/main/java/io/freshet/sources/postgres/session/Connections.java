package io.freshet.sources.postgres.session;

import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a connector's sessions share. It owns their connections, so that closing unblocks them. */
public final class Connections {
  public final PostgresSettings source;
  final Context context;
  final Activity activity;
  public final Slots slots;
  public final Errands errands;

  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public Connections(PostgresSettings source, Context context, Activity activity, Errands errands) {
    this.errands = errands;
    this.source = source;
    this.context = context;
    this.activity = activity;
    slots = new Slots(context, activity.name());
  }

  public Connection connect() throws SQLException {
    return own(source.database.connect(activity.secrets(), Catalog.QUERY_PATIENCE));
  }

  public Connection connectForReplication() throws SQLException {
    return own(source.database.connectForReplication(activity.secrets()));
  }

  /**
   * Reads the catalog. An epoch that is found to miss changes is given up, even if that is mended.
   */
  public Catalog catalog(Connection connection) throws SQLException, InterruptedException {
    Catalog catalog = source.catalog(connection);
    source.noteTables(catalog.tables());
    boolean missesAll = catalog.publication().hasGaps();
    List<Integer> missed = catalog.unlogged();
    Epoch epoch = missesAll || !missed.isEmpty() ? slots.current() : null;
    if (epoch != null && (missesAll || missed.stream().anyMatch(epoch::reads))) {
      slots.update(epoch, now -> missesAll ? now.voided() : now.outdatedIn(missed));
    }
    return catalog;
  }

  /** Ends a session's helpers, and with them its connections. */
  void stop(List<Running> helpers) {
    for (Running helper : helpers) {
      if (helper instanceof Task blocked) {
        blocked.interrupt();
      }
    }
    abortAll();
    helpers.forEach(Running::close);
  }

  private Connection own(Connection connection) throws SQLException {
    for (Connection earlier : List.copyOf(connections)) {
      if (earlier.isClosed()) {
        connections.remove(earlier);
      }
    }
    connections.add(connection);
    if (closed) {
      abortAll();
    }
    return connection;
  }

  public void abortAll() {
    connections.forEach(Database::abort);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Ends the work for good. A connection that it makes later is aborted at once. */
  public void close(Running work) {
    closed = true;
    stop(List.of(work));
  }
}
