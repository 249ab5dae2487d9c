package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import org.jspecify.annotations.Nullable;

/**
 * One column's latest values for up to 64 docs in a row. Reading them misses the cache, so all
 * tests of the column share that. Only the writer uses it.
 */
final class WordOfValues {
  private final long[] values = new long[Long.SIZE];
  private final @Nullable Column column;
  private final int[] ordinals;
  private int first;
  private int count;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private long touched;

  /** As they are within a section, so that one doc can stand for all. */
  private boolean areAlike;

  /**
   * @param column null for tests that have none
   * @param ordinals by doc
   */
  WordOfValues(@Nullable Column column, int[] ordinals) {
    this.column = column;
    this.ordinals = ordinals;
  }

  /** Reads the docs in [from, to). */
  void read(int from, int to) {
    first = from;
    count = to - from;
    if (column != null) {
      // A loop of its own, so that its cache misses overlap.
      long sum = 0;
      for (int doc = from; doc < to; doc++) {
        sum += column.touch(ordinals[doc]);
      }
      touched = sum;
      long differing = 0;
      for (int i = 0; i < count; i++) {
        values[i] = column.get(ordinals[from + i]);
        differing |= values[i] ^ values[0];
      }
      areAlike = differing == 0 && values[0] != 0;
    }
  }

  /** A bit for each doc that passes, the first in the lowest. */
  long passing(ColumnTest test) {
    if (areAlike) {
      return test.passesNow(ordinals[first], values[0]) ? -1L >>> -count : 0;
    }
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= (test.passesNow(ordinals[first + i], values[i]) ? 1L : 0L) << i;
    }
    return bits;
  }
}
