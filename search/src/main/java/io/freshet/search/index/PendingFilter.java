package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import org.jspecify.annotations.Nullable;

/** The items for which a group is pending. */
final class PendingFilter extends ItemFilter {
  private final int group;

  PendingFilter(int group) {
    this.group = group;
  }

  @Override
  @Nullable ColumnTest test(ColumnarView view) {
    Column marks = view.fields.pending().get(group);
    return marks == null ? null : new ColumnTest.AnyBit(marks, 1);
  }
}
