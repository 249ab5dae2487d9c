package io.freshet.search.index;

import io.freshet.model.ItemId;
import java.util.Collection;
import java.util.Set;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The items with some ids. */
final class IdFilter extends ItemFilter {
  private final Set<ItemId> ids;

  IdFilter(Collection<ItemId> ids) {
    this.ids = Set.copyOf(ids);
  }

  @Override
  Matches in(ColumnarView view) {
    FixedBitSet docs = new FixedBitSet(view.reader().maxDoc());
    ids.stream().mapToInt(view::docOf).filter(doc -> doc >= 0).forEach(docs::set);
    return new Listed(docs);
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
