package io.freshet.search.query.execute.words;

import io.freshet.search.index.terms.Yardstick;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.Words;
import java.util.List;

/**
 * How {@code match: best} weighs what a short query and an item have in common: the share of the
 * query's words that the item has, and the share of each field that those words make up. For other
 * searches every factor is 1.
 */
public final class Overlap {
  /** A longer query is prose, and few of its words are conditions. */
  private static final int MOST_CLAUSES = 7;

  /** In place of BM25's b of 0.75, since a field's share already favours the short ones. */
  private static final double B = 0.4;

  /** Before its field's factor, no weight is more than so many times what its code stands for. */
  static final float MOST_GAIN = (float) (Yardstick.B / B);

  public final boolean counts;

  /** By clause. They add up to 1. */
  private final double[] shares;

  Overlap(Search search, List<List<WordQuery.Form>> clauses) {
    counts = countsFor(search.getWords());
    shares = new double[clauses.size()];
    double sum = 0;
    for (int i = 0; i < shares.length; i++) {
      // Words count alike, unless they are as common as "the".
      shares[i] = Math.min(1, clauses.get(i).getFirst().rarity());
      sum += shares[i];
    }
    for (int i = 0; i < shares.length && sum > 0; i++) {
      shares[i] /= sum;
    }
  }

  static boolean countsFor(Words words) {
    return words.getBest() && words.getWantedCount() <= MOST_CLAUSES;
  }

  /** In place of {@link Yardstick#damping}, by which the postings' codes were made. */
  static double damping(double relativeLength) {
    return Yardstick.K1 * (1 - B + B * relativeLength);
  }

  double shareOf(int clause) {
    return shares[clause];
  }

  /** For a field of so many words, in which so many clauses are met. */
  double fieldFactor(int met, int length) {
    return counts ? factor(met, length) : 1;
  }

  static double factor(int met, int length) {
    return 1 + Math.min(1, (double) met / length);
  }
}
