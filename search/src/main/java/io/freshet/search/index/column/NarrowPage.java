package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_MASK;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import com.google.common.math.IntMath;

/**
 * A page whose values lie close together: a base, and then a code of 1, 2, 4, 8, 16 or 32 bits for
 * each item. Code 0 is the value 0, and any other is added to the base. Its length is odd, which no
 * other page's is. A code lies within one long, so any thread may read while one writes. {@link
 * Outliers} may follow the codes.
 */
final class NarrowPage {
  private static final int LONGS_PER_BIT_OF_WIDTH = PAGE_SIZE / Long.SIZE;

  /** Bases that leave all the room above: for masks and hashes, and for numbers from 0 upwards. */
  private static final long[] USUAL_BASES = {0, Long.MAX_VALUE};

  private NarrowPage() {}

  static boolean is(long page) {
    return (Longs.length(page) & 1) != 0;
  }

  /** Whether a narrow page of this length ends with its codes. */
  static boolean isBare(int length) {
    return (length & (LONGS_PER_BIT_OF_WIDTH - 1)) == 1;
  }

  static int widthOf(long page) {
    return isBare(Longs.length(page))
        ? Longs.length(page) / LONGS_PER_BIT_OF_WIDTH
        : Outliers.widthOf(page);
  }

  static int widthOfCodes(int length) {
    return length / LONGS_PER_BIT_OF_WIDTH;
  }

  static int lengthFor(int width) {
    return 1 + width * LONGS_PER_BIT_OF_WIDTH;
  }

  static long get(long page, int index) {
    long code = codeAt(page, widthOf(page), index);
    return code == 0 ? 0 : Longs.get(page, 0) + code;
  }

  static void get(long page, int[] ordinals, int from, int to, long[] values) {
    int width = widthOf(page);
    long base = Longs.get(page, 0);
    for (int i = from; i < to; i++) {
      long code = codeAt(page, width, ordinals[i] & PAGE_MASK);
      values[i] = code == 0 ? 0 : base + code;
    }
  }

  private static long codeAt(long page, int width, int index) {
    int bit = index * width;
    return (Longs.get(page, 1 + (bit >>> 6)) >>> bit) & ((1L << width) - 1);
  }

  /** Fills an array of {@link Column#PAGE_SIZE} with what its codes stand for. */
  static void readAll(long page, long[] values) {
    int width = widthOf(page);
    Longs.read(page, values, lengthFor(width));
    long base = values[0];
    long first = values[1];
    // From the end, so that no code is overwritten before it has been read.
    for (int index = PAGE_SIZE - 1; index >= 0; index--) {
      int bit = index * width;
      long codes = bit < Long.SIZE ? first : values[1 + (bit >>> 6)];
      long code = (codes >>> bit) & ((1L << width) - 1);
      values[index] = code == 0 ? 0 : base + code;
    }
  }

  /**
   * How many codes are not 0 in a copy of a page without outliers. Each is folded into its lowest
   * bit, a long at a time.
   */
  static int count(long[] page, int length) {
    int width = widthOfCodes(length);
    long lowestBits = Long.divideUnsigned(-1, (1L << width) - 1);
    int count = 0;
    for (int at = 1; at < length; at++) {
      long codes = page[at];
      for (int shift = 1; shift < width; shift *= 2) {
        codes |= codes >>> shift;
      }
      count += Long.bitCount(codes & lowestBits);
    }
    return count;
  }

  static long lowestOf(long page) {
    return Longs.get(page, 0) + 1;
  }

  static long highestOf(long page) {
    return Longs.get(page, 0) + (1L << widthOf(page)) - 1;
  }

  static boolean takes(long page, long value) {
    return value == 0 || takes(Longs.get(page, 0), widthOf(page), value);
  }

  private static boolean takes(long base, int width, long value) {
    return value != base && (value - base) >>> width == 0;
  }

  /** Takes the codes from this index on out of a copy of a page without outliers. */
  static void clearFrom(int index, long[] page, int length) {
    int bit = index * widthOfCodes(length);
    for (int at = 1 + (bit >>> 6); at < length; at++, bit = 0) {
      page[at] &= (1L << bit) - 1;
    }
  }

  static void put(long page, int index, long value) {
    int width = widthOf(page);
    int bit = index * width;
    int at = 1 + (bit >>> 6);
    long code = value == 0 ? 0 : value - Longs.get(page, 0);
    Longs.set(page, at, (Longs.get(page, at) & ~(((1L << width) - 1) << bit)) | (code << bit));
  }

  /** The least width with a code for each value in a range of unsigned longs; 64 if none has. */
  static int widthFor(long lowest, long highest) {
    long span = highest - lowest;
    int bits = Long.SIZE - Long.numberOfLeadingZeros(span + 1);
    return span < 0 ? Long.SIZE : IntMath.ceilingPowerOfTwo(bits);
  }

  /** An empty page that takes every value in a range, which fits the width. */
  static long create(ItemMemory memory, int width, long lowest, long highest) {
    long page = memory.allocate(lengthFor(width));
    long spare = (1L << width) - 2 - (highest - lowest);
    Longs.set(page, 0, lowest - 1 - spare / 2);
    for (long base : USUAL_BASES) {
      if (takes(base, width, lowest) && takes(base, width, highest)) {
        Longs.set(page, 0, base);
      }
    }
    return page;
  }
}
