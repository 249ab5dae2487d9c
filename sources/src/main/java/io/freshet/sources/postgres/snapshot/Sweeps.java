package io.freshet.sources.postgres.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Names;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.TableSweep;
import io.freshet.sources.postgres.slot.TableSweep.Pass;
import io.freshet.sources.reload.Sweep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sweeps a session's tables. Each has its own {@link TableSweep}, so none sets another back. */
final class Sweeps {
  private static final long SHORTEST_REST_NANOS = Duration.ofSeconds(2).toNanos();

  private final Session session;
  private long nextLookAt = System.nanoTime();

  Sweeps(Session session) {
    this.session = session;
  }

  /** Takes one pass over a table, or the rest of one, if it is behind. */
  void catchUp(Table table) throws InterruptedException {
    Epoch epoch = session.update(same -> same);
    if (epoch.isBehind(table.group().id())) {
      String question = question(epoch);
      session.activity.enter(
          "snapshot",
          "looking for rows that are gone from "
              + table.name()
              + (question.isEmpty() ? "" : "; " + question));
      pass(table);
    }
  }

  /** Looks now and then at the tables whose takedowns stand, since the rows may have come back. */
  void lookAgainIfDue(Epoch epoch) throws InterruptedException {
    long began = System.nanoTime();
    if (began - nextLookAt < 0) {
      return;
    }
    for (Table table : session.catalog.readable()) {
      TableSweep sweep = epoch.sweepOf(table.group().id());
      if (sweep.standing() > 0 || sweep.ended() == null) {
        pass(table);
      }
    }
    nextLookAt =
        System.nanoTime() + Math.max(SHORTEST_REST_NANOS, 10 * (System.nanoTime() - began));
  }

  /** The epoch in the phase that its tables are in. All of them must have been copied. */
  Epoch settled(Epoch epoch) {
    if (epoch.phase() == Epoch.Phase.VOID
        || session.catalog.readable().stream()
            .anyMatch(table -> epoch.isBehind(table.group().id()))) {
      return epoch;
    }
    String question = question(epoch);
    return epoch.moved(
        epoch.phase(),
        question.isEmpty() ? Epoch.Phase.STREAM : Epoch.Phase.SWEEP_PAUSED,
        question);
  }

  /** What the user has to decide; empty if there is nothing. */
  private String question(Epoch epoch) {
    List<TableSweep> asking =
        session.catalog.readable().stream()
            .map(table -> table.group().id())
            .filter(epoch::asksAbout)
            .map(epoch::sweepOf)
            .filter(sweep -> sweep.standing() > 0)
            .toList();
    return asking.isEmpty()
        ? ""
        : ("%d takedowns, such as that of %s, have lost their rows without a DELETE. They stand,"
                + " and live changes go on. Put the rows back, or resume the source to lift them")
            .formatted(
                asking.stream().mapToLong(TableSweep::standing).sum(),
                requireNonNull(asking.getLast().ended()).example());
  }

  /** It stops early if an operator or the audit replaces the pass. */
  private void pass(Table table) throws InterruptedException {
    int group = table.group().id();
    TableSweep saved = session.update(epoch -> epoch.sweeping(group)).sweepOf(group);
    long savedAt = System.nanoTime();
    Pass pass = requireNonNull(saved.running());
    while (true) {
      List<ItemId> standing = new ArrayList<>();
      Sweep.Cursor next = page(table, pass, standing);
      if (!standing.isEmpty()) {
        String example =
            Names.quote(Iterables.getLast(standing).toString()) + " in " + table.name();
        pass = pass.finding(standing.size(), example);
      }
      if (next == null) {
        var _ = replace(group, saved, new TableSweep(pass.at(Sweep.Cursor.START), null));
        return;
      }
      pass = pass.at(next);
      if (System.nanoTime() - savedAt > TableCopy.CHECKPOINT_GAP_NANOS) {
        if (!replace(group, saved, saved.running(pass))) {
          return;
        }
        saved = saved.running(pass);
        savedAt = System.nanoTime();
      }
    }
  }

  private boolean replace(int group, TableSweep expected, TableSweep next)
      throws InterruptedException {
    return session
        .update(epoch -> epoch.sweepOf(group).equals(expected) ? epoch.with(group, next) : epoch)
        .sweepOf(group)
        .equals(next);
  }

  /**
   * @param standing gains the takedowns that stay without their rows
   */
  private Sweep.@Nullable Cursor page(Table table, Pass pass, List<ItemId> standing)
      throws InterruptedException {
    Version floor = pass.floor().version();
    if (table.childKey() != null) {
      return new ChildSweep(session, table.group(), floor)
          .page(pass.cursor(), pass.pardons(), standing);
    }
    LeftBehind rows = new LeftBehind(floor, Sweep.mayHide(session.context, table.group()));
    Sweep.Standing judge =
        takedowns -> {
          if (pass.pardons()) {
            return takedowns.entrySet().stream()
                .map(each -> rows.pardon(each.getKey(), each.getValue()))
                .toList();
          }
          standing.addAll(takedowns.keySet());
          return List.of();
        };
    return new Sweep(session.context, session.activity, table.group(), rows, judge)
        .page(pass.cursor(), Sweep.Scope.GONE)
        .next();
  }
}
