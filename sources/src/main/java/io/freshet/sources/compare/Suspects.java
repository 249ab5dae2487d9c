package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Lineage;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The differences that may be changes on their way. One is confirmed if its cell was read, the
 * server then passed the stream, its row was then read, the stream then passed that moment, and the
 * cell is still the same. No event can then lie between the two.
 */
final class Suspects {
  /** So many are examined together, since each time may mean a wait for a replica. */
  private static final int AT_ONCE = 10_000;

  /** While no more than these wait, their cells are watched, which ends most waits at once. */
  private static final int FEW = 2000;

  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final int BYTES_OF_ONE = 300;
  private static final int WRITES_AT_ONCE = 4000;
  private static final long BYTES_AT_ONCE = 2 << 20;

  /** What any event of its row would change in a cell. A split or a mark changes none of it. */
  private record State(
      @Nullable Version shown,
      Change.@Nullable Place place,
      Lineage.Logged logged,
      boolean hasRow,
      @Nullable Version deletedAt) {
    static State of(Row row, int group) {
      Cell cell = row.cell(group);
      return new State(
          cell.highestShown(),
          cell.marks().rowAt(),
          cell.marks().lineage().logged(),
          cell.hasRow(),
          row.deletedAt());
    }
  }

  /**
   * @param row null if the table has none
   */
  private record Suspect(ItemId id, @Nullable TableRow row, State examined) {}

  private record Batch(Passing.Goal goal, List<Suspect> suspects, long bytes) {}

  private final Subject subject;
  private final Passing passing;
  private final Differences differences;
  private final Repairs repairs;
  private final Tally tally;
  private final Set<ItemId> repeated;
  private final Map<Table, Map<List<String>, ItemId>> gathered = new LinkedHashMap<>();
  private final Deque<Batch> waiting = new ArrayDeque<>();

  /**
   * @param repeated the ids that several rows have. Such a row counts only if it is a takedown
   */
  Suspects(
      Subject subject,
      Passing passing,
      Differences differences,
      Repairs repairs,
      Tally tally,
      Set<ItemId> repeated) {
    this.subject = subject;
    this.passing = passing;
    this.differences = differences;
    this.repairs = repairs;
    this.tally = tally;
    this.repeated = repeated;
  }

  /** Takes a row that may differ from its cell. */
  void add(Table table, List<String> key, ItemId id)
      throws SQLException, IOException, InterruptedException {
    Map<List<String>, ItemId> ofTable = gathered.computeIfAbsent(table, _ -> new LinkedHashMap<>());
    ofTable.put(key, id);
    if (ofTable.size() >= AT_ONCE) {
      examine();
    }
  }

  /** Takes cells that the server had passed before a reading of all rows, which lacked theirs. */
  void addRowless(Map<ItemId, Row> stored) throws SQLException, IOException, InterruptedException {
    List<Suspect> suspects = new ArrayList<>();
    stored.forEach((id, row) -> suspects.add(new Suspect(id, null, stateOf(row))));
    enqueue(suspects, (long) BYTES_OF_ONE * suspects.size());
  }

  /** Returns once each difference so far has gone, or has been acted on. */
  void settle() throws SQLException, IOException, InterruptedException {
    examine();
    settleWaiting();
  }

  private void examine() throws SQLException, IOException, InterruptedException {
    for (Map.Entry<Table, Map<List<String>, ItemId>> ofTable : gathered.entrySet()) {
      examine(ofTable.getKey(), ofTable.getValue());
    }
    gathered.clear();
    while (!waiting.isEmpty() && waiting.getFirst().goal().isReached()) {
      Batch batch = waiting.removeFirst();
      passing.awaitStream(batch.goal(), () -> false);
      confirm(batch, batch.goal().isProven());
    }
  }

  private void examine(Table table, Map<List<String>, ItemId> idsByKey)
      throws SQLException, IOException, InterruptedException {
    Map<ItemId, State> states = new HashMap<>();
    for (List<ItemId> ids : Iterables.partition(idsByKey.values(), table.keysAtOnce())) {
      subject.read(ids).forEach((id, row) -> states.put(id, stateOf(row)));
    }
    passing.awaitServer();
    List<Suspect> suspects = new ArrayList<>();
    long bytes = 0;
    for (List<List<String>> keys : Iterables.partition(idsByKey.keySet(), table.keysAtOnce())) {
      List<TableRow> rows =
          table.withKeys(keys).stream().filter(row -> states.containsKey(row.item())).toList();
      // A cell that was never written differs from any row.
      State unwritten = stateOf(Row.EMPTY);
      Map<ItemId, Row> stored =
          subject.read(
              rows.stream()
                  .map(TableRow::id)
                  .filter(id -> !unwritten.equals(states.get(id)))
                  .toList());
      for (TableRow row : rows) {
        Suspect suspect = new Suspect(row.id(), row, requireNonNull(states.get(row.id())));
        if (stands(suspect, stored.getOrDefault(row.id(), Row.EMPTY))) {
          suspects.add(suspect);
          bytes += BYTES_OF_ONE + (row.fields() == null ? 0 : row.fields().bytes().length);
        }
      }
      if (bytes > MOST_BYTES / 2) {
        enqueue(new ArrayList<>(suspects), bytes);
        suspects.clear();
        bytes = 0;
      }
    }
    enqueue(suspects, bytes);
  }

