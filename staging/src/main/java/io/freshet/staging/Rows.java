package io.freshet.staging;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows: the recently changed ones from the {@link ChangeLog}, and the rest from the
 * store. The Raft log makes a change durable, so a hot row can change a thousand times and be
 * stored once.
 *
 * <p>A row is always given without its large values. Each is in the entry of its cell's last
 * change, and that entry is dropped only once the store has the value.
 */
final class Rows {
  /** The changes in (after, through], on their way to the store. A worker reads it. */
  record Outgoing(ChangeLog.Range changes, long after, long through) {
    /** Adds each changed row once, then the new large values, each in key order. */
    void addTo(List<KeyValueStore.Write> batch) {
      LongStream.Builder order = LongStream.builder();
      for (long sequence = after + 1; sequence <= through; sequence++) {
        ChangeLog.Entry entry = changes.entry(sequence);
        ItemId id = entry.isLastThrough(through) ? entry.id() : null;
        if (id != null) {
          order.add(Integer.toUnsignedLong(id.hash()) << 31 | (sequence - after));
        }
      }
      List<KeyValueStore.Write> values = new ArrayList<>();
      for (long hashAndPlace : order.build().sorted().toArray()) {
        ChangeLog.Entry entry = changes.entry(after + (hashAndPlace & Integer.MAX_VALUE));
        ItemId id = requireNonNull(entry.id());
        Row row = entry.row();
        batch.add(new KeyValueStore.Write(RowKeys.row(id), row.bytes()));
        for (Cell cell : row.cellsChangedAfter(after)) {
          if (cell.isLeftOut()) {
            values.add(
                new KeyValueStore.Write(
                    RowKeys.largeValue(id, cell.group()),
                    changes.entry(cell.changedAt()).largeValue(cell.group()).bytes()));
          }
        }
      }
      batch.addAll(values);
    }
  }

  /** An item's row now. It is valid until the next change to the shard. */
  final class Held implements IntFunction<Fields> {
    final ItemId id;
    final Row row;
    private final ChangeLog.@Nullable Entry entry;
    private final int place;

    private Held(ItemId id, Row row, ChangeLog.@Nullable Entry entry, int place) {
      this.id = id;
      this.row = row;
      this.entry = entry;
      this.place = place;
    }

    /** A group's large value. */
    @Override
    public Fields apply(int group) {
      long changedAt = row.cell(group).changedAt();
      return changedAt > log.tail()
          ? log.entry(changedAt).largeValue(group)
          : Fields.wrap(
              requireNonNull(
                  store.get(RowKeys.largeValue(id, group)),
                  "a row names a value that is not stored"));
    }

    Row whole() {
      return row.withValuesAfter(-1, this);
    }
  }

  private final KeyValueStore store;
  private final ChangeLog log;
  private final PositionTable positions;
  private long takenThrough;
  private long takenBytes;
  private long storedThrough;

  /** Keeps the compiler from dropping the reads that warm the processor's cache. */
  @SuppressWarnings("unused")
  private int touched;

  Rows(KeyValueStore store, ChangeLog log, RandomGenerator random) {
    this.store = store;
    this.log = log;
    this.positions = new PositionTable(random.nextInt());
    this.takenThrough = log.head();
    this.storedThrough = log.head();
  }

  Held get(ItemId id) {
    for (int place = positions.find(id.hash()); place >= 0; place = positions.next(place)) {
      ChangeLog.Entry entry = log.entryAt(positions.position(place));
      if (entry.hasId(id)) {
        return new Held(id, entry.row(), entry, place);
      }
    }
    byte[] stored = store.get(RowKeys.row(id));
    return new Held(id, stored == null ? Row.EMPTY : Row.wrap(stored), null, -1);
  }

  /**
   * The row of an entry's item, only to be read. It needs no lookup if the entry is the item's
   * last.
   */
  Held get(ItemId id, ChangeLog.Entry entry) {
    return entry.isLastThrough(log.head()) ? new Held(id, entry.row(), null, -1) : get(id);
  }

  /** Looks rows up in tight loops ahead of their use, so that their cache misses overlap. */
  void warm(List<Change> changes) {
    int[] places = new int[changes.size()];
    Arrays.setAll(places, i -> positions.find(changes.get(i).id().hash()));
    for (int place : places) {
      touched += place < 0 ? 0 : log.touch(positions.position(place));
    }
  }

  /**
   * Logs a row's change under the next sequence.
   *
   * @param cells those that the change touched
   */
  void set(Held before, Row after, List<Cell> cells, int group, Version version, long nowNanos) {
    Row row = after;
    List<Cell> large = new ArrayList<>(1);
    for (Cell cell : cells) {
      if (cell.isLeftOut()) {
        large.add(cell.withFields(before.apply(cell.group())));
      } else if (cell.carriesLargeValue()) {
        large.add(cell);
        row = row.with(cell.withFields(null));
      }
    }
    int position =
        log.append(before.id.utf8(), row, group, version, large, before.entry, nowNanos).position();
    if (before.place >= 0) {
      positions.move(before.place, position);
    } else {
      positions.add(before.id.hash(), position);
    }
  }

  /** The size of the changes that the next write-back would take. */
  long changedBytes() {
    return log.appendedBytes() - takenBytes;
  }

  Outgoing takeChanged() {
    Outgoing outgoing = new Outgoing(log.after(takenThrough), takenThrough, log.head());
    takenThrough = log.head();
    takenBytes = log.appendedBytes();
    return outgoing;
  }

  void markStored(Outgoing outgoing) {
    storedThrough = outgoing.through();
  }

  /** Forgets the oldest changes that the store has, until the rest fit. */
  void shrinkTo(long budgetBytes) {
    boolean dropped = true;
    while (dropped && log.heldBytes() > budgetBytes) {
      dropped =
          log.dropOldest(
              storedThrough,
              entry -> {
                ItemId id = entry.id();
                if (id != null) {
                  positions.remove(id.hash(), entry.position());
                }
              });
    }
  }
}
