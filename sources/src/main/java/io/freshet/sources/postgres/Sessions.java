package io.freshet.sources.postgres;

import io.freshet.model.Doubt;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.session.Connections;
import io.freshet.sources.postgres.session.PostgresSettings;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.BrokenTables;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.LeftSlots;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.postgres.spelling.FoldedFields;
import io.freshet.sources.postgres.spelling.IdSpelling;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Hurry;
import io.freshet.sources.support.NewReads;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** The running connector: one session after another. */
final class Sessions implements Running {
  private static final Duration GUARD_GAP = Duration.ofSeconds(3);

  /**
   * The states with which the server fails to send a change, and always will: its publication did
   * not exist then, a value cannot be converted, or the row's text is over a gigabyte.
   */
  private static final Pattern IMPASSABLE = Pattern.compile("42704|22...|54...|XX000");

  private final PostgresSettings source;
  private final Context context;
  private final Activity activity;
  private final Connections connections;
  private final Slots slots;
  private final BrokenTables broken;
  private final Task task;

  Sessions(PostgresSettings source, Context context, Activity activity, Errands errands) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    connections = new Connections(source, context, activity, errands);
    slots = connections.slots;
    broken = new BrokenTables(context, activity.name());
    task = Task.heavy("postgres-" + activity.name(), activity, this::run);
  }

  private void run() throws SQLException, IOException, InterruptedException {
    Epoch earlier = slots.current();
    if (earlier != null) {
      LeftSlots.noteEarlier(context, activity.name(), earlier);
    }
    closeForUnreadChildren(earlier);
    while (!connections.isClosed()) {
      Hurry hurry = new Hurry();
      try {
        Catalog catalog = prepare();
        new IdSpelling(context, activity.name()).requireUnchanged(catalog.tables());
        FoldedFields.record(context.metadata(), activity.name(), catalog.tables());
        Connection replication = connections.connectForReplication();
        LeftSlots.note(
            context, activity.name(), Database.column(replication, "IDENTIFY_SYSTEM").getFirst());
        Slots.Opened slot = open(replication, catalog);
        hurry.end();
        read(new Session(connections, catalog, slot), replication);
      } finally {
        connections.abortAll();
      }
    }
  }

  /** {@code NewItems} reaches only the items that this source brings. */
  private void closeForUnreadChildren(@Nullable Epoch earlier) throws InterruptedException {
    int owner = context.configuration().owner();
    boolean ownsItems = source.groups().stream().anyMatch(group -> group.id() == owner);
    for (GroupSpec group : source.groups()) {
      if (FirstReadGaps.kindOf(group) == Doubt.FIRST_READ_OF_BLOCKS
          && new FirstReads(context).readersOf(group.id()).isEmpty()
          && new FirstReads(context).gapsOf(activity.name(), group).isEmpty()
          && !(ownsItems && (hasBegunWith(earlier, group) || isEmpty()))) {
        context.gaps().add(FirstReadGaps.of(activity.name(), group, ""));
      }
    }
  }

  /** If a gap was needed then, it is open still. */
  private static boolean hasBegunWith(@Nullable Epoch epoch, GroupSpec group) {
    return epoch != null && epoch.storage().stream().anyMatch(table -> table.group() == group.id());
  }

  private boolean isEmpty() throws InterruptedException {
    return !NewReads.hasItems(context.staging(), context.shards());
  }

  /** A new slot may rightly take hours, so only another connection can tell that it never will. */
  private Slots.Opened open(Connection replication, Catalog catalog)
      throws SQLException, InterruptedException {
    String backend = Integer.toString(replication.unwrap(PGConnection.class).getBackendPID());
    try (Task _ = Task.light("postgres-guard", activity, () -> guard(replication, backend))) {
      return slots.open(replication, catalog, activity);
    }
  }

  private void guard(Connection replication, String backend) throws InterruptedException {
    Thread.sleep(GUARD_GAP);
    try (Connection connection = connections.connect()) {
      while (!Database.column(connection, "select 1 from pg_stat_activity where pid = ?", backend)
          .isEmpty()) {
        Thread.sleep(GUARD_GAP);
      }
    } catch (SQLException e) {
      if (Thread.interrupted()) {
        return;
      }
      activity.problem(e);
    }
    Database.abort(replication);
  }

  private void read(Session session, Connection replication)
      throws SQLException, IOException, InterruptedException {
    try {
      session.run(replication, new SessionParts(session));
    } catch (SQLException e) {
      if (IMPASSABLE.matcher(String.valueOf(e.getSQLState())).matches()) {
        try (Connection connection = connections.connect()) {
          slots.abandon(connection, session.epoch);
        }
      }
      throw e;
    }
  }

  /** Publishing a table that lacks a key would break its writers, so the checks come first. */
  private Catalog prepare() throws SQLException, InterruptedException {
    try (Connection connection = connections.connect()) {
      Catalog catalog = connections.catalog(connection);
      if (catalog.publication().unblockWriters()) {
        catalog = connections.catalog(connection);
      }
      if (catalog.stopsAllTables() || broken.leaveSpellingInDoubt(catalog)) {
        throw new InvalidInputException(catalog.complaint());
      }
      broken.openGaps(catalog, slots.current());
      return catalog.publication().publish(catalog.readable()) ? prepare() : catalog;
    }
  }

  @Override
  public void close() {
    connections.close(task);
  }
}
