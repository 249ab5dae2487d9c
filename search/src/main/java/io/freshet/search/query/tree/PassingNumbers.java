package io.freshet.search.query.tree;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import java.util.function.LongPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The items of one shard whose number in a column passes a test. Docs lead to their items at
 * random, so once many have been asked about, it tests all items in order.
 */
public final class PassingNumbers {
  /** One read at random costs as much as about so many in order. */
  private static final int ITEMS_PER_TEST = 32;

  private final Numbers values;
  private final int items;
  private final LongPredicate test;
  private int testsLeft;
  private @Nullable FixedBitSet passing;

  public PassingNumbers(SearchView view, FieldRef field, LongPredicate test) {
    this.values = view.numbers(field);
    this.items = view.ordinalLimit();
    this.test = test;
    testsLeft = items / ITEMS_PER_TEST;
  }

  public DocSet in(SegmentView segment) {
    int[] ordinals = segment.ordinals();
    return new DocSet() {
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
        return passes(ordinals[doc]);
      }

      @Override
      public int retain(int[] docs, int from, int to) {
        return passing == null
            ? super.retain(docs, from, to)
            : keep(passing.getBits(), ordinals, docs, from, to);
      }

      @Override
      public boolean addTo(long[] window, int base) {
        throw new IllegalStateException("a test lists no docs");
      }
    };
  }

  private static int keep(long[] bits, int[] ordinals, int[] docs, int from, int to) {
    int kept = from;
    for (int i = from; i < to; i++) {
      int ordinal = ordinals[docs[i]];
      docs[kept] = docs[i];
      kept += (int) (bits[ordinal >>> 6] >>> ordinal) & 1;
    }
    return kept;
  }

  private boolean passes(int ordinal) {
    if (passing == null) {
      if (testsLeft-- > 0) {
        long number = values.get(ordinal);
        return test.test(number) && values.isValue(ordinal, number);
      }
      passing = values.passing(items, test);
    }
    return passing.get(ordinal);
  }
}
