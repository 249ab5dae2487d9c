package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The items for which a group is pending, or which its first pass has yet to reach. */
final class PendingFilter extends ItemFilter {
  private final int group;
  private final FirstPasses passes;

  PendingFilter(int group, FirstPasses passes) {
    this.group = group;
    this.passes = passes;
  }

  @Override
  @Nullable ColumnTest test(ColumnarView view) {
    Column marks = view.fields.pending().marks().get(group);
    return marks == null ? null : new ColumnTest.AnyBit(marks, PendingGroups.WAITING);
  }

  @Override
  @Nullable IntPredicate testOfRecords(ColumnarView view, Runnable checkTime) {
    int unmarked =
        passes.groups().containsKey(group)
            ? view.fields.pending().unmarked(group, view.snapshot)
            : 0;
    if (unmarked == 0) {
      return null;
    }
    return ordinal -> {
      if (ordinal >= unmarked) {
        return false;
      }
      checkTime.run();
      return view.awaits(ordinal, group, passes);
    };
  }
}
