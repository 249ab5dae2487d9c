package io.freshet.search.index;

import io.freshet.search.index.column.Snapshot;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A column test for one thread, which tests every item in order once it has been asked about many.
 * Docs lead to ordinals at random, so testing them one by one misses the cache each time.
 */
final class SweepingTest implements IntPredicate {
  /** One read at random costs as much as about so many in order. */
  private static final int ITEMS_PER_TEST = 16;

  private final IntPredicate test;
  private final Supplier<FixedBitSet> sweep;
  private int testsLeft;
  private @Nullable FixedBitSet passing;

  SweepingTest(ColumnTest test, Snapshot snapshot) {
    this.test = test.at(snapshot);
    int items = snapshot.items();
    testsLeft = items / ITEMS_PER_TEST;
    sweep =
        test instanceof ColumnTest.Range(NumberColumn field, long min, long max)
            ? () ->
                field
                    .at(snapshot)
                    .passing(items, value -> Long.compareUnsigned(value - min, max - min) <= 0)
            : () -> sweep(this.test, items);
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

  private static FixedBitSet sweep(IntPredicate test, int items) {
    long[] words = new long[FixedBitSet.bits2words(items)];
    for (int ordinal = 0; ordinal < items; ordinal++) {
      words[ordinal >>> 6] |= (test.test(ordinal) ? 1L : 0L) << ordinal;
    }
    return new FixedBitSet(words, items);
  }
}
