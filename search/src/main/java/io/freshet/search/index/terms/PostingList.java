package io.freshet.search.index.terms;

import java.lang.invoke.VarHandle;

/** The first {@code count} postings of one block of a {@link TermTable}. */
record PostingList(int[] pool, int first, int stride, int count) {
  /** The postings below a doc of the term that has, or once had, this block. */
  static PostingList of(TermTable table, int block, int maxDoc) {
    int[] pool = table.pool();
    int current = block;
    int state = pool[current];
    while (state < 0) {
      VarHandle.loadLoadFence();
      current = ~state;
      state = pool[current];
    }
    VarHandle.loadLoadFence();
    int first = current + 1 + TermKeys.size(pool[current + 1]);
    PostingList all = new PostingList(pool, first, table.stride, state & TermTable.COUNT_MASK);
    return all.doc(all.count - 1) < maxDoc
        ? all
        : new PostingList(pool, first, table.stride, all.firstAtOrAfter(maxDoc, 0));
  }

  int doc(int index) {
    return pool[first + index * stride] >>> TermTable.FREQUENCY_BITS;
  }

  /** It stops at {@link TermTable#MAX_FREQUENCY}. */
  int frequency(int index) {
    return pool[first + index * stride] & TermTable.MAX_FREQUENCY;
  }

  /** The only position, or the complement of an index into the overlay field's repeats. */
  int positions(int index) {
    return pool[first + index * stride + 1];
  }

  /** The first index from {@code from} on whose doc is not below the target, or {@code count}. */
  int firstAtOrAfter(int target, int from) {
    int low = from;
    int step = 1;
    while (low + step <= count && doc(low + step - 1) < target) {
      low += step;
      step *= 2;
    }
    for (int high = Math.min(count, low + step - 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (doc(middle) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
