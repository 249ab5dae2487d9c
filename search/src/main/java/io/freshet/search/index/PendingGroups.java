package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.Cell;
import io.freshet.model.Row;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.records.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For each group, the items that wait for its value. Only the writer calls it.
 *
 * <p>No record changes when a derived or linked group is added. So a <em>sweep</em> then reads them
 * all, a few at a time from the highest ordinal down, and marks those that wait for the group's
 * {@linkplain FirstPasses first pass}. Queries read the records that it has not come to.
 */
final class PendingGroups {
  private static final long OWED = 1;
  private static final long UNREACHED = 2;
  static final long WAITING = OWED | UNREACHED;

  private static final String SWEEP = "pending sweep";

  /** A few milliseconds of work. */
  private static final int SWEPT_AT_A_TIME = 4096;

  /**
   * The marks at one moment.
   *
   * @param marks by group id, for the groups for which some item waits now
   */
  record View(ImmutableMap<Integer, Column> marks, FirstPasses known, @Nullable Column sweep) {
    /** Below this ordinal, only its record tells whether an item waits for a dependent group. */
    int unmarked(int group, Snapshot snapshot) {
      if (!known.groups().containsKey(group)) {
        return snapshot.items();
      }
      Sweep left = Sweep.of(sweep == null ? 0 : sweep.at(snapshot).get(0));
      return group >= left.firstGroup() ? left.items() : 0;
    }
  }

  /** What is left of a sweep: so many items, for the groups from this id on. */
  private record Sweep(int firstGroup, int items) {
    static Sweep of(long packed) {
      return new Sweep((int) (packed >>> Integer.SIZE), (int) packed);
    }

    long packed() {
      return items == 0 ? 0 : (long) firstGroup << Integer.SIZE | items;
    }
  }

  private final Columns columns;

  /** By group id. An item's entry is 0, {@link #OWED} or {@link #UNREACHED}. */
  private final List<Column> marks = new ArrayList<>();

  /** Its first entry is the {@link Sweep}, which so is in every snapshot and checkpoint. */
  private @Nullable Column sweep;

  private @Nullable FirstPasses passes;

  /** The groups of the passes, and those of their inputs. */
  private final BitSet involved = new BitSet();

  private long sweepSteps;

  PendingGroups(Columns columns) {
    this.columns = columns;

    sweep = columns.has(SWEEP) ? columns.column(SWEEP) : null;
    while (columns.has(name(marks.size()))) {
      addGroup();
    }
  }

  private static String name(int group) {
    return "pending " + group;
  }

  private void addGroup() {
    marks.add(columns.column(name(marks.size())));
  }

  static boolean isPending(Cell served) {
    return served.owed() != null && served.version() == null;
  }

  /**
   * Takes a configuration's dependent groups, and begins a sweep if one is new.
   *
   * @param wasIndexed whether the files that were opened had fields of a group
   */
  void follow(FirstPasses next, IntPredicate wasIndexed) {
    involved.clear();
    next.groups()
        .forEach((group, dependent) -> {
          involved.set(group);
          dependent.inputs().forEach(input -> involved.set(input.group()));
          if (!wasIndexed.test(group) || (passes != null && !passes.groups().containsKey(group))) {
            beginSweep(group);
          }
        });
    passes = next;
  }

  private void beginSweep(int group) {
    if (columns.items() > 0) {
      Sweep left = left();
      sweep = columns.column(SWEEP);
      int firstGroup = left.items() == 0 ? group : Math.min(group, left.firstGroup());
      sweep.set(0, new Sweep(firstGroup, columns.items()).packed());
    }
  }

  private Sweep left() {
    return Sweep.of(sweep == null ? 0 : sweep.get(0));
  }

  /** Takes the sweep one step further, if there is one. */
  void sweepSome(RecordStore records) throws IOException {
    Sweep left = left();
    if (left.items() == 0) {
      return;
    }
    int from = Math.max(0, left.items() - SWEPT_AT_A_TIME);
    BitSet some = new BitSet();
    for (int ordinal = from; ordinal < left.items(); ordinal++) {
      some.set(ordinal, !records.isVacant(ordinal));
    }
    FirstPasses known = requireNonNull(passes);
    records.readEach(
        some,
        involved.stream().toArray(),
        (ordinal, record) ->
            markUnreached(ordinal, group -> known.isAwaited(group, record::cell, record::value)));
    requireNonNull(sweep).set(0, new Sweep(left.firstGroup(), from).packed());
    sweepSteps++;
  }

  long sweepSteps() {
    return sweepSteps;
  }

  /** Every item has been given to {@link #noteInputs}. */
  void endSweep() {
    if (sweep != null) {
      sweep.set(0, 0);
    }
  }

  void note(int ordinal, Cell cell) {
    mark(ordinal, cell.group(), isPending(cell) ? OWED : 0);
  }

  /** Whether a change of these cells needs {@link #noteInputs}. */
  boolean involves(List<Cell> changed) {
    for (Cell cell : changed) {
      if (involved.get(cell.group())) {
        return true;
      }
    }
    return false;
  }

  /** Call it once the row is stored, and its changed cells are {@linkplain #note noted}. */
  void noteInputs(int ordinal, Row row, RecordStore records) {
    FirstPasses known = requireNonNull(passes);
    markUnreached(
        ordinal,
        group ->
            known.isAwaited(
                group,
                row::cell,
                input ->
                    row.cell(input).isLeftOut()
                        ? records.latest(ordinal).value(input)
                        : row.cell(input).fields()));
  }

  private void markUnreached(int ordinal, IntPredicate isAwaited) {
    for (int group : requireNonNull(passes).groups().keySet()) {
      if (group >= marks.size() || !has(ordinal, group)) {
        mark(ordinal, group, isAwaited.test(group) ? UNREACHED : 0);
      }
    }
  }

  private void mark(int ordinal, int group, long mark) {
    while (mark != 0 && marks.size() <= group) {
      addGroup();
    }
    if (group < marks.size()) {
      marks.get(group).set(ordinal, mark);
    }
  }

  /** Above the id of every group that has been pending. */
  int limit() {
    return marks.size();
  }

  /** Whether the item's stored cell is pending. */
  boolean has(int ordinal, int group) {
    Column column = marks.get(group);
    return !column.isEmpty() && column.get(ordinal) == OWED;
  }

  void remove(int ordinal) {
    marks.forEach(column -> column.set(ordinal, 0));
  }

  View view() {
    ImmutableMap.Builder<Integer, Column> some = ImmutableMap.builder();
    for (int group = 0; group < marks.size(); group++) {
      if (!marks.get(group).isEmpty()) {
        some.put(group, marks.get(group));
      }
    }
    return new View(
        some.buildOrThrow(), requireNonNull(passes), left().items() == 0 ? null : sweep);
  }
}
