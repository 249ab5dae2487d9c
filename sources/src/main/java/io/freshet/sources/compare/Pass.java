package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One reading of a source's tables, or of a part of them, on one connection. */
final class Pass {
  /** A comparison leaves most of the node's cores to changes and searches. */
  private static final int PAGES_AT_ONCE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

  private static final int CELLS_A_PAGE = 10_000;
  private static final int ROWLESS_AT_ONCE = 1000;
  private static final int MOST_REPEATED = 100_000;

  /**
   * Where a reading of all fields goes on.
   *
   * @param after the key of the last row that was read; empty at the table's start
   */
  record Cursor(String table, List<String> after) {
    static final Cursor START = new Cursor("", List.of());
  }

  /** A page's rows, once they were held against staging. */
  private record Held(List<TableRow> all, List<TableRow> differing) {}

  /** Hears how a pass goes. */
  interface Listener extends Passing.Listener, Repairs.Alarm {
    void goesOn(Tally tally) throws InterruptedException;
  }

  private interface Visitor {
    void visit(ItemId id) throws IOException;
  }

  final Tally tally = new Tally();

  private final Subject subject;
  private final Feed feed;
  private final Listener listener;
  private final Passing passing;
  private final Differences differences;
  private final Repairs repairs;
  private final Suspects suspects;
  private final Set<ItemId> repeated;
  private final NavigableMap<String, Table> tables = new TreeMap<>();

  /**
   * @param repeated the ids that several rows have, which a comparison of ids finds out
   */
  Pass(
      Subject subject,
      Connection connection,
      Feed feed,
      List<Feed.Captured> sent,
      Listener listener,
      Set<ItemId> repeated)
      throws SQLException, IOException, InterruptedException {
    this.subject = subject;
    this.feed = feed;
    this.listener = listener;
    this.repeated = repeated;
    Set<ConnectorSettings> connectors = new HashSet<>();
    for (Feed.Captured captured : sent) {
      tables.put(captured.topic() + " " + captured.table(), new Table(connection, feed, captured));
      connectors.add(captured.connector());
    }
    passing =
        new Passing(new Server(connection, Dialect.of(connection)), feed, connectors, listener);
    differences = new Differences(subject, feed.ownPlaces());
    repairs = new Repairs(subject, differences, listener, tally);
    suspects = new Suspects(subject, passing, differences, repairs, tally, repeated);
  }

  /**
   * Waits for the moment to begin, and says whether the stream has passed that. Any event that
   * changes a cell during the pass is then newer than whatever was lost before it.
   *
   * @param wantsThat whether to wait for that if the stream is busy, and so takes only a moment
   * @param needsThat whether to wait for it in any case
   */
  boolean begin(boolean wantsThat, boolean needsThat)
      throws SQLException, IOException, InterruptedException {
    passing.awaitEndOfCopy();
    boolean waits = needsThat || (wantsThat && passing.isBusy());
    if (waits) {
      passing.awaitStream(passing.goal(), () -> false);
    } else {
      feed.awaitStaged();
    }
    return waits;
  }

  /** Compares the ids of both sides, and the fields that can hide. It gives the number of rows. */
  long compareIds() throws SQLException, IOException, InterruptedException {
    Contradictions contradictions = new Contradictions(subject);
    repairs.askThrough(contradictions);
    requireColumnsOf(subject.hidingFields());
    Context context = subject.context();
    Fence fence = Task.await(context.staging().fence());
    passing.awaitServer();
    try (IdSet seen = new IdSet(context.scratch().get())) {
      Set<ItemId> repeatedNow = new HashSet<>();
      Visitor noting =
          id -> {
            if (!seen.add(id) && repeatedNow.size() < MOST_REPEATED) {
              repeatedNow.add(id);
              repeated.add(id);
            }
          };
      var _ = compare(Cursor.START, Long.MAX_VALUE, subject.hidingFields(), noting);
      suspects.examine();
      seekRowless(seen, fence);
      suspects.settle();
      repeated.retainAll(repeatedNow);
    }
    if (Task.await(context.staging().fence()).sequences().size() != fence.sequences().size()) {
      throw new UnavailableException(
          "a shard was split during the comparison, so that starts again");
    }
    contradictions.publish();
    return tally.compared;
  }

  /** Compares every field of about so many rows, and says where to go on; null after the last. */
  @Nullable Cursor compareFields(Cursor from, long rows)
      throws SQLException, IOException, InterruptedException {
    requireColumnsOf(subject.allFields());
    passing.awaitServer();
    Cursor next = compare(from, rows, subject.allFields(), _ -> {});
    suspects.settle();
    return next;
  }

