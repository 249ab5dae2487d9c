package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.runtime.KeyValueStore;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows: those in use from the {@link RowCache}, and the rest from the store. The Raft log
 * makes a change durable, so a hot row can change a thousand times and be stored once.
 *
 * <p>A row is always given without its large values. Each is in the {@link ChangeLog}'s entry for
 * its cell's last change. Neither a row nor an entry is dropped before the store has it.
 */
public final class Rows {
  /** So many cache misses overlap well, and what they fetch is still there when it is used. */
  static final int WARMED_AT_ONCE = 64;

  /** A change may rewrite so many bytes of large values, and still count as one like any other. */
  public static final int ORDINARY_CHANGE_BYTES = 4 << 10;

  private static final long AMPLE_BUDGET_BYTES = 256 << 20;

  /** About the heap that a search replica takes for an item. */
  private static final long BYTES_GIVEN_UP_PER_ROW = 128;

  /** An item's row now. It is valid until the next change to the shard. */
  public final class Held implements IntFunction<Fields> {
    final ItemId id;
    public final Row row;
    private final int place;

    private Held(ItemId id, Row row, int place) {
      this.id = id;
      this.row = row;
      this.place = place;
    }

    /** A group's large value. */
    @Override
    public Fields apply(int group) {
      Cell cell = row.cell(group);
      Fields value = valueAtHand(cell);
      return value != null
          ? value
          : storedValues.unpack(
              requireNonNull(
                  readOnLoop(RowKeys.largeValue(id, group)),
                  "a row names a value that is not stored"));
    }

    Row whole() {
      return row.withValuesAfter(-1, this);
    }

    /** Those of some cells that have large values, each with its value. */
    List<Cell> withLargeValues(List<Cell> cells) {
      if (cells.size() == 1 && !cells.getFirst().isLeftOut()) {
        return cells.getFirst().carriesLargeValue() ? cells : List.of();
      }
      List<Cell> large = new ArrayList<>();
      for (Cell cell : cells) {
        if (cell.isLeftOut()) {
          large.add(cell.withFields(apply(cell.group())));
        } else if (cell.carriesLargeValue()) {
          large.add(cell);
        }
      }
      return large;
    }
  }

  final StoredIds storedIds;
  private final KeyValueStore store;
  private final StoredValues storedValues;
  private final ChangeLog log;
  private final RowCache cache;
  private final LargeValues values = new LargeValues();
  private final Counter readsOnLoop;
  private long surplusBytes;

  // What has changed since the last write-back took its rows.
  private long takenThrough;
  private long logBytesWhenTaken;
  private IntStream.Builder changedHashes = IntStream.builder();
  private long changedRowBytes;

  private long storedThrough;
  private @Nullable OutgoingRows outgoing;
  private long outgoingRowBytes;

  Rows(
      KeyValueStore store,
      StoredValues storedValues,
      ChangeLog log,
      RowCache cache,
      Counter readsOnLoop) {
    this.readsOnLoop = readsOnLoop;
    this.store = store;
    this.storedIds = new StoredIds(store);
    this.storedValues = storedValues;
    this.log = log;
    this.cache = cache;
    this.takenThrough = log.head();
    this.storedThrough = log.head();
  }

  /**
   * How much of their share of the heap a node's shards use. A cache that holds few of the rows
   * serves only the hot ones, so it gives way to the index as they grow.
   */
  public static long budget(long shareBytes, long rows) {
    long least = Math.max(Math.min(shareBytes, AMPLE_BUDGET_BYTES), shareBytes / 3);
    return Math.max(least, shareBytes - BYTES_GIVEN_UP_PER_ROW * rows);
  }

  public Held get(ItemId id) {
    int place = cache.find(id);
    if (place != RowCache.ABSENT) {
      return new Held(id, cache.row(place), place);
    }
    byte[] stored = storedIds.mayHold(id) ? readOnLoop(RowKeys.row(id)) : null;
    return new Held(id, stored == null ? Row.EMPTY : Row.wrap(stored), place);
  }

