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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One reading of a source's tables, or of a part of them, on one connection and one thread. */
final class Pass {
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

  final Tally tally = new Tally();

  private final Subject subject;
  private final Feed feed;
  private final Passing passing;
  private final Differences differences;
  private final Suspects suspects;
  private final Set<ItemId> repeated;
  private final NavigableMap<String, Table> tables = new TreeMap<>();

  /**
   * @param contradictions null unless it is to compare ids
   * @param repeated the ids that several rows have, which a comparison of ids finds out
   */
  Pass(
      Subject subject,
      Connection connection,
      Feed feed,
      Passing.Listener listener,
      Repairs.Alarm alarm,
      @Nullable Contradictions contradictions,
      Set<ItemId> repeated)
      throws SQLException, IOException, InterruptedException {
    this.subject = subject;
    this.feed = feed;
    this.repeated = repeated;
    Set<ConnectorSettings> connectors = new HashSet<>();
    for (Feed.Captured captured : feed.tables(connection)) {
      tables.put(captured.topic() + " " + captured.table(), new Table(connection, feed, captured));
      connectors.add(captured.connector());
    }
    passing =
        new Passing(new Server(connection, Dialect.of(connection)), feed, connectors, listener);
    differences = new Differences(subject, feed.ownPlaces());
    Repairs repairs = new Repairs(subject, differences, contradictions, alarm, tally);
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

  /** Compares the ids of both sides, and the fields that can hide. */
  void compareIds() throws SQLException, IOException, InterruptedException {
    requireColumnsOf(subject.hidingFields());
    Context context = subject.context();
    Fence fence = Task.await(context.staging().fence());
    passing.awaitServer();
    try (IdSet seen = new IdSet(context.scratch().get())) {
      Set<ItemId> repeatedNow = new HashSet<>();
      for (Table table : tables.values()) {
        for (List<String> last = List.of(); last != null; ) {
          Table.Page page = table.after(last, subject.hidingFields());
          for (TableRow row : page.rows()) {
            if (row.item() != null && !seen.add(row.id()) && repeatedNow.size() < MOST_REPEATED) {
              repeatedNow.add(row.id());
              repeated.add(row.id());
            }
          }
          compare(page.rows(), subject.hidingFields());
          last = page.last();
        }
      }
      suspects.examine();
      seekRowless(seen, fence);
      suspects.settle();
      repeated.retainAll(repeatedNow);
    }
    if (Task.await(context.staging().fence()).sequences().size() != fence.sequences().size()) {
      throw new UnavailableException(
          "a shard was split during the comparison, so that starts again");
    }
  }

  /** Compares every field of about so many rows, and says where to go on; null after the last. */
  @Nullable Cursor compareFields(Cursor from, long rows)
      throws SQLException, IOException, InterruptedException {
    requireColumnsOf(subject.allFields());
    passing.awaitServer();
    for (Map.Entry<String, Table> table : tables.tailMap(from.table(), true).entrySet()) {
      List<String> last = table.getKey().equals(from.table()) ? from.after() : List.of();
      while (last != null) {
        if (tally.compared >= rows) {
          suspects.settle();
          return new Cursor(table.getKey(), last);
        }
        Table.Page page = table.getValue().after(last, subject.allFields());
        compare(page.rows(), subject.allFields());
        last = page.last();
      }
    }
    suspects.settle();
    return null;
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

  private void compare(List<TableRow> page, Set<Integer> fields)
      throws SQLException, IOException, InterruptedException {
    List<TableRow> rows = new ArrayList<>();
    for (TableRow row : page) {
      if (row.item() != null) {
        rows.add(row);
      } else if (!row.flaw().isEmpty()) {
        tally.noteUnchecked("a row names no item: " + row.flaw());
      }
    }
    tally.compared += page.size();
    Map<ItemId, Row> stored = subject.read(rows.stream().map(TableRow::id).toList());
    rows.removeIf(row -> !differences.differs(row, requireNonNull(stored.get(row.id())), fields));
    suspects.add(rows);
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
