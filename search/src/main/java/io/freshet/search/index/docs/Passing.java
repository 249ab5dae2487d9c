package io.freshet.search.index.docs;

import java.util.function.IntPredicate;

/** The docs that pass a test. */
final class Passing extends DocSet {
  private final IntPredicate test;

  Passing(IntPredicate test) {
    this.test = test;
  }

  @Override
  public long size() {
    return Integer.MAX_VALUE;
  }

  @Override
  public boolean contains(int doc) {
    return test.test(doc);
  }

  @Override
  public boolean isListed() {
    return false;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    throw new IllegalStateException("a test lists no docs");
  }
}
