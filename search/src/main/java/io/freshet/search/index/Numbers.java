package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One number field in one view, by ordinal, as {@link IndexFields#toLong} gives its values. */
public final class Numbers {
  /** A field that is newer than the view. */
  static final Numbers NONE = new Numbers(null, null);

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
}
