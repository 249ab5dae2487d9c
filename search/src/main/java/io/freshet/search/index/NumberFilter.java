package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import org.jspecify.annotations.Nullable;

/** Items whose number lies in a range, ends included. */
class NumberFilter extends ItemFilter {
  private final FieldRef field;
  private final long min;
  private final long max;

  NumberFilter(FieldRef field, long min, long max) {
    this.field = field;
    this.min = min;
    this.max = max;
  }

  @Override
  @Nullable ColumnTest test(ColumnarView view) {
    if (isOfList(view)) {
      return NumberLists.anyWithin(field, min, max).test(view);
    }
    NumberColumn column = view.fields.numbers().get(field);
    return column == null || min > max ? null : new ColumnTest.Range(column, min, max);
  }

  @Override
  void list(ColumnarView view, DocList docs) {
    if (isOfList(view)) {
      NumberLists.anyWithin(field, min, max).list(view, docs);
    }
  }

  private boolean isOfList(ColumnarView view) {
    return view.fields.keywords().containsKey(field);
  }
}
