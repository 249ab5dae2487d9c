package io.freshet.search.index.column;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * Reads and writes the arrays of an {@link ItemMemory}. An array is named by one long, which holds
 * its address and its length, so that reaching a value takes no read of a header.
 */
public final class Longs {
  /** It has no elements, and so reads as zeros. */
  public static final long EMPTY = 0;

  private static final int LENGTH_BITS = 19;
  private static final int ALIGNMENT_BITS = 3;
  static final int MOST = (1 << LENGTH_BITS) - 1;

  @SuppressWarnings("restricted") // the launcher enables native access
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private Longs() {}

  static long at(long address, int length) {
    return address << (LENGTH_BITS - ALIGNMENT_BITS) | length;
  }

  static long address(long array) {
    return (array >>> LENGTH_BITS) << ALIGNMENT_BITS;
  }

  public static int length(long array) {
    return (int) array & MOST;
  }

  static long bytes(long array) {
    return (long) Long.BYTES * length(array);
  }

  /** It is 0 outside the array, where a reader may stray whose array has just been freed. */
  public static long get(long array, int index) {
    return index >= 0 && index < length(array)
        ? ALL.get(JAVA_LONG_UNALIGNED, address(array) + (long) Long.BYTES * index)
        : 0;
  }

  public static void set(long array, int index, long value) {
    Objects.checkIndex(index, length(array));
    ALL.set(JAVA_LONG_UNALIGNED, address(array) + (long) Long.BYTES * index, value);
  }

  /** Copies the array's first so many elements. */
  static void read(long array, long[] into, int count) {
    MemorySegment.copy(first(array, count), JAVA_LONG_UNALIGNED, 0, into, 0, count);
  }

  /** Sets the array's first so many elements. */
  public static void write(long array, long[] from, int count) {
    MemorySegment.copy(from, 0, first(array, count), JAVA_LONG_UNALIGNED, 0, count);
  }

  /** The array's first so many elements. */
  static MemorySegment first(long array, int count) {
    Objects.checkFromToIndex(0, count, length(array));
    return ALL.asSlice(address(array), (long) Long.BYTES * count);
  }
}
