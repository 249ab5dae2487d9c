package io.freshet.search.index;

import io.freshet.model.ItemId;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The items with some ids. */
final class IdFilter extends ItemFilter {
  private final Set<ItemId> ids;

  IdFilter(Collection<ItemId> ids) {
    this.ids = Set.copyOf(ids);
  }

  @Override
  void list(ColumnarView view, DocList docs) {
    for (ItemId id : ids) {
      docs.checkTime();
      int ordinal = view.ordinalOf(id);
      if (ordinal >= 0) {
        docs.add(ordinal);
      }
    }
  }

  @Override
  public String toString(String defaultField) {
    return "id:" + ids;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdFilter that && ids.equals(that.ids);
  }

  @Override
  public int hashCode() {
    return ids.hashCode();
  }
}
