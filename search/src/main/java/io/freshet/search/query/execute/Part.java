package io.freshet.search.query.execute;

import java.io.IOException;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** One way to meet a condition: a term or a phrase in one field, a loose word, or a filter. */
interface Part {
  /** The segment's matches, hidden docs included; null if there are none. */
  @Nullable ScorerSupplier matches(Segment segment) throws IOException;

  static Part of(Weight weight) {
    return segment -> weight.scorerSupplier(segment.inAll());
  }

  /** Matches that all earn the same score. */
  static ScorerSupplier constant(DocIdSetIterator docs, float score) {
    return supplying(new ConstantScoreScorer(score, ScoreMode.COMPLETE, docs));
  }

  static ScorerSupplier supplying(Scorer scorer) {
    return new ScorerSupplier() {
      @Override
      public Scorer get(long leadCost) {
        return scorer;
      }

      @Override
      public long cost() {
        return scorer.iterator().cost();
      }
    };
  }
}
