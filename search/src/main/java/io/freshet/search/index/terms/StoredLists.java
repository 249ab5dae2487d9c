package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.DiskSegment.INT;
import static io.freshet.search.index.terms.DiskSegment.LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Lists in a file, for any thread. A byte holds six bits of a number, a bit that says that more
 * follow, and a bit that ends the list. So lists are skipped by counting bits. After the bytes
 * comes a table of unsigned ints, which say how far before it every so many lists start.
 */
final class StoredLists extends NumberLists {
  static final int POSITIONS_SKIP_BITS = 5;
  static final int LAYOUTS_SKIP_BITS = 3;
  static final int DIGIT_BITS = 6;
  static final int MORE = 1 << DIGIT_BITS;
  static final int END = 0x80;
  private static final int CACHE_LINE = 64;
  private static final long ENDS = 0x8080808080808080L;

  private final MemorySegment file;
  private final long table;
  private final int skipBits;
  private final int lists;

  /**
   * @param end the offset after the table
   */
  StoredLists(MemorySegment file, long end, int lists, int skipBits) {
    this.file = file;
    this.table = end - (long) Integer.BYTES * Math.ceilDiv(lists, 1 << skipBits);
    this.skipBits = skipBits;
    this.lists = lists;
  }

  private long skipOf(int index) {
    return table
        - Integer.toUnsignedLong(
            file.get(INT, table + (long) Integer.BYTES * (index >>> skipBits)));
  }

  @Override
  long touch(int index, int reads) {
    long skip = skipOf(index);
    return reads == 1
        ? skip
        : file.get(LONG, skip) + file.get(LONG, Math.min(table, skip + CACHE_LINE));
  }

  long offsetOf(int index) {
    if (index == lists) {
      return table;
    }
    long at = skipOf(index);
    for (int left = index & ((1 << skipBits) - 1); left > 0; at += Long.BYTES) {
      long ends = file.get(LONG, at) & ENDS;
      if (Long.bitCount(ends) >= left) {
        return at + Long.numberOfTrailingZeros(Long.expand(1L << (left - 1), ends)) / Byte.SIZE + 1;
      }
      left -= Long.bitCount(ends);
    }
    return at;
  }

  @Override
  void read(int index, IntsRefBuilder into) {
    readAt(offsetOf(index), into);
  }

  /** Returns the offset of the next list. */
  long readAt(long offset, IntsRefBuilder into) {
    int count = 0;
    int number = 0;
    int shift = 0;
    for (long at = offset; ; at += Long.BYTES) {
      long bytes = file.get(LONG, at);
      int length = Math.min(Long.BYTES, Long.numberOfTrailingZeros(bytes & ENDS) / Byte.SIZE + 1);
      into.grow(count + Long.BYTES);
      int[] numbers = into.ints();
      for (int i = 0; i < length; i++) {
        int next = (int) (bytes >>> (i * Byte.SIZE));
        int goesOn = -((next >>> DIGIT_BITS) & 1);
        number |= (next & (MORE - 1)) << shift;
        numbers[count] = number;
        count += 1 + goesOn;
        number &= goesOn;
        shift = (shift + DIGIT_BITS) & goesOn;
      }
      if ((bytes & ENDS) != 0) {
        into.setLength(count);
        return at + length;
      }
    }
  }

  @Override
  void copy(int first, int[] newDocs, int count, ListsWriter out) throws IOException {
    out.addStored(file, offsetOf(first), offsetOf(first + count), newDocs);
  }
}
