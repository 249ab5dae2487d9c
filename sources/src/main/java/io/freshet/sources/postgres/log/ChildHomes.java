package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.children.OwnRow;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.wire.PgOutput;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the items of children that the log names only by their keys. It reads each round of the log
 * before {@link LogReader} does, and needs one write and one read of staging for all of it.
 *
 * <p>A change reaches the child's own row before any item. That row keeps the items that the child
 * has left until they are known to have heard, so the log can be read again after any crash.
 */
final class ChildHomes {
  /** One that is not sent only costs the child's next change a needless removal. */
  private static final int MOST_WAITING = 100_000;

  /** A child's former items may be forgotten once staging has this commit. */
  private record Departure(long commit, Change change) {}

  /** What one round does to the own rows of one table. */
  private static final class Round {
    final List<Change> writes = new ArrayList<>();
    final Set<ItemId> named = new HashSet<>();

    /** The keys whose first change in the round may take them from an item. */
    final List<ItemId> sought = new ArrayList<>();
  }

  private final Session session;
  private final Relations relations;
  private final TableNames names;
  private final Queue<Departure> departures =
      new PriorityQueue<>(Comparator.comparingLong(Departure::commit));

  /** By group and key, the items that may list a child after the changes taken so far. */
  private final Map<Target, List<ItemId>> homes = new HashMap<>();

  private PgOutput.Begin transaction = new PgOutput.Begin(0, 0, 0);
  private long rowChanges;

  ChildHomes(Session session) {
    this.session = session;
    relations = new Relations(session.tables);
    names = new TableNames(session);
  }

  /** Call it with each round of messages, before any of them is applied. */
  void readAhead(List<PgOutput.Message> messages) throws SQLException, InterruptedException {
    Map<Integer, Round> rounds = new LinkedHashMap<>();
    for (PgOutput.Message message : messages) {
      switch (message) {
        case PgOutput.Begin begin -> {
          transaction = begin;
          rowChanges = 0;
        }
        case PgOutput.Relation relation -> relations.describe(relation);
        case PgOutput.RowChange change
            when transaction.commit() >= session.epoch.acknowledged() -> {
          Version version = session.epoch.versionOf(transaction, ++rowChanges);
          for (Layout layout : relations.layouts(change.oid())) {
            if (layout.namesChild(change) && layout.usesOwnRows() && isLive(layout)) {
              Round round = rounds.computeIfAbsent(layout.table().group().id(), _ -> new Round());
              note(round, layout, change, version);
            }
          }
        }
        default -> {}
      }
    }
    homes.clear();
    for (Map.Entry<Integer, Round> round : rounds.entrySet()) {
      settle(session.tableOf(round.getKey()), round.getValue());
    }
  }

  /** The reader gives the epoch up over a change of its own that is not as mapped. */
  private boolean isLive(Layout layout) throws SQLException {
    return session.epoch.inherits(transaction.commit())
        ? names.standingOf(layout, transaction) == TableNames.Standing.LIVE
        : layout.isAsMapped() && layout.flaw() == null;
  }

  private static void note(Round round, Layout layout, PgOutput.RowChange change, Version version) {
    int group = layout.table().group().id();
    Table.Tuple before = layout.tuple(change.before(), null, version);
    Table.Tuple after = layout.tuple(change.after(), before, version);
    ItemId oldKey = change.inserts() ? null : keyOf(before != null ? before : after);
    ItemId newKey = keyOf(after);
    if (oldKey != null && round.named.add(oldKey)) {
      round.sought.add(oldKey);
    }
    if (oldKey != null && !oldKey.equals(newKey)) {
      round.writes.add(new Change.Remove(oldKey, group, version));
    }
    if (newKey != null) {
      ItemId item = requireNonNull(after).item();
      round.named.add(newKey);
      round.writes.add(
          new Change.Put(
              newKey, group, version, item == null ? Fields.EMPTY : Fields.of(item.toString())));
    }
  }

  /** Null for no row, and for one of which the reader makes a dead letter. */
  private static @Nullable ItemId keyOf(Table.@Nullable Tuple row) {
    try {
      return row == null ? null : ItemId.of(row.childKey());
    } catch (InvalidInputException e) {
      return null;
    }
  }

  private void settle(Table table, Round round) throws InterruptedException {
    int group = table.group().id();
    var _ = contextOf(table).deliver(origin(), round.writes, session.activity);
    for (OwnRow row : OwnRow.read(session.plainContext(), group, round.sought).values()) {
      homes.put(new Target(row.key(), group), row.items());
      if (row.item() != null && !row.formerItems().isEmpty() && departures.size() < MOST_WAITING) {
        // When the log is read again, the row may know of a move that the reader has yet to reach.
        long commit =
            Math.max(transaction.commit(), requireNonNull(row.cell().highestShown()).part(1));
        departures.add(new Departure(commit, row.withFormerItems(List.of())));
      }
    }
  }

  /** The items that may list a child before the next change of it. */
  List<ItemId> of(int group, String key) {
    return homes.getOrDefault(new Target(ItemId.of(key), group), List.of());
  }

  /** Notes that a change has left the child with this item alone, or with none. */
  void moved(int group, String key, @Nullable ItemId item) {
    homes.put(new Target(ItemId.of(key), group), item == null ? List.of() : List.of(item));
  }

  /** Staging has every commit before this position. */
  void reached(long position) {
    Map<Integer, List<Change>> due = new HashMap<>();
    while (!departures.isEmpty() && departures.element().commit() < position) {
      Departure next = departures.remove();
      due.computeIfAbsent(next.change().group(), _ -> new ArrayList<>()).add(next.change());
    }
    due.forEach((group, changes) -> {
      var _ = WriteStep.send(contextOf(session.tableOf(group)), origin(), changes);
    });
  }

  private Context contextOf(Table table) {
    return session.plainContext().ofChildRows(table.group());
  }

  /** A live write keeps each child's changes in order, so no item that it passed is forgotten. */
  private Origin origin() {
    return Origin.live(session.activity.name());
  }
}
