package io.freshet.search.index.column;

import java.util.Arrays;

/**
 * Replaced values, by a position that only rises. The entries of one item are chained, newest
 * first.
 */
final class UndoLog {
  private static final int CHUNK_BITS = 11;
  private static final int CHUNK_ENTRIES = 1 << CHUNK_BITS;
  private static final int COLUMN_BITS = 24;
  static final int MAX_COLUMNS = 1 << COLUMN_BITS;

  /** No snapshot lies so far back, since the entries in between would not fit in memory. */
  private static final long MAX_DISTANCE = -1L >>> COLUMN_BITS;

  /**
   * Each entry is two longs: the old value, then the distance to the item's previous entry and the
   * column.
   */
  private record Chunks(long first, long[][] held) {
    long[] at(long position) {
      return held[(int) ((position >>> CHUNK_BITS) - first)];
    }
  }

  private volatile Chunks chunks = new Chunks(0, new long[][] {new long[2 * CHUNK_ENTRIES]});
  private long last;

  /** The position of the latest entry; 0 before the first. */
  long last() {
    return last;
  }

  long append(int column, long oldValue, long previous) {
    int slot = slot(++last);
    if (slot == 0) {
      Chunks before = chunks;
      long[][] held = Arrays.copyOf(before.held, before.held.length + 1);
      held[held.length - 1] = new long[2 * CHUNK_ENTRIES];
      chunks = new Chunks(before.first, held);
    }
    long[] chunk = chunks.at(last);
    chunk[slot] = oldValue;
    chunk[slot + 1] = (Math.min(last - previous, MAX_DISTANCE) << COLUMN_BITS) | column;
    return last;
  }

  /** Takes back an item's writes to a column, from the entry {@code newest} down to a position. */
  long rewind(int column, long value, long newest, long position) {
    Chunks known = chunks;
    long rewound = value;
    for (long at = newest; at > position; ) {
      long[] chunk = known.at(at);
      long link = chunk[slot(at) + 1];
      if ((link & (MAX_COLUMNS - 1)) == column) {
        rewound = chunk[slot(at)];
      }
      at -= link >>> COLUMN_BITS;
    }
    return rewound;
  }

  /** Takes a replaced value. */
  interface Replaced {
    void accept(int column, long oldValue);
  }

  /** Gives what {@link #rewind} passes, for every column, the newest first. */
  void forEach(long newest, long position, Replaced each) {
    Chunks known = chunks;
    for (long at = newest; at > position; ) {
      long[] chunk = known.at(at);
      long link = chunk[slot(at) + 1];
      each.accept((int) link & (MAX_COLUMNS - 1), chunk[slot(at)]);
      at -= link >>> COLUMN_BITS;
    }
  }

  long bytes() {
    return (long) chunks.held.length * 2 * CHUNK_ENTRIES * Long.BYTES;
  }

  /** Frees entries that no snapshot at or after this position needs. */
  void dropThrough(long position) {
    Chunks before = chunks;
    int drop = (int) ((position >>> CHUNK_BITS) - before.first);
    if (drop > 0) {
      chunks =
          new Chunks(
              before.first + drop, Arrays.copyOfRange(before.held, drop, before.held.length));
    }
  }

  private static int slot(long position) {
    return 2 * (int) (position & (CHUNK_ENTRIES - 1));
  }
}