  private void enqueue(List<Suspect> suspects, long bytes)
      throws SQLException, IOException, InterruptedException {
    if (!suspects.isEmpty()) {
      waiting.add(new Batch(passing.goal(), suspects, bytes));
    }
    if (waiting.stream().mapToLong(Batch::bytes).sum() > MOST_BYTES) {
      settleWaiting();
    }
  }

  private void settleWaiting() throws SQLException, IOException, InterruptedException {
    if (!waiting.isEmpty()) {
      Passing.Goal last = waiting.getLast().goal();
      passing.awaitStream(last, this::haveAllGone);
      while (!waiting.isEmpty()) {
        confirm(waiting.removeFirst(), last.isProven());
      }
    }
  }

  private boolean haveAllGone() throws InterruptedException {
    if (waiting.stream().mapToInt(batch -> batch.suspects().size()).sum() > FEW) {
      return false;
    }
    for (Batch batch : waiting) {
      Map<ItemId, Row> stored = subject.read(batch.suspects().stream().map(Suspect::id).toList());
      batch
          .suspects()
          .removeIf(suspect -> !stands(suspect, requireNonNull(stored.get(suspect.id()))));
    }
    return waiting.stream().allMatch(batch -> batch.suspects().isEmpty());
  }

  private void confirm(Batch batch, boolean isProven) throws SQLException, InterruptedException {
    long fitting = BYTES_AT_ONCE * batch.suspects().size() / batch.bytes();
    for (List<Suspect> some :
        Lists.partition(batch.suspects(), Math.clamp(fitting, 1, WRITES_AT_ONCE))) {
      Map<ItemId, Row> stored = subject.read(some.stream().map(Suspect::id).toList());
      Map<ItemId, Repairs.Confirmed> confirmed = new LinkedHashMap<>();
      for (Suspect suspect : some) {
        Row row = requireNonNull(stored.get(suspect.id()));
        if (stands(suspect, row)) {
          confirmed.put(suspect.id(), new Repairs.Confirmed(suspect.id(), suspect.row(), row));
        }
      }
      dropThoseThatAgreeNow(confirmed);
      // A reader's hold may have lost its change to a gap, or the change may still be waiting.
      boolean mayBeAhead =
          !isProven
              || confirmed.values().stream()
                  .anyMatch(each -> each.stored().cell(subject.group().id()).isInDoubt());
      repairs.apply(List.copyOf(confirmed.values()), mayBeAhead ? batch.goal().millis() : 0);
    }
  }

  /**
   * A server shows a commit only after it has logged it, and perhaps after its replicas have it.
   */
  private void dropThoseThatAgreeNow(Map<ItemId, Repairs.Confirmed> confirmed)
      throws SQLException, InterruptedException {
    Map<Table, List<List<String>>> keys = new HashMap<>();
    for (Repairs.Confirmed each : confirmed.values()) {
      if (each.row() != null && each.stored().has(subject.group().id())) {
        keys.computeIfAbsent(each.row().table(), _ -> new ArrayList<>()).add(each.row().key());
      }
    }
    for (Map.Entry<Table, List<List<String>>> ofTable : keys.entrySet()) {
      Table table = ofTable.getKey();
      for (List<List<String>> some : Lists.partition(ofTable.getValue(), table.keysAtOnce())) {
        for (TableRow row : table.withKeys(some)) {
          Repairs.Confirmed each = confirmed.get(row.item());
          if (each != null && !differences.differs(row, each.stored(), subject.allFields())) {
            confirmed.remove(row.id());
          }
        }
      }
    }
  }

  /** Whether it still differs from the very cell that was examined. */
  private boolean stands(Suspect suspect, Row stored) {
    TableRow row = suspect.row();
    boolean differs =
        row == null
            ? differences.lacksItsRow(stored)
            : differences.differs(row, stored, subject.allFields())
                && (!repeated.contains(row.id())
                    || (differences.hides(row) && !differences.keepsHidden(stored)));
    if (differs && !stateOf(stored).equals(suspect.examined())) {
      tally.excused++;
      return false;
    }
    return differs;
  }

  private State stateOf(Row row) {
    return State.of(row, subject.group().id());
  }
}
