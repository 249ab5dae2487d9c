package io.freshet.search.query.execute;

import io.freshet.search.index.IndexFields;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.Boost;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.NumericDocValues;

/**
 * The factor by which an item's own numbers raise its score. It has a ceiling, so a hit whose words
 * score less than the threshold over that ceiling can be skipped unseen.
 */
final class Boosts {
  /** No double is stored as this, and as a long it lies below any {@code min} that is accepted. */
  private static final long ABSENT = Long.MIN_VALUE;

  /** Reads one segment, in rising doc order. */
  interface Factors {
    void read(int[] docs, int count, float[] factors) throws IOException;
  }

  private final List<Boost> boosts;
  private final long[] values = new long[MatchCollector.BATCH];
  private final float ceiling;

  Boosts(List<Boost> boosts) {
    this.boosts = boosts;
    this.ceiling = (float) (1 + boosts.stream().mapToDouble(Boost::getWeight).sum());
  }

  float ceiling() {
    return ceiling;
  }

  Factors in(Segment segment) throws IOException {
    NumericDocValues[] columns = new NumericDocValues[boosts.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = segment.numbers(Segment.name(boosts.get(i).getField()));
    }
    return (docs, count, factors) -> {
      Arrays.fill(factors, 0, count, 1);
      for (int i = 0; i < columns.length; i++) {
        columns[i].longValues(count, docs, values, ABSENT);
        add(boosts.get(i), count, factors);
      }
    };
  }

  void read(SearchView view, int[] ordinals, float[] factors) {
    Arrays.fill(factors, 0, ordinals.length, 1);
    for (Boost boost : boosts) {
      view.numbers(Segment.name(boost.getField()), ordinals, values, ABSENT);
      add(boost, ordinals.length, factors);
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
