package io.freshet.search.index;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Items whose number lies in a range, ends included. */
final class NumberFilter extends ItemFilter {
  private final String field;
  private final long min;
  private final long max;

  NumberFilter(String field, long min, long max) {
    this.field = field;
    this.min = min;
    this.max = max;
  }

  @Override
  @Nullable ColumnTest test(ColumnarView view) {
    NumberColumn column = view.fields.numbers().get(field);
    return column == null ? null : new ColumnTest.Range(column, min, max);
  }

  @Override
  public String toString(String defaultField) {
    return field + ":[" + min + " TO " + max + "]";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NumberFilter that
        && field.equals(that.field)
        && min == that.min
        && max == that.max;
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, min, max);
  }
}
