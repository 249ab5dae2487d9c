package io.freshet.search.index;

import io.freshet.search.index.column.Columns;
import org.jspecify.annotations.Nullable;

/** Notes which items' points change, so that searches can keep an index of the others. */
final class PointColumn {
  private final Columns columns;
  private final NumberColumn points;
  private @Nullable ChangedItems moved;

  PointColumn(Columns columns, NumberColumn points) {
    this.columns = columns;
    this.points = points;
  }

  void set(int ordinal, @Nullable Object point) {
    if (points.set(ordinal, point) && moved != null) {
      moved.mark(ordinal);
    }
  }

  ChangedItems view() {
    if (moved == null || moved.isWorn()) {
      moved = new ChangedItems(columns.items());
    }
    return moved;
  }
}
