package io.freshet.search.index;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import org.jspecify.annotations.Nullable;

/** Collects visible items as the docs that they have in one view. */
final class DocList {
  /** Reading the clock costs about as much as a step. */
  private static final int STEPS_BETWEEN_CHECKS = 256;

  private final ColumnarView view;
  private final Runnable checkTime;
  private final DocBits.@Nullable Builder[] byLeaf;
  private int steps;

  DocList(ColumnarView view, Runnable checkTime) {
    this.checkTime = checkTime;
    this.view = view;
    byLeaf = new DocBits.Builder[view.segments().size()];
  }

  /** Counts a small piece of work, and now and then throws if the search's time is up. */
  void step() {
    if (++steps % STEPS_BETWEEN_CHECKS == 0) {
      checkTime.run();
    }
  }

  void add(int ordinal) {
    long place = view.place(ordinal);
    if (place >= 0) {
      DocBits.Builder docs = byLeaf[SearchView.leafAt(place)];
      if (docs == null) {
        docs = new DocBits.Builder();
        byLeaf[SearchView.leafAt(place)] = docs;
      }
      docs.set(SearchView.docAt(place), true);
    }
  }

  DocSet[] byLeaf() {
    DocSet[] sets = new DocSet[byLeaf.length];
    for (int leaf = 0; leaf < sets.length; leaf++) {
      DocBits.Builder docs = byLeaf[leaf];
      sets[leaf] = docs == null ? DocSets.NONE : docs.freeze();
    }
    return sets;
  }
}
