package io.freshet.search.index.column;

import java.lang.invoke.VarHandle;

/**
 * A page with few values: a hash table of pairs, each an item's index plus one and then its value.
 * A key never moves or leaves its array, so any thread may read while one writes.
 */
final class SparsePage {
  /** Shared by every page without a value. It has no room, so it is never written. */
  static final long[] EMPTY = new long[2];

  private static final int SPREAD = 0x9E3779B1;

  private SparsePage() {}

  static long get(long[] page, int index) {
    int at = placeOf(page, index);
    return page[at] == index + 1 ? page[at + 1] : 0;
  }

  static boolean hasKey(long[] page, int index) {
    return page[placeOf(page, index)] != 0;
  }

  private static int placeOf(long[] page, int index) {
    return placeOf(page, 0, page.length, index);
  }

  /**
   * Where the item's pair is in the table at [from, to), or else the free pair that it would take.
   */
  static int placeOf(long[] page, int from, int to, int index) {
    int at = from + firstPlaceOf(to - from, index);
    while (page[at] != 0 && page[at] != index + 1) {
      at = at + 2 == to ? from : at + 2;
    }
    return at;
  }

  static int firstPlaceOf(int length, int index) {
    return (int) ((Integer.toUnsignedLong(index * SPREAD) * length) >>> Integer.SIZE) & ~1;
  }

  static void put(long[] page, int index, long value) {
    putAt(page, placeOf(page, index), index, value);
  }

  static void putAt(long[] page, int place, int index, long value) {
    page[place + 1] = value;
    VarHandle.storeStoreFence();
    page[place] = index + 1L;
  }

  /** How many keys a table takes. One pair always stays free, to end a search. */
  static int room(int length) {
    return length * 3 / 8;
  }

  /**
   * Lengths lie an eighth apart at most. Pages that fill evenly all grow at once, and that step
   * must stay within the heap that a node keeps for takedowns.
   */
  static int lengthFor(int keys) {
    int length = 4;
    while (room(length) < keys) {
      length += Math.max(2, Integer.highestOneBit(length) / 8);
    }
    return length;
  }

  static void forEach(long[] page, Page.Values values) {
    forEach(page, 0, page.length, values);
  }

  static void forEach(long[] page, int from, int to, Page.Values values) {
    for (int at = from; at < to; at += 2) {
      if (page[at] != 0 && page[at + 1] != 0) {
        values.accept((int) page[at] - 1, page[at + 1]);
      }
    }
  }
}