  private byte @Nullable [] readOnLoop(byte[] key) {
    readsOnLoop.increment();
    return store.get(key);
  }

  /** The item's row, if that takes no read. */
  @Nullable Row cached(ItemId id) {
    int place = cache.find(id);
    return place == RowCache.ABSENT ? null : cache.row(place);
  }

  /** A cell's large value, if that takes no read. */
  @Nullable Fields valueAtHand(Cell cell) {
    return cell.changedAt() > log.tail()
        ? log.entry(cell.changedAt()).largeValue(cell.group())
        : values.get(cell);
  }

  /** Whether any of it would have to be read. */
  boolean lacks(Need need) {
    int place = cache.find(need.id());
    if (place == RowCache.ABSENT || !looksAtRow(need)) {
      return place == RowCache.ABSENT;
    }
    for (Cell cell : need.leftOutOf(cache.row(place))) {
      if (cell.changedAt() <= log.tail() && values.get(cell) == null) {
        return true;
      }
    }
    return false;
  }

  private boolean looksAtRow(Need need) {
    return !need.isRowAlone() && log.tail() > 0;
  }

  /** Readies the processor's cache for {@link #lacks}. */
  void warmFor(List<Need> needs) {
    int[] hashes = new int[needs.size()];
    int withRows = 0;
    int others = hashes.length;
    for (Need need : needs) {
      hashes[looksAtRow(need) ? withRows++ : --others] = need.id().hash();
    }
    cache.warm(hashes, withRows);
  }

  long head() {
    return log.head();
  }

  /**
   * Takes a row that was not cached at a sequence, and has since been read from the store. If it
   * has changed meanwhile it is cached, unless the store has taken a later sequence.
   */
  void keepStored(ItemId id, Row row, long uncachedAt) {
    if (storedThrough <= uncachedAt && cache.find(id) == RowCache.ABSENT) {
      cache.put(RowCache.ABSENT, id, row);
    }
  }

  /** Takes what the store held for a cell. For one that is still in the log, it may be older. */
  void keepStored(Cell cell, Fields value, long storedThroughWhenAsked) {
    if (cell.changedAt() <= storedThroughWhenAsked) {
      values.put(cell, value);
    }
  }

  long storedThrough() {
    return storedThrough;
  }

  /** Readies the processor's cache for rows that are about to be used. */
  <T> void warm(List<T> uses, Function<T, ItemId> id) {
    int[] hashes = new int[uses.size()];
    int count = 0;
    for (T use : uses) {
      hashes[count] = id.apply(use).hash();
      count += count > 0 && hashes[count] == hashes[count - 1] ? 0 : 1;
    }
    cache.warm(count == hashes.length ? hashes : Arrays.copyOf(hashes, count));
  }

  /**
   * Logs a row's change under the next sequence.
   *
   * @param cells those that the change touched
   */
  void set(Held before, Row after, List<Cell> cells, int group, Version version, long nowNanos) {
    List<Cell> large = before.withLargeValues(cells);
    surplusBytes += large.isEmpty() ? 0 : surplusOf(large);

    Row row = large.isEmpty() ? after : after.withoutLargeValues();
    long previous = before.row.sequence();
    List<Cell> alsoNoticed =
        after.isDeleted() || cells.size() < 2 ? List.of() : alsoNoticed(before.row, cells, group);
    // A sender is answered in its source's versions, but notices must never go back.
    boolean isAtHand = cells.size() == 1 && cells.getFirst().group() == group;
    Cell own = isAtHand ? cells.getFirst() : row.cell(group);
    assert Objects.equals(own.noticed(), row.cell(group).noticed());
    Version noticed = requireNonNull(Version.max(version, own.noticed()));
    log.append(before.id.utf8(), previous, group, noticed, alsoNoticed, large, nowNanos);
    replace(before, row);
  }

