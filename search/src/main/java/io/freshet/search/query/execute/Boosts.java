package io.freshet.search.query.execute;

import io.freshet.search.index.IndexFields;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.Boost;
import io.freshet.search.query.wire.Explanation;
import java.util.Arrays;
import java.util.List;

/**
 * The factor by which an item's own numbers raise its score. It has a ceiling, so a hit whose words
 * score less than the threshold over that ceiling can be skipped unseen.
 */
final class Boosts {
  /** No double is stored as this, and as a long it lies below any {@code min} that is accepted. */
  private static final long ABSENT = Long.MIN_VALUE;

  private final List<Boost> boosts;
  private final long[] values = Batch.ofThisThread().boostValues();
  private final float ceiling;

  Boosts(List<Boost> boosts) {
    this.boosts = boosts;
    this.ceiling = (float) (1 + boosts.stream().mapToDouble(Boost::getWeight).sum());
  }

  float ceiling() {
    return ceiling;
  }

  /** The ceiling for the items whose value for one of the boosts is at most this. */
  float ceilingWith(Boost boost, long value) {
    return (float)
        (ceiling - boost.getWeight() * (1 - (value == ABSENT ? 0 : share(boost, value))));
  }

  void read(SearchView view, int[] ordinals, int count, float[] factors) {
    Arrays.fill(factors, 0, count, 1);
    for (int i = 0; i < boosts.size() && count > 0; i++) {
      view.numbers(Segment.ref(boosts.get(i).getField())).get(ordinals, count, values);
      add(boosts.get(i), count, factors);
    }
  }

  void explain(SearchView view, int ordinal, Explanation.Builder into) {
    int[] ordinals = {ordinal};
    float[] factor = new float[1];
    read(view, ordinals, 1, factor);
    into.setBoost(factor[0]);
    for (Boost boost : boosts) {
      factor[0] = 0;
      view.numbers(Segment.ref(boost.getField())).get(ordinals, 1, values);
      add(boost, 1, factor);
      into.addBoostsBuilder().setField(boost.getField()).setScore(factor[0]);
    }
  }

  private void add(Boost boost, int count, float[] factors) {
    for (int i = 0; i < count; i++) {
      if (values[i] != ABSENT) {
        factors[i] += (float) (boost.getWeight() * share(boost, values[i]));
      }
    }
  }

  private static double share(Boost boost, long stored) {
    double value = boost.getIsDouble() ? IndexFields.toDouble(stored) : (double) stored;
    double spans = Math.max(0, value - boost.getMin()) / boost.getSpan();
    return boost.getSaturates() ? 1 - 1 / (1 + spans) : Math.min(1, spans);
  }
}
