package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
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

  /**
   * Where a reading of all fields goes on.
   *
   * @param after the key of the last row that was read; empty at the table's start
   */
  record Cursor(String table, List<String> after) {
    static final Cursor START = new Cursor("", List.of());
  }

  /** Hears how a pass goes. */
  interface Listener extends Passing.Listener, Repairs.Alarm {
    void goesOn(Tally tally) throws InterruptedException;
  }

  /** What becomes of the rows that name items. */
  private interface Use {
    /** Gives those of one page that are to be taken. It runs on other threads. */
    default List<TableRow> sift(List<TableRow> rows) throws InterruptedException {
      return rows;
    }

    void take(TableRow row) throws SQLException, IOException, InterruptedException;
  }

  /**
   * @param flaws why some rows of its page name no item
   */
  private record Sifted(List<TableRow> rows, List<String> flaws) {}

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
    Server server = new Server(connection, Dialect.of(connection));
    for (ConnectorSettings connector : connectors) {
      server.requireLogOf(connector);
    }
    passing = new Passing(server, feed, connectors, listener);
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
    try (Inventory inventory = new Inventory(subject, List.copyOf(tables.values()))) {
      var _ = read(Cursor.START, Long.MAX_VALUE, subject.hidingFields(), inventory::add);
      repeated.addAll(inventory.repeated);
      repeated.retainAll(inventory.repeated);
      inventory.tickOff(fence, differences, suspects, tally);
      inventory.forTheRest(this::suspect);
    }
    suspects.settle();
    contradictions.publish();
    return tally.compared;
  }

  /** Compares every field of about so many rows, and says where to go on; null after the last. */
  @Nullable Cursor compareFields(Cursor from, long rows)
      throws SQLException, IOException, InterruptedException {
    requireColumnsOf(subject.allFields());
    passing.awaitServer();
    Set<Integer> fields = subject.allFields();
    Use comparing =
        new Use() {
          @Override
          public List<TableRow> sift(List<TableRow> page) throws InterruptedException {
            Map<ItemId, Row> stored = subject.read(page.stream().map(TableRow::id).toList());
            return page.stream()
                .filter(
                    row -> differences.differs(row, requireNonNull(stored.get(row.id())), fields))
                .toList();
          }

          @Override
          public void take(TableRow row) throws SQLException, IOException, InterruptedException {
            suspect(row.table(), row.key(), row.id());
          }
        };
    Cursor next = read(from, rows, fields, comparing);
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

  private void suspect(Table table, List<String> key, ItemId id)
      throws SQLException, IOException, InterruptedException {
    suspects.add(table, key, id);
    listener.goesOn(tally);
  }

  /** It reads on while other threads turn the earlier pages into values. */
  private @Nullable Cursor read(Cursor from, long rows, Set<Integer> fields, Use use)
      throws SQLException, IOException, InterruptedException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            PAGES_AT_ONCE, Thread.ofPlatform().daemon().name("compare-page").factory());
    Deque<Future<Sifted>> pages = new ArrayDeque<>();
    try {
      Cursor next =
          tables.containsKey(from.table()) ? from : startOf(tables.ceilingKey(from.table()));
      while (next != null && tally.compared < rows) {
        Table.Page page = requireNonNull(tables.get(next.table())).after(next.after(), fields);
        tally.compared += page.size();
        pages.add(threads.submit(() -> sift(page.rows().read(), use)));
        if (pages.size() > PAGES_AT_ONCE) {
          take(Task.await(pages.remove()), use);
        }
        next =
            page.last() != null
                ? new Cursor(next.table(), page.last())
                : startOf(tables.higherKey(next.table()));
      }
      while (!pages.isEmpty()) {
        take(Task.await(pages.remove()), use);
      }
      return next;
    } finally {
      threads.shutdownNow();
    }
  }

  private static @Nullable Cursor startOf(@Nullable String table) {
    return table == null ? null : new Cursor(table, List.of());
  }

  private static Sifted sift(List<TableRow> page, Use use) throws InterruptedException {
    return new Sifted(
        use.sift(page.stream().filter(row -> row.item() != null).toList()),
        page.stream()
            .filter(row -> row.item() == null && !row.flaw().isEmpty())
            .map(TableRow::flaw)
            .toList());
  }

  private void take(Sifted page, Use use) throws SQLException, IOException, InterruptedException {
    page.flaws().forEach(flaw -> tally.noteUnchecked("a row names no item: " + flaw));
    for (TableRow row : page.rows()) {
      use.take(row);
    }
    listener.goesOn(tally);
  }
}
