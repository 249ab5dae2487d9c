package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The values that were set since the last checkpoint, in the pages that it had. A cell is its
 * column's id, and the differences of its ordinal and its value from the cell before.
 */
final class ChangedCells {
  /** A merge moves millions of items at random, so their cache misses must overlap. */
  private static final int REPLAYED_AT_ONCE = 128;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private static long touched;

  private final ByteBuffersDataOutput cells = new ByteBuffersDataOutput();
  private final long mostBytes;
  private int pages;
  private int count;
  private int lastOrdinal;
  private long lastValue;

  /**
   * @param mostBytes past so many it gives up, and covers no page
   */
  ChangedCells(int pages, long mostBytes) {
    this.pages = pages;
    this.mostBytes = mostBytes;
  }

  void add(int column, int ordinal, long value) {
    if (ordinal >>> PAGE_BITS >= pages) {
      return;
    }
    try {
      cells.writeVInt(column);
      cells.writeZInt(ordinal - lastOrdinal);
      cells.writeZLong(value - lastValue);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lastOrdinal = ordinal;
    lastValue = value;
    if (++count % Long.SIZE == 0 && bytes() > mostBytes) {
      pages = 0;
      count = 0;
      cells.reset();
    }
  }

  /** It has every change of the pages below this. */
  int pages() {
    return pages;
  }

  long bytes() {
    return cells.size();
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeVInt(count);
    cells.copyTo(out);
  }

  /** Sets again the written cells that lie in some pages. */
  static void replay(DataInput in, List<Column> byId, BitSet pages) throws IOException {
    int ordinal = 0;
    long value = 0;
    int left = in.readVInt();
    int most = Math.min(left, REPLAYED_AT_ONCE);
    Column[] columns = new Column[most];
    int[] ordinals = new int[most];
    long[] values = new long[most];
    while (left > 0) {
      int count = 0;
      for (; left > 0 && count < most; left--) {
        int column = in.readVInt();
        ordinal += in.readZInt();
        value += in.readZLong();
        if (pages.get(ordinal >>> PAGE_BITS)) {
          columns[count] = byId.get(column);
          ordinals[count] = ordinal;
          values[count++] = value;
        }
      }
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += columns[i].touch(ordinals[i]);
      }
      touched = sum;
      for (int i = 0; i < count; i++) {
        columns[i].set(ordinals[i], values[i]);
      }
    }
  }
}
