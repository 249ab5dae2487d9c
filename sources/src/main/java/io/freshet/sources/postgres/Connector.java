package io.freshet.sources.postgres;

import io.freshet.model.InvalidInputException;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Runs one session after another, and owns their connections, so that closing unblocks them. */
final class Connector implements Running {
  static final Duration QUERY_PATIENCE = Duration.ofSeconds(30);

  final PostgresSource source;
  final Context context;
  final Activity activity;
  final Slots slots;

  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Task task;
  private volatile boolean closed;

  Connector(PostgresSource source, Context context, Activity activity) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    slots = new Slots(context, activity.name());
    task = Task.heavy("postgres-" + activity.name(), activity, this::run);
  }

  Connection connect() throws SQLException {
    return own(source.database.connect(activity.secrets(), QUERY_PATIENCE));
  }

  /**
   * Reads the catalog. A slot that is found to miss changes is given up, even if that is mended.
   */
  Catalog catalog(Connection connection) throws SQLException, InterruptedException {
    Catalog catalog = source.catalog(connection);
    Epoch epoch = catalog.logHasGaps() ? slots.current() : null;
    if (epoch != null) {
      slots.update(epoch, now -> now.phase() == Epoch.Phase.TRUNCATED ? now : now.voided());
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
    abortConnections();
    helpers.forEach(Running::close);
  }

  private void run() throws SQLException, InterruptedException {
    while (!closed) {
      try {
        Catalog catalog = prepare();
        Connection replication = own(source.database.connectForReplication(activity.secrets()));
        Epoch epoch = slots.open(replication, catalog.fingerprint(), activity);
        Session session = new Session(this, catalog, epoch);
        if (epoch.phase() == Epoch.Phase.TRUNCATED) {
          abortConnections();
          session.pause(epoch);
        } else {
          session.run(replication);
        }
      } finally {
        abortConnections();
      }
    }
  }

  /** Publishing a table that lacks a key would break its writers, so the checks come first. */
  private Catalog prepare() throws SQLException, InterruptedException {
    try (Connection connection = connect()) {
      Catalog catalog = catalog(connection);
      if (!catalog.problems().isEmpty()) {
        throw new InvalidInputException(
            catalog.problems().stream()
                .map(problem -> problem.what() + " (" + problem.fix() + ")")
                .collect(Collectors.joining("; ")));
      }
      return catalog.publish() ? source.catalog(connection) : catalog;
    }
  }

  private Connection own(Connection connection) throws SQLException {
    for (Connection earlier : List.copyOf(connections)) {
      if (earlier.isClosed()) {
        connections.remove(earlier);
      }
    }
    connections.add(connection);
    if (closed) {
      abortConnections();
    }
    return connection;
  }

  private void abortConnections() {
    connections.forEach(Database::abort);
  }

  @Override
  public void close() {
    closed = true;
    stop(List.of(task));
  }
}
