package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.sources.postgres.catalog.ChildKey;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.RecentCommits;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Visibility;
import io.freshet.sources.postgres.slot.Watermark;
import io.freshet.sources.support.Target;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a change of a child table without a key its item's whole list, in place of a debt that a
 * busy item would never get paid. A reading is exactly what the last change that it showed has
 * left, unless it missed an earlier one. That is known once the log has passed the reading.
 *
 * <p>Until then all later changes wait too, so nothing is reordered. No value rests on the wait: if
 * it grows too long or too large, the changes go on as they are, and the lists are owed.
 */
final class KeylessLists {
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_WEIGHT = 4 << 20;

  /** One transaction's changes of one item. */
  private record Waiting(List<LoggedRow> rows, long commit, long weight, long since) {}

  /** An announcement among them that no look has shown yet. */
  private record Debt(Waiting among, LoggedRow row, Change.Announce announcement) {
    Target target() {
      return Target.of(announcement);
    }
  }

  /**
   * @param readings by group
   * @param firstMissed the first commit that it does not show, of those delivered before it
   */
  private record Look(
      Set<Target> asked,
      Map<Integer, KeylessReading> readings,
      Visibility visibility,
      long firstMissed) {}

  private final Session session;
  private final Glances glances;
  private final Lookahead next;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Debt> debts = new ArrayDeque<>();
  private @Nullable Look look;
  private long weight;

  KeylessLists(Session session, Glances glances, Lookahead next) {
    this.session = session;
    this.glances = glances;
    this.next = next;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** The position before which no commit has a change that waits. */
  long firstCommit() {
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().commit();
  }

  /** Takes one transaction's changes of one item. */
  void add(List<LoggedRow> rows) throws InterruptedException {
    if (rows.isEmpty() || (waiting.isEmpty() && rows.stream().noneMatch(this::owesAList))) {
      next.add(rows);
      return;
    }
    Waiting added =
        new Waiting(
            new ArrayList<>(rows),
            rows.getFirst().commit(),
            rows.stream().mapToLong(KeylessLists::weightOf).sum(),
            System.nanoTime());
    waiting.add(added);
    weight += added.weight();
    for (LoggedRow row : rows) {
      if (row.given() instanceof Change.Announce announcement && owesAList(row)) {
        debts.add(new Debt(added, row, announcement));
      }
    }
    if (weight > MAX_WEIGHT) {
      releaseAll();
    }
  }

  private boolean owesAList(LoggedRow row) {
    ChildKey key = row.row().table().childKey();
    return key != null
        && key.isMissing()
        && session.findsChildren(row.group())
        && row.given() instanceof Change.Announce
        && !row.row().table().isBroken()
        && !session.epoch.inherits(row.commit());
  }

  private static long weightOf(LoggedRow row) {
    return 200 + row.row().weight() + (row.given() == null ? 0 : row.given().valueBytes());
  }

  /** Hands on what need not wait, now that every change before this position has been added. */
  void reached(long position) throws InterruptedException {
    if (look != null && position >= look.visibility().logEnd()) {
      settle(look);
      look = null;
      release();
    }
    if (waiting.isEmpty()) {
      return;
    }
    if (look == null) {
      look = glances.take(this::look);
    }
    if (look == null || System.nanoTime() - waiting.element().since() > LONGEST_WAIT_NANOS) {
      releaseAll();
    }
  }

  void releaseAll() throws InterruptedException {
    look = null;
    debts.clear();
    release();
  }

  private void release() throws InterruptedException {
    long end = debts.isEmpty() ? Long.MAX_VALUE : debts.element().among().commit();
    while (firstCommit() < end) {
      Waiting first = waiting.remove();
      weight -= first.weight();
      next.add(first.rows());
    }
  }

  private Look look(Connection connection) throws SQLException, InterruptedException {
    RecentCommits delivered = session.recentCommits.copy();
    Visibility visibility = Visibility.of(connection);
    session.recentCommits.forgetShown(visibility);
    Set<Target> asked = new LinkedHashSet<>(debts.stream().map(Debt::target).toList());
    Map<Integer, KeylessReading> readings = new HashMap<>();
    for (Table table : session.tables) {
      int group = table.group().id();
      List<ItemId> items =
          asked.stream().filter(each -> each.group() == group).map(Target::id).toList();
      if (!items.isEmpty()) {
        readings.put(group, KeylessReading.of(session, connection, table, items));
      }
    }
    // Without it, an idle log would pass the reading only with the next heartbeat.
    var _ = Watermark.mark(connection);
    return new Look(asked, readings, visibility, delivered.firstMissedBy(visibility));
  }

  private void settle(Look look) {
    Set<Target> missed = new HashSet<>();
    Map<Target, List<Debt>> shown = new HashMap<>();
    for (int left = debts.size(); left > 0; left--) {
      Debt debt = debts.remove();
      if (!look.asked().contains(debt.target()) || !look.visibility().shows(debt.row().xid())) {
        missed.add(debt.target());
        debts.add(debt);
      } else if (missed.contains(debt.target())) {
        shown.remove(debt.target());
        debts.add(debt);
      } else {
        shown.computeIfAbsent(debt.target(), _ -> new ArrayList<>()).add(debt);
      }
    }
    shown.values().forEach(ofOneList -> pay(ofOneList, look));
  }

  /**
   * The earlier ones are still announced, in the same atomic write unless a change lies between.
   */
  private static void pay(List<Debt> shown, Look look) {
    Debt last = shown.getLast();
    int group = last.row().group();
    Change list = requireNonNull(look.readings().get(group)).replacing(last.announcement());
    if (list == null || last.row().commit() >= look.firstMissed()) {
      return;
    }
    shown.forEach(debt -> debt.among().rows().removeIf(row -> row.group() == group));
    shown.subList(0, shown.size() - 1).forEach(debt -> debt.among().rows().add(debt.row()));
    last.among().rows().add(new LoggedRow(last.row().row(), last.row().xid(), false, list));
  }
}
