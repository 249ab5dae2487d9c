package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One number field. A value is stored with its sign bit flipped, so that a column's 0 can mean
 * "none". The lowest long is stored as 0 too, and a second column, blank in practice, tells it
 * apart.
 */
final class NumberColumn {
  private final Column values;
  private final Column isLowest;

  NumberColumn(Columns columns, String name) {
    values = columns.column(name);
    isLowest = columns.column(name + " is lowest");
  }

  void set(int ordinal, @Nullable Object value) {
    long stored = value == null ? 0 : IndexFields.toLong(value) ^ Long.MIN_VALUE;
    values.set(ordinal, stored);
    isLowest.set(ordinal, value != null && stored == 0 ? 1 : 0);
  }

  List<Column> columns() {
    return List.of(values, isLowest);
  }

  Reader at(Snapshot snapshot) {
    return new Reader(values.at(snapshot), isLowest.at(snapshot));
  }

  /** The field at a snapshot. */
  record Reader(Column.Reader values, Column.Reader isLowest) {
    /** The item's value, or the lowest long if it has none. */
    long get(int ordinal) {
      return values.get(ordinal) ^ Long.MIN_VALUE;
    }

    /**
     * As {@link Column.Reader#get(int[], long[], int)}, with a default for items without a value.
     */
    void get(int[] ordinals, long[] numbers, int offset, long missing) {
      values.get(ordinals, numbers, offset);
      for (int i = 0; i < ordinals.length; i++) {
        long got = numbers[offset + i] ^ Long.MIN_VALUE;
        numbers[offset + i] = isValue(ordinals[i], got) ? got : missing;
      }
    }

    /** Whether what {@link #get(int)} gave is a value. */
    boolean isValue(int ordinal, long got) {
      return got != Long.MIN_VALUE || isLowest.get(ordinal) != 0;
    }
  }
}
