package io.freshet.sources.postgres.log;

import io.freshet.model.Change;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The items with a row that had changed again by the time it was read. Such an item's changes wait
 * here, in their order, until the log has reached the change that left the row as it was read. That
 * one is then whole, so a row that never rests is still served. What the same transaction did to
 * the item before waits with it, or the item would show half of that transaction meanwhile.
 *
 * <p>No value rests on the wait. If it grows too long or too large, or the row is deleted, the
 * changes go on as they are, and the group is owed.
 */
final class HotItems {
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_WEIGHT = 4 << 20;

  /** Any further parent of a round counts as pardoned, since each read holds the stream up. */
  private static final int MOST_PARENTS_READ = 4;

  /**
   * @param linkedGroup -1 unless the id is a parent's
   */
  private record Key(@Nullable String id, int linkedGroup) {
    static Key of(LoggedRow logged) {
      boolean isParent = logged.row().table().group().link() != null;
      return new Key(logged.row().idText(), isParent ? logged.group() : -1);
    }
  }

  private static final class Wait {
    final Sighting sighting;
    final long firstCommit;
    final long since = System.nanoTime();
    final List<LoggedRow> changes = new ArrayList<>();

    /** The place among them of the sighted row's last change so far. */
    int last;

    long weight;

    Wait(List<LoggedRow> before, LoggedRow sighted, Sighting sighting) {
      this.sighting = sighting;
      firstCommit = sighted.commit();
      changes.addAll(before);
      changes.add(sighting instanceof FamilySighting ? sighting.complete(sighted) : sighted);
      last = before.size();
      weight = sighting.weight();
      changes.forEach(change -> weight += change.row().weight());
    }

    /** Whether the sighted row's last change is the newest, and its transaction's only one. */
    boolean endsWithItsRowAlone() {
      return last == changes.size() - 1
          && (last == 0 || changes.get(last - 1).commit() != changes.get(last).commit());
    }

    boolean isOfItsRow(LoggedRow logged) {
      return logged.group() == changes.get(last).group();
    }
  }

  private final Sink sink;

  /** Oldest first. */
  private final SequencedMap<Key, Wait> waits = new LinkedHashMap<>();

  /** One transaction's changes of one item, which go on unless its next change must wait. */
  private final List<LoggedRow> leaving = new ArrayList<>();

  private long weight;

  private int parentsRead;

  HotItems(Sink sink) {
    this.sink = sink;
  }

  boolean isEmpty() {
    return waits.isEmpty();
  }

  /** The position before which no commit has a change that waits. */
  long firstCommit() {
    return waits.isEmpty() ? Long.MAX_VALUE : waits.firstEntry().getValue().firstCommit;
  }

  /**
   * Takes a change of a row whose sighting waits for it. The first change that the sighting did not
   * show ends the wait instead, and is not taken.
   *
   * @return the change as it is to go on; null if it was taken
   */
  @Nullable LoggedRow follow(LoggedRow logged) throws InterruptedException {
    releaseItemsIfPardon(logged);
    Key key = waits.isEmpty() ? null : Key.of(logged);
    Wait wait = key == null ? null : waits.get(key);
    if (key == null || wait == null || !wait.isOfItsRow(logged)) {
      return logged;
    }
    if (!wait.sighting.visibility().shows(logged.xid())) {
      // One row's changes show in their order.
      Set<String> changed = FamilySighting.keysIn(logged);
      boolean hasPassed = logged.commit() >= wait.sighting.visibility().logEnd();
      settle(key, wait, child -> hasPassed || changed.contains(child));
      return logged;
    }
    if (logged.given() instanceof Change.Children && !isTakedown(logged)) {
      // The sink joins them, so a child that is owed in one and whole in the next is never pending.
      append(wait, wait.sighting.complete(logged));
      return null;
    }
    if (logged.given() != null || isTakedown(logged) || wait.sighting instanceof FamilySighting) {
      release(key);
      return logged;
    }
    LoggedRow unread = new LoggedRow(logged.row(), logged.xid(), logged.row().isPartial());
    if (!unread.mustBeRead() || wait.sighting.completes(unread)) {
      release(key);
      return unread.mustBeRead() ? wait.sighting.complete(unread) : unread;
    }
    if (wait.endsWithItsRowAlone()
        && !unread.row().isCreation()
        && !wait.changes.getLast().row().isCreation()) {
      // Both would only be announced.
      weigh(wait, -wait.changes.removeLast().row().weight());
    }
    wait.last = wait.changes.size();
    append(wait, unread);
    return null;
  }

