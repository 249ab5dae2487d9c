package io.freshet.search.query.execute;

import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Boost;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.NumericDocValues;

/**
 * The factor by which an item's own numbers raise its score. It has a ceiling, so a hit whose words
 * score less than the threshold over that ceiling can be skipped unseen.
 */
final class Boosts {
  /** Reads one segment, in rising doc order. */
  interface Factors {
    float of(int doc) throws IOException;
  }

  private final Boost[] boosts;
  private final float ceiling;

  Boosts(List<Boost> boosts) {
    this.boosts = boosts.toArray(Boost[]::new);
    double most = 1;
    for (Boost boost : boosts) {
      most += boost.getWeight();
    }
    this.ceiling = (float) most;
  }

  float ceiling() {
    return ceiling;
  }

  Factors in(Segment segment) throws IOException {
    NumericDocValues[] columns = new NumericDocValues[boosts.length];
    for (int i = 0; i < boosts.length; i++) {
      columns[i] = segment.numbers(Segment.name(boosts[i].getField()));
    }
    return doc -> {
      double factor = 1;
      for (int i = 0; i < boosts.length; i++) {
        if (columns[i].advanceExact(doc)) {
          factor += boosts[i].getWeight() * share(boosts[i], columns[i].longValue());
        }
      }
      return (float) factor;
    };
  }

  private static double share(Boost boost, long stored) {
    double value = boost.getIsDouble() ? IndexFields.toDouble(stored) : (double) stored;
    double spans = Math.max(0, value - boost.getMin()) / boost.getSpan();
    return boost.getSaturates() ? 1 - 1 / (1 + spans) : Math.min(1, spans);
  }
}
