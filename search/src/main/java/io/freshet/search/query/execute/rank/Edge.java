package io.freshet.search.query.execute.rank;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value of a number field that only a few items are beyond. It stays the same while it roughly
 * fits, since the filter for those items becomes a bit set, which takes a pass over all.
 *
 * @param highest whether they lie above it
 */
record Edge(FieldRef field, boolean highest, long value) {
  private static final int SAMPLES = 8192;

  private record Question(FieldRef field, boolean highest, int rarity, int magnitude) {}

  /** About one item in so many is beyond it. */
  static Edge of(FieldRef field, boolean highest, int rarity, ShardSet shards, SegmentCache cache) {
    SearchView view = shards.views().firstEntry().getValue();
    Question question =
        new Question(field, highest, rarity, Integer.highestOneBit(view.ordinalLimit()));
    return new Edge(
        field,
        highest,
        cache.edge(question, last -> choose(sample(view, question), highest, rarity, last)));
  }

  private static long[] sample(SearchView view, Question asked) {
    int items = view.ordinalLimit();
    Numbers values = view.numbers(asked.field);
    long[] sample = new long[SAMPLES];
    Arrays.fill(sample, asked.highest ? Long.MIN_VALUE : Long.MAX_VALUE);
    for (int i = 0; i < SAMPLES && items > 0; i++) {
      int ordinal = (int) ((long) items * i / SAMPLES);
      long value = values.get(ordinal);
      sample[i] = values.isValue(ordinal, value) ? value : sample[i];
    }
    Arrays.sort(sample);
    return sample;
  }

  /**
   * The last edge stays if half to twice as many of the sorted values are beyond it as should be.
   */
  static long choose(long[] sorted, boolean highest, int rarity, @Nullable Long last) {
    int wanted = sorted.length / rarity;
    if (last != null) {
      long kept = last;
      long beyond =
          Arrays.stream(sorted).filter(value -> highest ? value > kept : value < kept).count();
      if (2 * beyond >= wanted && beyond <= 2L * wanted) {
        return kept;
      }
    }
    return sorted[highest ? sorted.length - 1 - wanted : wanted];
  }

  /** The edge itself is left out, since any number of items may tie there. */
  ItemFilter beyond() {
    if (value == (highest ? Long.MAX_VALUE : Long.MIN_VALUE)) {
      return ItemFilter.idIn(List.of());
    }
    return highest
        ? ItemFilter.numberRange(field, value + 1, Long.MAX_VALUE)
        : ItemFilter.numberRange(field, Long.MIN_VALUE, value - 1);
  }
}