  /** Logs a group's first value under the next sequence, and gives its cell as a row holds it. */
  Cell logFirstValue(ItemId id, long previous, Cell cell, long nowNanos) {
    List<Cell> large = cell.carriesLargeValue() ? List.of(cell) : List.of();
    surplusBytes += large.isEmpty() ? 0 : surplusOf(large);
    Version version = requireNonNull(cell.version());
    log.append(id.utf8(), previous, cell.group(), version, List.of(), large, nowNanos);
    return large.isEmpty() ? cell : cell.withFields(null);
  }

  /** Puts a row in place whose changes are all logged. */
  void replace(Held before, Row row) {
    cache.put(before.place, before.id, row);
    if (before.row.sequence() <= takenThrough) {
      if (outgoing != null) {
        outgoing.beforeChange(before.id, before.row);
      }
      changedHashes.add(before.id.hash());
      changedRowBytes += RowCache.slotBytes(before.id, row);
    } else {
      changedRowBytes += row.bytes().length - before.row.bytes().length;
    }
  }

  /**
   * The other groups whose cells a change dates. A scan leaves out what was dated after it began,
   * so each needs a notice. Only a new debt of a living item gets its own, when it is paid.
   */
  private static List<Cell> alsoNoticed(Row before, List<Cell> touched, int group) {
    List<Cell> cells = new ArrayList<>();
    for (Cell cell : touched) {
      boolean isNewDebt =
          !before.isDeleted()
              && cell.owed() != null
              && !cell.owed().equals(before.cell(cell.group()).owed());
      if (cell.group() != group && !isNewDebt && cell.noticed() != null) {
        cells.add(cell);
      }
    }
    return cells;
  }

  /** What all changes so far have rewritten beyond {@link #ORDINARY_CHANGE_BYTES} each. */
  long surplusBytes() {
    return surplusBytes;
  }

  static long surplusOf(List<Cell> large) {
    long bytes = 0;
    for (Cell cell : large) {
      bytes += requireNonNull(cell.fields()).bytes().length;
    }
    return Math.max(0, bytes - ORDINARY_CHANGE_BYTES);
  }

  /** The memory that only the next write-back can free. */
  long changedBytes() {
    return log.appendedBytes() - logBytesWhenTaken + changedRowBytes;
  }

  OutgoingRows takeChanged(ListedChanges listed, long rowsInAll, long budgetBytes) {
    boolean lists = ListedChanges.isWorthFollowing(log.head() - takenThrough, rowsInAll);
    OutgoingRows taken =
        new OutgoingRows(
            cache,
            log,
            storedValues,
            lists ? listed : null,
            takenThrough,
            changedHashes.build().toArray(),
            ids -> storedIds.addAll(ids, budgetBytes));
    outgoing = taken;
    takenThrough = log.head();
    logBytesWhenTaken = log.appendedBytes();
    outgoingRowBytes = changedRowBytes;
    changedHashes = IntStream.builder();
    changedRowBytes = 0;
    return taken;
  }

  void markStored() {
    storedThrough = takenThrough;
    requireNonNull(outgoing).markStored();
    outgoing = null;
    outgoingRowBytes = 0;
  }

  /** Forgets the oldest of what the store has, until the rest fits. */
  void shrinkTo(long budgetBytes) {
    shrinkLogTo(budgetBytes);
    cache.shrink(budgetBytes * 3 / 4, storedThrough, changedRowBytes + outgoingRowBytes);
    values.shrinkTo(valuesShareOf(budgetBytes));
  }

  void shrinkLogTo(long budgetBytes) {
    log.shrinkTo(budgetBytes / 4, storedThrough);
  }

  /** Values that were read ahead are held only briefly, on top of the budget. */
  static long valuesShareOf(long budgetBytes) {
    return budgetBytes / 16;
  }
}
