package io.freshet.search.index;

import org.apache.lucene.index.ExitableDirectoryReader.ExitingReaderException;
import org.apache.lucene.index.QueryTimeout;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects items as the docs that they have in one view. */
final class DocList {
  /** Reading the clock costs about as much as a step. */
  private static final int STEPS_BETWEEN_CHECKS = 256;

  private final ColumnarView view;
  private final @Nullable QueryTimeout timeout;
  private final @Nullable FixedBitSet[] byLeaf;
  private final ColumnarView.Place mark = this::mark;
  private int steps;

  DocList(ColumnarView view, @Nullable QueryTimeout timeout) {
    this.timeout = timeout;
    this.view = view;
    byLeaf = new FixedBitSet[view.fields.text().size()];
  }

  /** Counts a small piece of work, and now and then throws if the search's time is up. */
  void step() {
    if (++steps % STEPS_BETWEEN_CHECKS == 0) {
      checkTime();
    }
  }

  void checkTime() {
    if (timeout != null && timeout.shouldExit()) {
      throw new ExitingReaderException("a filter ran past its search's deadline");
    }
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
