package io.freshet.search.index;

import io.freshet.model.ItemId;
import java.util.Collection;
import java.util.Set;

/** The items with some ids. */
final class IdFilter extends ItemFilter {
  private final Set<ItemId> ids;

  IdFilter(Collection<ItemId> ids) {
    this.ids = Set.copyOf(ids);
  }

  @Override
  void list(ColumnarView view, DocList docs) {
    for (ItemId id : ids) {
      docs.step();
      int ordinal = view.ordinalOf(id);
      if (ordinal >= 0) {
        docs.add(ordinal);
      }
    }
  }
}
