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

  /** Says whether that is a change. */
  boolean set(int ordinal, @Nullable Object value) {
    long stored = value == null ? 0 : IndexFields.toLong(value) ^ Long.MIN_VALUE;
    long lowest = value != null && stored == 0 ? 1 : 0;
    boolean differs = values.set(ordinal, stored) != stored;
    return isLowest.set(ordinal, lowest) != lowest || differs;
  }

  List<Column> columns() {
    return List.of(values, isLowest);
  }

  /** For the writer, whether an item's value is in a range, given what the first column stores. */
  boolean isWithin(int ordinal, long stored, long min, long max) {
    return isWithin(stored, min, max) && (stored != 0 || isLowest.get(ordinal) != 0);
  }

  /** Whether a change in one of its columns may take an item into a range, or out of it. */
  boolean mayCross(Column column, long before, long after, long min, long max) {
    return !column.equals(values)
        || before == 0
        || after == 0
        || isWithin(before, min, max) != isWithin(after, min, max);
  }

  private static boolean isWithin(long stored, long min, long max) {
    long value = stored ^ Long.MIN_VALUE;
    return value >= min && value <= max;
  }

  Numbers at(Snapshot snapshot) {
    return new Numbers(values.at(snapshot), isLowest.at(snapshot));
  }
}
