package io.freshet.search.index;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects items as the docs that they have in one view. */
final class DocList {
  private final ColumnarView view;
  private final @Nullable FixedBitSet[] byLeaf;
  private final ColumnarView.Place mark = this::mark;

  DocList(ColumnarView view) {
    this.view = view;
    byLeaf = new FixedBitSet[view.fields.text().size()];
  }

  void add(int ordinal) {
    view.locate(ordinal, mark);
  }

  private void mark(int leaf, int doc) {
    FixedBitSet docs = byLeaf[leaf];
    if (docs == null) {
      docs = new FixedBitSet(view.fields.text().get(leaf).maxDoc());
      byLeaf[leaf] = docs;
    }
    docs.set(doc);
  }

  /** Null if the leaf has none of the items. */
  @Nullable FixedBitSet in(int leaf) {
    return byLeaf[leaf];
  }
}
