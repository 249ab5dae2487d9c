package io.freshet.search.index;

import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A test of items for one thread, which tests every item in order once it has been asked about
 * many. Docs lead to ordinals at random, so testing them one by one misses the cache each time.
 */
public final class SweepingTest implements IntPredicate {
  /** One read at random costs as much as about so many in order. */
  private static final int ITEMS_PER_TEST = 16;

  private final IntPredicate test;
  private final Supplier<FixedBitSet> sweep;
  private int testsLeft;
  private @Nullable FixedBitSet passing;

  private SweepingTest(IntPredicate test, int items, Supplier<FixedBitSet> sweep) {
    this.test = test;
    this.sweep = sweep;
    testsLeft = items / ITEMS_PER_TEST;
  }

  static SweepingTest of(ColumnTest test, Snapshot snapshot) {
    int items = snapshot.items();
    if (test instanceof ColumnTest.Range(NumberColumn field, long min, long max)) {
      return of(
          field.at(snapshot), items, value -> Long.compareUnsigned(value - min, max - min) <= 0);
    }
    IntPredicate each = test.at(snapshot);
    return new SweepingTest(each, items, () -> sweep(each, items));
  }

  /** For those of the first so many items that have a number which passes a test. */
  public static SweepingTest of(Numbers numbers, int items, LongPredicate test) {
    IntPredicate each =
        ordinal -> {
          long number = numbers.get(ordinal);
          return test.test(number) && numbers.isValue(ordinal, number);
        };
    return new SweepingTest(each, items, () -> numbers.passing(items, test));
  }

  /** The same test, with a quicker way to find all items that pass. */
  public SweepingTest sweptBy(Supplier<FixedBitSet> quicker) {
    return new SweepingTest(test, testsLeft, quicker);
  }

  @Override
  public boolean test(int ordinal) {
    if (passing == null) {
      if (testsLeft-- > 0) {
        return test.test(ordinal);
      }
      passing = sweep.get();
    }
    return passing.get(ordinal);
  }

  /** The docs of a segment whose items pass. */
  public DocSet in(SegmentView segment) {
    return new Docs(segment.ordinals());
  }

  private final class Docs extends DocSet {
    private final int[] ordinals;

    Docs(int[] ordinals) {
      this.ordinals = ordinals;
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
      return test(ordinals[doc]);
    }

    @Override
    public int retain(int[] docs, int from, int to) {

      if (passing == null) {
        return super.retain(docs, from, to);
      }
      long[] bits = passing.getBits();
      int kept = from;
      for (int i = from; i < to; i++) {
        int ordinal = ordinals[docs[i]];
        docs[kept] = docs[i];
        kept += (int) (bits[ordinal >>> 6] >>> ordinal) & 1;
      }
      return kept;
    }

    @Override
    public boolean addTo(long[] window, int base) {
      throw new IllegalStateException("a test lists no docs");
    }
  }

  private static FixedBitSet sweep(IntPredicate test, int items) {
    long[] words = new long[FixedBitSet.bits2words(items)];
    for (int ordinal = 0; ordinal < items; ordinal++) {
      words[ordinal >>> 6] |= (test.test(ordinal) ? 1L : 0L) << ordinal;
    }
    return new FixedBitSet(words, items);
  }
}