  /** Otherwise an item would show what it said before the edit that earned its parent's pardon. */
  private void releaseItemsIfPardon(LoggedRow logged) throws InterruptedException {
    if (waits.isEmpty() || Key.of(logged).linkedGroup() < 0) {
      return;
    }
    List<Key> items = waits.keySet().stream().filter(key -> key.linkedGroup() < 0).toList();
    if (!items.isEmpty()
        && logged.row().table().mapping().isJudged()
        && !logged.row().hides()
        && (++parentsRead > MOST_PARENTS_READ
            || sink.mayBeBanned(new Target(logged.row().id(), logged.group())))) {
      for (Key item : items) {
        release(item);
      }
    }
  }

  /**
   * Hands a change to the sink by the next {@link #flush}, unless it must wait.
   *
   * @param later its row as a later change may have left it; null if there is none to wait for
   */
  void add(LoggedRow logged, @Nullable Sighting later) throws InterruptedException {
    Wait wait = waits.isEmpty() ? null : waits.get(Key.of(logged));
    if (wait != null && !isTakedown(logged)) {
      append(wait, logged);
      return;
    }
    if (wait != null) {
      release(Key.of(logged));
    }
    handOn(logged);
    // A takedown waits for nothing, and hides its item whether the rest is whole or owed.
    if (later != null && leaving.stream().noneMatch(HotItems::isTakedown)) {
      leaving.removeLast();
      wait = new Wait(leaving, logged, later);
      leaving.clear();
      waits.put(Key.of(logged), wait);
      weight += wait.weight;
    }
  }

  /** Ends the waits that are over, now that every change before this position has been added. */
  void reached(long position) throws InterruptedException {
    parentsRead = 0;
    while (!waits.isEmpty()) {
      Key key = waits.firstEntry().getKey();
      Wait wait = waits.firstEntry().getValue();
      if (position >= wait.sighting.visibility().logEnd()) {
        settle(key, wait, _ -> true);
      } else if (System.nanoTime() - wait.since > LONGEST_WAIT_NANOS) {
        release(key);
      } else {
        break;
      }
    }
    flush();
  }

  void releaseAll() throws InterruptedException {
    while (!waits.isEmpty()) {
      release(waits.firstEntry().getKey());
    }
    flush();
  }

  /** Call it once a transaction has no further change of the last item. */
  void flush() throws InterruptedException {
    // The log has not yet told whose rows the sightings are, so the oldest go on as owed.
    while (weight > MAX_WEIGHT) {
      release(waits.firstEntry().getKey());
    }
    sendLeaving();
  }

  private void sendLeaving() throws InterruptedException {
    sink.takeTogether(leaving.stream().map(LoggedRow::reading).toList());
    leaving.clear();
  }

  private void handOn(LoggedRow logged) throws InterruptedException {
    if (!leaving.isEmpty()
        && (leaving.getLast().commit() != logged.commit()
            || !Key.of(leaving.getLast()).equals(Key.of(logged)))) {
      sendLeaving();
    }
    leaving.add(logged);
  }

  private void append(Wait wait, LoggedRow logged) {
    wait.changes.add(logged);
    weigh(wait, logged.row().weight());
  }

  private void weigh(Wait wait, long more) {
    wait.weight += more;
    weight += more;
  }

  /**
   * The row has no further change that the sighting showed.
   *
   * @param isOver by their keys, the children of which that is known
   */
  private void settle(Key key, Wait wait, Predicate<String> isOver) throws InterruptedException {
    LoggedRow last = wait.changes.get(wait.last);
    if (wait.sighting instanceof RowSighting row && row.agreesWith(last)) {
      wait.changes.set(wait.last, row.complete(last));
    } else if (wait.sighting instanceof FamilySighting family) {
      family.completeLast(wait.changes, last.group(), isOver);
    }
    release(key);
  }

  private void release(Key key) throws InterruptedException {
    Wait wait = waits.remove(key);
    if (wait != null) {
      weight -= wait.weight;
      for (LoggedRow change : wait.changes) {
        handOn(change);
      }
    }
  }

  private static boolean isTakedown(LoggedRow logged) {
    GroupSpec group = logged.row().table().group();
    return switch (logged.given()) {
      case null -> !group.serveStale() && logged.row().hides();
      case Change.Remove _ -> group.required();
      case Change.Children some when logged.mustBeRead() ->
          some.children().stream()
              .anyMatch(child -> logged.row().table().mapping().hides(child.fields()));
      case Change other -> other.deletes() || logged.row().table().mapping().isJudged();
    };
  }
}
