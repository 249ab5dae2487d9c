package io.freshet.search.index.column;

import java.lang.invoke.VarHandle;

/**
 * A page with few values: a hash table of pairs, each an item's index plus one and then its value.
 * A key never moves or leaves its array, so any thread may read while one writes.
 */
final class SparsePage {
  private static final int SPREAD = 0x9E3779B1;

  private SparsePage() {}

  static long get(long page, int index) {
    int at = placeOf(page, index);
    return Longs.get(page, at) == index + 1 ? Longs.get(page, at + 1) : 0;
  }

  static boolean hasKey(long page, int index) {
    return Longs.get(page, placeOf(page, index)) != 0;
  }

  private static int placeOf(long page, int index) {
    return placeOf(page, 0, Longs.length(page), index);
  }

  /**
   * Where the item's pair is in the table at [from, to), or else the free pair that it would take.
   */
  static int placeOf(long page, int from, int to, int index) {
    int at = from + firstPlaceOf(to - from, index);
    // The count ends a search in an array that has been freed meanwhile.
    for (int left = to - from; left > 0; left -= 2) {
      long key = Longs.get(page, at);
      if (key == 0 || key == index + 1) {
        break;
      }
      at = at + 2 == to ? from : at + 2;
    }
    return at;
  }

  static int firstPlaceOf(int length, int index) {
    return (int) ((Integer.toUnsignedLong(index * SPREAD) * length) >>> Integer.SIZE) & ~1;
  }

  static void put(long page, int index, long value) {
    putAt(page, placeOf(page, index), index, value);
  }

  static void putAt(long page, int place, int index, long value) {
    Longs.set(page, place + 1, value);
    VarHandle.storeStoreFence();
    Longs.set(page, place, index + 1L);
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

  static void forEach(long page, Page.Values values) {
    forEach(page, 0, Longs.length(page), values);
  }

  static void forEach(long page, int from, int to, Page.Values values) {
    for (int at = from; at < to; at += 2) {
      if (Longs.get(page, at) != 0 && Longs.get(page, at + 1) != 0) {
        values.accept((int) Longs.get(page, at) - 1, Longs.get(page, at + 1));
      }
    }
  }
}