  /** A column that has gone says nothing of a field, and must not empty it. */
  private void requireColumnsOf(Set<Integer> fields) {
    for (FieldSpec field : subject.group().fields()) {
      String column = feed.columns().byField().get(field.id());
      if (column != null && fields.contains(field.id())) {
        if (tables.values().stream().noneMatch(table -> table.has(column))) {
          throw new InvalidInputException(
              "the login sees no column %s for the field %s; correct the source's paths, or let it read the column"
                  .formatted(Names.quote(column), field.name()));
        }
        if (tables.values().stream()
            .anyMatch(table -> table.likenessOf(field.id()) == Likeness.UNKNOWN)) {
          tally.noteUnchecked(
              "the field %s is not compared, since it is not known how Debezium spells its column"
                  .formatted(field.name()));
        }
      }
    }
  }

  /** It reads on while other threads hold the earlier pages against staging. */
  private @Nullable Cursor compare(Cursor from, long rows, Set<Integer> fields, Visitor visitor)
      throws SQLException, IOException, InterruptedException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            PAGES_AT_ONCE, Thread.ofPlatform().daemon().name("compare-page").factory());
    Deque<Future<Held>> held = new ArrayDeque<>();
    try {
      Cursor next = from;
      while (next != null && tally.compared < rows) {
        Map.Entry<String, Table> table = tables.ceilingEntry(next.table());
        if (table == null) {
          next = null;
          break;
        }
        Table.Page page =
            table
                .getValue()
                .after(table.getKey().equals(next.table()) ? next.after() : List.of(), fields);
        tally.compared += page.size();
        held.add(threads.submit(() -> hold(page.rows().read(), fields)));
        if (held.size() > PAGES_AT_ONCE) {
          take(Task.await(held.remove()), visitor);
        }
        String following = tables.higherKey(table.getKey());
        next =
            page.last() != null
                ? new Cursor(table.getKey(), page.last())
                : following == null ? null : new Cursor(following, List.of());
      }
      while (!held.isEmpty()) {
        take(Task.await(held.remove()), visitor);
      }
      return next;
    } finally {
      threads.shutdownNow();
    }
  }

  private Held hold(List<TableRow> page, Set<Integer> fields) throws InterruptedException {
    List<TableRow> rows = page.stream().filter(row -> row.item() != null).toList();
    Map<ItemId, Row> stored = subject.read(rows.stream().map(TableRow::id).toList());
    return new Held(
        page,
        rows.stream()
            .filter(row -> differences.differs(row, requireNonNull(stored.get(row.id())), fields))
            .toList());
  }

  private void take(Held page, Visitor visitor)
      throws SQLException, IOException, InterruptedException {
    for (TableRow row : page.all()) {
      if (row.item() != null) {
        visitor.visit(row.id());
      } else if (!row.flaw().isEmpty()) {
        tally.noteUnchecked("a row names no item: " + row.flaw());
      }
    }
    suspects.add(page.differing());
    listener.goesOn(tally);
  }

  /**
   * A row that is there throughout a pass is seen by it. So a cell from before the fence, whose id
   * was not seen, has lost its row unless the stream brings an event for it.
   */
  private void seekRowless(IdSet seen, Fence fence)
      throws SQLException, IOException, InterruptedException {
    Context context = subject.context();
    GroupSpec group = subject.group();
    Map<ItemId, Long> unseen = new LinkedHashMap<>();
    for (Sweep.Cursor cursor = Sweep.Cursor.START; cursor != null; ) {
      Staging.Page page =
          Task.await(
              context.staging().scanMarks(cursor.shard(), group.id(), cursor.from(), CELLS_A_PAGE));
      for (Staging.Item item : page.items()) {
        ItemId id = requireNonNullElse(item.parentName(), item.id());
        // An item's copy of its parent follows the parent by itself.
        if ((group.link() != null) == (item.parentName() != null)
            && !seen.contains(id)
            && !item.row().isDeleted()
            && differences.mayNeedARow(item.row().cell(group.id()))) {
          unseen.put(id, context.staging().sequenceOf(fence, cursor.shard()));
        }
      }
      cursor = cursor.after(page, context);
      if (cursor == null || unseen.size() >= CELLS_A_PAGE) {
        suspectRowless(unseen);
        unseen.clear();
      }
    }
  }

  /**
   * @param fences by id, the fence's sequence in its shard
   */
  private void suspectRowless(Map<ItemId, Long> fences)
      throws SQLException, IOException, InterruptedException {
    for (List<ItemId> ids : Iterables.partition(fences.keySet(), ROWLESS_AT_ONCE)) {
      Map<ItemId, Row> rowless = new LinkedHashMap<>();
      subject
          .read(ids)
          .forEach((id, stored) -> {
            Cell cell = stored.cell(subject.group().id());
            if (!differences.lacksItsRow(stored)) {
              if (differences.isOfARequest(cell) && !differences.isOwn(cell)) {
                tally.noteUnchecked(
                    "some values that requests wrote have no row in the table, and are kept");
              }
            } else if (cell.changedAt() > requireNonNull(fences.get(id))) {
              tally.excused++;
            } else {
              rowless.put(id, stored);
            }
          });
      suspects.addRowless(rowless);
    }
  }
}
