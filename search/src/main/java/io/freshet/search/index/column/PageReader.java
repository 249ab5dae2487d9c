package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.util.BitUtil;

/**
 * Reads the pages of a {@link ColumnFormat}. A start waits for it before any code is compiled, so
 * it works on arrays of the heap, and moves each page into place with one copy.
 */
final class PageReader {
  private final DataInput in;
  private final ItemMemory memory;
  private final byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
  private final long[] longs = new long[PAGE_SIZE];

  PageReader(DataInput in, ItemMemory memory) {
    this.in = in;
    this.memory = memory;
  }

  /**
   * @param count the page's items at the snapshot. It may have been copied with later ones
   */
  void read(Column column, int number, int count) throws IOException {
    switch (in.readVInt()) {
      case ColumnFormat.SPARSE -> readSparse(column, number, count);
      case ColumnFormat.NARROW -> readNarrow(column, number, count);
      default -> readDense(column, number, count);
    }
  }

  private void readSparse(Column column, int number, int count) throws IOException {
    int listed = in.readVInt();
    long page = listed == 0 ? Longs.EMPTY : memory.allocate(SparsePage.lengthFor(listed));
    int values = 0;
    for (int left = listed; left > 0; left--) {
      int index = in.readVInt();
      long value = in.readLong();
      if (index < count) {
        SparsePage.put(page, index, value);
        values++;
      }
    }
    column.restore(number, page, values);
  }

  private void readNarrow(Column column, int number, int count) throws IOException {
    int length = in.readVInt();
    in.readLongs(longs, 0, length);
    NarrowPage.clearFrom(count, longs, length);
    int outliers = in.readVInt();
    long page =
        outliers == 0 ? memory.allocate(length) : Outliers.allocate(memory, length, outliers);
    Longs.write(page, longs, length);
    column.restore(number, page, NarrowPage.count(longs, length));
    readListed(column, number, count, outliers);
  }

  private void readDense(Column column, int number, int count) throws IOException {
    long first = in.readLong();
    int width = in.readVInt();
    in.readBytes(encoded, 0, count * width);
    int values = decode(first, width, count);
    long page = memory.allocate(PAGE_SIZE);
    Longs.write(page, longs, count);
    column.restore(number, page, values);
    readListed(column, number, count, in.readVInt());
  }

  /** Returns how many values are not 0. */
  private int decode(long first, int width, int count) {
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    int values = 0;
    for (int i = 0; i < count; i++) {
      longs[i] = first ^ ((long) BitUtil.VH_LE_LONG.get(encoded, i * width) & mask);
      values += longs[i] == 0 ? 0 : 1;
    }
    return values;
  }

  private void readListed(Column column, int number, int count, int listed) throws IOException {
    for (int left = listed; left > 0; left--) {
      int index = in.readVInt();
      long value = in.readLong();
      if (index < count) {
        column.set((number << PAGE_BITS) + index, value);
      }
    }
  }
}
