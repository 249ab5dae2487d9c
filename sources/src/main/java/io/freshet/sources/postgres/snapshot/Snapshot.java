package io.freshet.sources.postgres.snapshot;

import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.FirstReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Copies the tables as bulk work, in short queries that resume after a crash, and then sweeps away
 * what earlier epochs left. It sweeps again after each truncation.
 */
public final class Snapshot {
  private static final Duration PAUSE_POLL = Duration.ofMillis(500);

  private final Session session;
  private final Sweeps sweeps;

  public Snapshot(Session session) {
    this.session = session;
    sweeps = new Sweeps(session);
  }

  public void run() throws SQLException, InterruptedException {
    // Each was opened before this epoch began.
    List<Gap> gaps =
        session.context.gaps().ofSource(session.activity.name()).stream()
            .filter(this::isOfReadableTable)
            .collect(Collectors.toCollection(ArrayList::new));
    if (session.holdsOnlyThisEpoch()) {
      if (gaps.stream().anyMatch(gap -> gap.kind().isFirstRead())) {
        // A source that is brought back may find its slot, with all that it has missed.
        try (Connection connection = session.connect()) {
          session.watermark.catchUp(connection);
        }
      }
      // A snapshot of release 0.4.0 or earlier has left no such note.
      for (Table table : session.catalog.readable()) {
        noteRead(table);
      }
    }
    while (true) {
      Epoch epoch = session.update(same -> same);
      switch (epoch.phase()) {
        case SNAPSHOT -> {
          copyTables(epoch.cursor());
          List<Integer> groups =
              session.catalog.readable().stream().map(table -> table.group().id()).toList();
          session.update(now -> sweeps.settled(now.copied(groups)));
        }
        case SWEEP, SWEEP_APPROVED -> {
          for (Table table : inOrderOfSweeps(epoch, gaps)) {
            sweeps.catchUp(table);
            endGaps(table, gaps);
          }
          Epoch swept = session.update(sweeps::settled);
          if (swept.phase() == Epoch.Phase.SWEEP) {
            sweeps.lookAgainIfDue(swept);
          }
        }
        case SWEEP_PAUSED -> {
          endAll(gaps);
          session.restAs("paused", epoch.note());
          Thread.sleep(PAUSE_POLL);
          sweeps.lookAgainIfDue(epoch);
          session.update(sweeps::settled);
        }
        case STREAM -> {
          endAll(gaps);
          session.restAs("running", "");
          session.awaitOtherPhase();
        }
        case VOID -> {
          return;
        }
      }
    }
  }

  private boolean isOfReadableTable(Gap gap) {
    return session.catalog.readable().stream().anyMatch(table -> table.group().id() == gap.group());
  }

  /**
   * Those whose gaps may close searches go first. Then the lowest floor does, or a table that
   * starts epoch after epoch would take every turn.
   */
  private List<Table> inOrderOfSweeps(Epoch epoch, List<Gap> gaps) {
    return session.catalog.readable().stream()
        .sorted(
            Comparator.comparing((Table table) ->
                    gaps.stream()
                        .noneMatch(gap ->
                            gap.group() == table.group().id()
                                && gap.closes(session.context.configuration())))
                .thenComparing(table -> epoch.floor(table.group().id())))
        .toList();
  }

  private void endAll(List<Gap> gaps) throws SQLException, InterruptedException {
    for (Table table : session.catalog.readable()) {
      endGaps(table, gaps);
    }
  }

  /** Ends a table's gaps, and takes them out of the list, if a sweep has followed its copy. */
  private void endGaps(Table table, List<Gap> gaps) throws SQLException, InterruptedException {
    int group = table.group().id();
    if (gaps.stream().noneMatch(gap -> gap.group() == group)
        || session.update(same -> same).sweepOf(group).ended() == null) {
      return;
    }
    try (Connection connection = session.connect()) {
      // A table that was kept has what it missed from the log alone.
      session.watermark.catchUp(connection);
    }
    session.context.awaitSearchable(group);
    session.context.gaps().end(Proof.RELOAD, group, List.copyOf(gaps));
    noteRead(table);
    gaps.removeIf(gap -> gap.group() == group);
  }

  private void copyTables(Epoch.Cursor from) throws SQLException, InterruptedException {
    try (Connection connection = session.connect()) {

      // No item is served before its owner's row, so none is served without its other rows.
      for (Table table :
          session.catalog.readable().stream()
              .sorted(Comparator.comparingInt(this::turnOf))
              .toList()) {
        if (!canHide(table)) {
          session.newItems.awaitRelease(session);
        }
        int group = table.group().id();
        if (!from.done().contains(group)) {
          awaitOpenWriters(connection, table);
          String after = from.in(table, session.tables);

          TableCopy.Checkpoint checkpoint =
              reached -> session.update(epoch -> epoch.at(epoch.cursor().copying(group, reached)));
          if (table.childKey() == null) {
            new TableCopy(session, connection, table, after).run(checkpoint);
          } else {
            new ChildCopy(session, connection, table).run(after, checkpoint);
          }
          if (session.epoch.sweepOf(group).followsNewKeys()) {
            // Its sweep lifts the takedowns that the copy did not find.
            session.requireUnchanged(table);
          }

          session.update(epoch -> epoch.at(epoch.cursor().finishing(group)));
        }
        noteRead(table);
      }
    }
  }

  private int turnOf(Table table) {
    return table.mapping().owns() ? 2 : canHide(table) ? 0 : 1;
  }

  private boolean canHide(Table table) {
    return FirstReadGaps.canHide(session.context.configuration(), table.group());
  }

  private void noteRead(Table table) throws InterruptedException {
    new FirstReads(session.context).end(session.activity.name(), table.group());
  }

  /**
   * One that committed just before the epoch's start may not show yet, and would lose to its row.
   */
  private void awaitOpenWriters(Connection connection, Table table)
      throws SQLException, InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(5), Duration.ofMillis(500));
    Set<Long> open = table.openWriters(connection);
    while (!open.isEmpty()) {
      session.activity.enter(
          "snapshot", "waiting for transaction " + Collections.min(open) + " to end");
      backoff.sleep();
      open.retainAll(table.openWriters(connection));
    }
  }
}
