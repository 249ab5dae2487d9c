package io.freshet.search.query.tree;

import io.freshet.search.index.Numbers;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import java.util.function.LongPredicate;
import org.apache.lucene.util.ArrayUtil;

/** The docs whose number in a column passes a test. It reads a batch at a time. */
public final class PassingNumbers extends DocSet {
  private final Numbers values;
  private final int[] ordinalsByDoc;
  private final LongPredicate test;
  private int[] ordinals = {};
  private long[] numbers = {};

  public PassingNumbers(Numbers values, SegmentView segment, LongPredicate test) {
    this.values = values;
    this.ordinalsByDoc = segment.ordinals();
    this.test = test;
  }

  @Override
  public long size() {
    return Integer.MAX_VALUE;
  }

  @Override
  public boolean isListed() {
    return false;
  }

  @Override
  public boolean contains(int doc) {
    return passes(ordinalsByDoc[doc], values.get(ordinalsByDoc[doc]));
  }

  private boolean passes(int ordinal, long number) {
    return test.test(number) && values.isValue(ordinal, number);
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    int count = to - from;
    ordinals = ArrayUtil.grow(ordinals, count);
    numbers = ArrayUtil.grow(numbers, count);
    for (int i = 0; i < count; i++) {
      ordinals[i] = ordinalsByDoc[docs[from + i]];
    }
    values.get(ordinals, count, numbers);
    int kept = from;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[from + i];
      kept += passes(ordinals[i], numbers[i]) ? 1 : 0;
    }
    return kept;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    throw new IllegalStateException("a test lists no docs");
  }
}
