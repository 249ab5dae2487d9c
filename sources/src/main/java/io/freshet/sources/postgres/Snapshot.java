package io.freshet.sources.postgres;

import com.google.common.collect.Iterables;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.config.Names;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.FirstReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the tables as bulk work, in short queries that resume after a crash, and then sweeps away
 * what earlier epochs left. It sweeps again after each truncation.
 */
final class Snapshot {
  private static final Duration PAUSE_POLL = Duration.ofMillis(500);
  private static final long SHORTEST_SWEEP_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private final Session session;
  private long nextSweepAt = System.nanoTime();
  private long standingTakedowns;
  private String example = "";

  Snapshot(Session session) {
    this.session = session;
  }

  void run() throws SQLException, InterruptedException {
    // Each was opened before this epoch began.
    List<Gap> gaps =
        session.context.gaps().ofSource(session.activity.name()).stream()
            .filter(this::isOfReadableTable)
            .toList();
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
      if (!gaps.isEmpty()
          && (epoch.phase() == Epoch.Phase.STREAM || epoch.phase() == Epoch.Phase.SWEEP_PAUSED)) {
        for (Gap gap : gaps) {
          session.context.awaitSearchable(gap.group());
          session.context.gaps().end(Proof.RELOAD, gap.group(), gaps);
        }
        for (Table table : session.catalog.readable()) {
          noteRead(table);
        }
        gaps = List.of();
      }
      switch (epoch.phase()) {
        case SNAPSHOT -> {
          copyTables(epoch.cursor());
          session.update(now -> now.moved(Epoch.Phase.SNAPSHOT, afterSnapshot(now), ""));
        }
        case SWEEP, SWEEP_APPROVED -> {
          session.activity.enter("snapshot", "looking for rows that are gone");
          sweep(epoch);
        }
        case SWEEP_PAUSED -> {
          session.restAs("paused", epoch.note());
          if (System.nanoTime() - nextSweepAt > 0) {
            sweep(epoch);
          } else {
            Thread.sleep(PAUSE_POLL);
          }
        }
        case STREAM -> {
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

  /** Nothing is older than a cluster's first snapshot. */
  private static Epoch.Phase afterSnapshot(Epoch epoch) {
    return epoch.number() == 1 && epoch.truncations().isEmpty()
        ? Epoch.Phase.STREAM
        : Epoch.Phase.SWEEP;
  }

  private void copyTables(Epoch.Cursor from) throws SQLException, InterruptedException {
    try (Connection connection = session.connect()) {
      List<Integer> done = new ArrayList<>(from.done());
      // No item is served before its owner's row, so none is served without its other rows.
      for (Table table :
          session.catalog.readable().stream()
              .sorted(Comparator.comparingInt(this::turnOf))
              .toList()) {
        if (!canHide(table)) {
          session.newItems.awaitRelease(session);
        }
        if (!done.contains(table.group().id())) {
          awaitOpenWriters(connection, table);
          String after = from.in(table, session.tables);
          List<Integer> before = List.copyOf(done);
          TableCopy.Checkpoint checkpoint =
              reached ->
                  session.update(
                      epoch -> epoch.at(new Epoch.Cursor(before, reached, table.group().id())));
          if (table.childKey() == null) {
            new TableCopy(session, connection, table, after).run(checkpoint);
          } else {
            new ChildCopy(session, connection, table).run(after, checkpoint);
          }
          done.add(table.group().id());
          session.update(epoch -> epoch.at(new Epoch.Cursor(List.copyOf(done))));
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

  /** Gives what the user has to decide; null if there is nothing. */
  private @Nullable String sweepTables(Epoch epoch) throws InterruptedException {
    standingTakedowns = 0;
    for (Table table : session.catalog.readable()) {
      if (table.childKey() != null) {
        new ChildSweep(session, table.group(), epoch.floor(table.group().id()))
            .run(epoch.phase() == Epoch.Phase.SWEEP_APPROVED, ids -> noteStanding(table, ids));
        continue;
      }
      LeftBehind rows =
          new LeftBehind(
              epoch.floor(table.group().id()), Sweep.mayHide(session.context, table.group()));
      Sweep.Standing standing =
          takedowns -> {
            if (epoch.phase() == Epoch.Phase.SWEEP_APPROVED) {
              return takedowns.entrySet().stream()
                  .map(each -> rows.pardon(each.getKey(), each.getValue()))
                  .toList();
            }
            noteStanding(table, takedowns.keySet());
            return List.of();
          };
      var _ =
          new Sweep(session.context, session.activity, table.group(), rows, standing)
              .run(Sweep.Scope.GONE);
    }
    return standingTakedowns == 0
        ? null
        : ("%d takedowns, such as that of %s, have lost their rows without a DELETE. They stand,"
                + " and live changes go on. Put the rows back, or resume the source to lift them")
            .formatted(standingTakedowns, example);
  }

  private void noteStanding(Table table, Collection<ItemId> takedowns) {
    standingTakedowns += takedowns.size();
    example = Names.quote(Iterables.getLast(takedowns).toString()) + " in " + table.name();
  }

  /** While it is paused it looks again now and then, since the rows may have come back. */
  private void sweep(Epoch epoch) throws InterruptedException {
    long began = System.nanoTime();
    String question = sweepTables(epoch);
    nextSweepAt =
        System.nanoTime() + Math.max(SHORTEST_SWEEP_GAP_NANOS, 10 * (System.nanoTime() - began));
    Epoch.Phase next = question == null ? Epoch.Phase.STREAM : Epoch.Phase.SWEEP_PAUSED;
    session.update(now ->
        now.truncations().equals(epoch.truncations())
            ? now.moved(epoch.phase(), next, Objects.requireNonNullElse(question, ""))
            : now);
  }
}
