package io.freshet.search.query.execute;

import static java.util.Objects.requireNonNull;

import io.freshet.search.query.execute.Condition.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** Adds up what one segment's matches earn by their words, in rising doc order. */
final class WordScores {
  /** What every item scores in a search without words. */
  private static final float WITHOUT_WORDS = 1;

  private final boolean hasWords;
  private final ScorerSupplier[] suppliers;
  private final @Nullable Scorer[] scorers;

  /** For each way, the most that it and those after it can add. */
  private final double[] remaining;

  /**
   * @param ways the scored ones, highest ceiling first
   */
  WordScores(Segment segment, List<Way> ways) throws IOException {

    this.hasWords = !ways.isEmpty();
    List<ScorerSupplier> present = new ArrayList<>();
    List<Float> ceilings = new ArrayList<>();
    for (Way way : ways) {
      ScorerSupplier supplier = requireNonNull(way.scored()).matches(segment);
      if (supplier != null) {
        present.add(supplier);
        ceilings.add(way.ceiling());
      }
    }
    suppliers = present.toArray(ScorerSupplier[]::new);
    scorers = new Scorer[suppliers.length];
    remaining = new double[suppliers.length + 1];
    for (int i = suppliers.length - 1; i >= 0; i--) {
      remaining[i] = remaining[i + 1] + ceilings.get(i);
    }
  }

  /** The doc's score; or, as soon as that is sure to be below {@code needed}, any lower one. */
  float of(int doc, float needed) throws IOException {
    if (!hasWords) {
      return WITHOUT_WORDS;
    }
    double sum = 0;
    for (int i = 0; i < scorers.length && sum + remaining[i] >= needed; i++) {
      Scorer scorer = scorers[i];
      if (scorer == null) {
        scorer = suppliers[i].get(Long.MAX_VALUE);
        scorers[i] = scorer;
      }
      if (scorer.docID() <= doc && matches(scorer, doc)) {
        sum += scorer.score();
      }
    }
    return (float) sum;
  }

  private static boolean matches(Scorer scorer, int doc) throws IOException {
    TwoPhaseIterator test = scorer.twoPhaseIterator();
    DocIdSetIterator docs = test == null ? scorer.iterator() : test.approximation();
    return (docs.docID() == doc || docs.advance(doc) == doc) && (test == null || test.matches());
  }
}
