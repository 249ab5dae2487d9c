package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One number field in one view, by ordinal, as {@link IndexFields#toLong} gives its values. */
public final class Numbers {
  /** A field that is newer than the view. */
  static final Numbers NONE = new Numbers(null, null);

  private static final int ITEMS_AT_ONCE = 1024;

  private final Column.@Nullable Reader values;
  private final Column.@Nullable Reader isLowest;

  Numbers(Column.@Nullable Reader values, Column.@Nullable Reader isLowest) {
    this.values = values;
    this.isLowest = isLowest;
  }

  /** The item's value, or the lowest long if it has none. */
  public long get(int ordinal) {
    return (values == null ? 0 : values.get(ordinal)) ^ Long.MIN_VALUE;
  }

  /** As {@link #get(int)} for many items, whose cache misses overlap. */
  public void get(int[] ordinals, int count, long[] numbers) {
    if (values == null) {
      Arrays.fill(numbers, 0, count, Long.MIN_VALUE);
      return;
    }
    values.get(ordinals, count, numbers);
    for (int i = 0; i < count; i++) {
      numbers[i] ^= Long.MIN_VALUE;
    }
  }

  /** As {@link Column#touch}. */
  public long touch(int ordinal) {
    return values == null ? 0 : values.touch(ordinal);
  }

  /** Whether what {@link #get(int)} gave is a value. */
  public boolean isValue(int ordinal, long got) {
    return got != Long.MIN_VALUE || (isLowest != null && isLowest.get(ordinal) != 0);
  }

  /** Those of the first so many items that have a value which passes a test. */
  FixedBitSet passing(int items, LongPredicate test) {
    long[] words = new long[FixedBitSet.bits2words(items)];
    int[] ordinals = new int[ITEMS_AT_ONCE];
    long[] numbers = new long[ITEMS_AT_ONCE];
    for (int first = 0; first < items; first += ITEMS_AT_ONCE) {
      int count = Math.min(ITEMS_AT_ONCE, items - first);
      for (int i = 0; i < count; i++) {
        ordinals[i] = first + i;
      }
      get(ordinals, count, numbers);
      for (int i = 0; i < count; i++) {
        long passes = (isValue(first + i, numbers[i]) ? 1 : 0) & (test.test(numbers[i]) ? 1 : 0);
        words[(first + i) >>> 6] |= passes << i;
      }
    }
    return new FixedBitSet(words, items);
  }

  /** Whether one of these items has the lowest long as its value. */
  public boolean hasLowest(int[] ordinals, int count, long[] scratch) {
    long any = 0;
    if (isLowest != null) {
      isLowest.get(ordinals, count, scratch);
      for (int i = 0; i < count; i++) {
        any |= scratch[i];
      }
    }
    return any != 0;
  }
}
