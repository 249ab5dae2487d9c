package io.freshet.search.vector;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import org.apache.lucene.store.DataOutput;

/**
 * Each item's slot in a {@link Run}. It is an array by ordinal, or a hash table if the run has few
 * of the items in its range. Two ints come first: the array's first ordinal or {@link #HASHED}, and
 * the length.
 */
record SlotTable(int first, int length, MemorySegment slots) {
  private static final int HASHED = -1;
  private static final int MOST_ENTRIES_PER_SLOT = 8;
  private static final int SPREAD = 0x9E3779B1;

  static SlotTable at(MemorySegment bytes) {
    return new SlotTable(
        bytes.getAtIndex(Run.INT, 0),
        bytes.getAtIndex(Run.INT, 1),
        bytes.asSlice(2 * Integer.BYTES));
  }

  /**
   * @param ordinals each slot's item
   */
  static void write(int[] ordinals, DataOutput out) throws IOException {
    IntSummaryStatistics range = Arrays.stream(ordinals).summaryStatistics();
    int span = range.getMax() - range.getMin() + 1;
    int first = span / MOST_ENTRIES_PER_SLOT > ordinals.length ? HASHED : range.getMin();
    int[] table = new int[first == HASHED ? 2 * ordinals.length : span];
    Arrays.fill(table, -1);
    for (int slot = 0; slot < ordinals.length; slot++) {
      int at = placeOf(ordinals[slot], first, table.length);
      while (table[at] >= 0) {
        at = (at + 1) % table.length;
      }
      table[at] = slot;
    }
    out.writeInt(first);
    out.writeInt(table.length);
    for (int slot : table) {
      out.writeInt(slot);
    }
  }

  private static int placeOf(int ordinal, int first, int length) {
    return first == HASHED
        ? (int) ((Integer.toUnsignedLong(ordinal * SPREAD) * length) >>> Integer.SIZE)
        : ordinal - first;
  }

  /** The slot of an item that the run has. */
  int slotOf(int ordinal, Run run) {
    for (int at = placeOf(ordinal, first, length); ; at = (at + 1) % length) {
      int slot = slots.getAtIndex(Run.INT, at);
      if (first != HASHED || Sketch.ordinal(run.label(slot)) == ordinal) {
        return slot;
      }
    }
  }
}
