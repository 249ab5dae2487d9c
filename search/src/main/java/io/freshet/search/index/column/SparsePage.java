package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_SIZE;

import java.lang.invoke.VarHandle;

/**
 * A page with few values: a hash table of pairs, each an item's index plus one and then its value.
 * It is shorter than a dense page, which is how the two are told apart. A key never moves or leaves
 * its array, so any thread may read while one writes.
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

  /** Where the item's pair is, or else the free pair that it would take. */
  static int placeOf(long[] page, int index) {
    int mask = page.length - 2;
    int at = ((index * SPREAD) >>> 19) & mask;
    while (page[at] != 0 && page[at] != index + 1) {
      at = (at + 2) & mask;
    }
    return at;
  }

  static void put(long[] page, int place, int index, long value) {
    page[place + 1] = value;
    VarHandle.storeStoreFence();
    page[place] = index + 1L;
  }

  /** How many keys a table takes. One pair always stays free, to end a search. */
  static int room(int length) {
    return length * 3 / 8;
  }

  /** A copy of a page of either kind, with room for so many values; dense if they are many. */
  static long[] resized(long[] page, int values) {
    int length = 4;
    while (length < PAGE_SIZE && room(length) < values) {
      length *= 2;
    }
    long[] copy = new long[length];
    copyValues(page, copy);
    return copy;
  }

  /** Both pages may be of either kind. The second has room, and holds nothing yet. */
  static void copyValues(long[] from, long[] to) {
    boolean dense = from.length == PAGE_SIZE;
    for (int at = 0; at < from.length; at += dense ? 1 : 2) {
      int index = dense ? at : (int) from[at] - 1;
      long value = from[dense ? at : at + 1];
      if (value == 0 || index < 0) {
        continue;
      }
      if (to.length == PAGE_SIZE) {
        to[index] = value;
      } else {
        put(to, placeOf(to, index), index, value);
      }
    }
  }
}
