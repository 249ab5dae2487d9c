package io.freshet.staging;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A shard's rows, written back in batches. The Raft log makes a change durable, so a hot row can
 * change a thousand times and reach the store once.
 *
 * <p>A row changed after {@link #storedThrough} is only here, and carries its new large values.
 * Older rows stay while there is room, without their large values.
 */
final class RowCache {
  private static final int OVERHEAD_BYTES = 170;

  /** Rows on their way to the store, as they were at one sequence. A worker may read it. */
  static final class Outgoing {
    private final List<Slot> slots;
    private final Row[] rows;
    private final long after;
    private final long through;

    private Outgoing(List<Slot> slots, long after, long through) {
      this.slots = slots;
      this.rows = slots.stream().map(slot -> slot.row).toArray(Row[]::new);
      this.after = after;
      this.through = through;
    }

    /** Adds the rows, then their new large values, each in key order. */
    void addTo(List<KeyValueStore.Write> batch) {
      // Sorting hashes with their places as primitives spares the sort a cache miss a comparison.
      long[] order = new long[rows.length];
      Arrays.setAll(order, i -> Integer.toUnsignedLong(slots.get(i).id.hash()) << 31 | i);
      Arrays.sort(order);
      List<KeyValueStore.Write> values = new ArrayList<>();
      for (long entry : order) {
        int i = (int) (entry & Integer.MAX_VALUE);
        ItemId id = slots.get(i).id;
        batch.add(new KeyValueStore.Write(RowKeys.row(id), rows[i].withoutLargeValues().bytes()));
        for (Cell cell : rows[i].cellsWithLargeValues()) {
          if (cell.changedAt() > after) {
            values.add(
                new KeyValueStore.Write(
                    RowKeys.largeValue(id, cell.group()), requireNonNull(cell.fields()).bytes()));
          }
        }
      }
      batch.addAll(values);
    }
  }

  /** One item's place in the cache. It is valid until the loop's task ends. */
  static final class Slot {
    final ItemId id;
    private Row row;

    private Slot(ItemId id, Row row) {
      this.id = id;
      this.row = row;
    }

    Row row() {
      return row;
    }
  }

  private final KeyValueStore store;
  private final LinkedHashMap<ItemId, Slot> slots = new LinkedHashMap<>();
  private List<Slot> changed = new ArrayList<>();
  private long takenThrough;
  private long storedThrough;
  private long bytes;
  private long changedBytes;

  RowCache(KeyValueStore store, long storedThrough) {
    this.store = store;
    this.takenThrough = storedThrough;
    this.storedThrough = storedThrough;
  }

  /** The item's row, without putting it in the cache. */
  Row get(ItemId id) {
    Slot slot = slots.get(id);
    return slot != null ? slot.row : stored(id);
  }

  /** The item's slot, for a write. */
  Slot slot(ItemId id) {
    Slot slot = slots.get(id);
    if (slot == null) {
      slot = new Slot(id, stored(id));
      slots.put(id, slot);
      bytes += weight(slot);
    }
    return slot;
  }

  /** A value that a row left out. It is in the store, or the row would carry it. */
  Fields largeValue(ItemId id, int group) {
    return Fields.wrap(
        requireNonNull(
            store.get(RowKeys.largeValue(id, group)), "a row names a value that is not stored"));
  }

  void set(Slot slot, Row row) {
    if (slot.row.sequence() <= takenThrough) {
      changed.add(slot);
      changedBytes += weight(slot);
    }
    changedBytes += row.bytes().length - slot.row.bytes().length;
    replace(slot, row);
  }

  /** The size of the rows that the next write-back would take. */
  long changedBytes() {
    return changedBytes;
  }

  Outgoing takeChanged(long sequence) {
    Outgoing outgoing = new Outgoing(changed, takenThrough, sequence);
    changed = new ArrayList<>();
    changedBytes = 0;
    takenThrough = sequence;
    return outgoing;
  }

  void markStored(Outgoing outgoing) {
    storedThrough = outgoing.through;
    for (Slot slot : outgoing.slots) {
      replace(slot, slot.row.withoutLargeValuesThrough(storedThrough));
    }
  }

  /**
   * Drops stored rows, those that came in first, until the cache fits. Hot rows are never stored
   * for long.
   */
  void shrinkTo(long budgetBytes) {
    if (bytes <= budgetBytes) {
      return;
    }
    List<Slot> unstored = new ArrayList<>();
    for (Iterator<Slot> oldest = slots.values().iterator();
        bytes > budgetBytes * 0.95 && oldest.hasNext(); ) {
      Slot slot = oldest.next();
      oldest.remove();
      if (slot.row.sequence() > storedThrough) {
        unstored.add(slot);
      } else {
        bytes -= weight(slot);
      }
    }
    unstored.forEach(slot -> slots.put(slot.id, slot));
  }

  private Row stored(ItemId id) {
    byte[] stored = store.get(RowKeys.row(id));
    return stored == null ? Row.EMPTY : Row.wrap(stored);
  }

  private void replace(Slot slot, Row row) {
    bytes += row.bytes().length - slot.row.bytes().length;
    slot.row = row;
  }

  private static long weight(Slot slot) {
    return (long) OVERHEAD_BYTES + slot.id.utf8().length + slot.row.bytes().length;
  }
}
