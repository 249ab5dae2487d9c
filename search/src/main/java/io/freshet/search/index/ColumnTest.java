package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A condition on an item that depends only on some columns. Equal ones accept the same items. */
sealed interface ColumnTest {
  List<Column> columns();

  /** Tests ordinals. */
  IntPredicate at(Snapshot snapshot);

  /**
   * Tests an item's latest values, for the writer. Unless the value is 0, it alone decides.
   *
   * @param value the item's in the first column, or 0 if there is no column
   */
  boolean passesNow(int ordinal, long value);

  /** False only if an item passes or fails alike with either value in one of the columns. */
  boolean tellsApart(Column column, long one, long other);

  /** Replaces who hears of items that may pass anew by a change that no column shows. */
  default void watch(IntConsumer crossed) {}

  /** Whether no later view will be asked for it. */
  default boolean isSpent() {
    return false;
  }

  /** It may also pass items that change after the snapshot. */
  record Changed(ChangedItems items) implements ColumnTest {
    @Override
    public List<Column> columns() {
      return List.of();
    }

    @Override
    public IntPredicate at(Snapshot snapshot) {
      return items::has;
    }

    @Override
    public boolean passesNow(int ordinal, long value) {
      return items.has(ordinal);
    }

    @Override
    public boolean tellsApart(Column column, long one, long other) {
      return false;
    }

    @Override
    public void watch(IntConsumer crossed) {
      items.watch(crossed);
    }

    @Override
    public boolean isSpent() {
      return items.isWorn();
    }
  }

  record AnyBit(Column masks, long bits) implements ColumnTest {
    /** Most have one bit, and those would share a few slots of a table. */
    @Override
    public int hashCode() {
      return masks.hashCode() + 31 * Long.numberOfTrailingZeros(bits) + Long.hashCode(bits);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof AnyBit that && masks.equals(that.masks) && bits == that.bits;
    }

    @Override
    public List<Column> columns() {
      return List.of(masks);
    }

    @Override
    public IntPredicate at(Snapshot snapshot) {
      Column.Reader reader = masks.at(snapshot);
      return ordinal -> (reader.get(ordinal) & bits) != 0;
    }

    @Override
    public boolean passesNow(int ordinal, long value) {
      return (value & bits) != 0;
    }

    @Override
    public boolean tellsApart(Column column, long one, long other) {
      return ((one ^ other) & bits) != 0;
    }
  }

  record Below(Column values, long limit) implements ColumnTest {
    @Override
    public List<Column> columns() {
      return List.of(values);
    }

    @Override
    public IntPredicate at(Snapshot snapshot) {
      Column.Reader reader = values.at(snapshot);
      return ordinal -> reader.get(ordinal) < limit;
    }

    @Override
    public boolean passesNow(int ordinal, long value) {
      return value < limit;
    }

    @Override
    public boolean tellsApart(Column column, long one, long other) {
      return (one < limit) != (other < limit);
    }
  }

  record Range(NumberColumn field, long min, long max) implements ColumnTest {
    @Override
    public List<Column> columns() {
      return field.columns();
    }

    @Override
    public IntPredicate at(Snapshot snapshot) {
      Numbers numbers = field.at(snapshot);
      return ordinal -> {
        long value = numbers.get(ordinal);
        return value >= min && value <= max && numbers.isValue(ordinal, value);
      };
    }

    @Override
    public boolean passesNow(int ordinal, long value) {
      return field.isWithin(ordinal, value, min, max);
    }

    @Override
    public boolean tellsApart(Column column, long one, long other) {
      return field.mayCross(column, one, other, min, max);
    }
  }
}
