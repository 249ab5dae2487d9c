package io.freshet.search.query.execute;

import static java.util.Objects.requireNonNull;

import io.freshet.search.query.execute.Condition.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<CommonWord, CommonWord.Digest> digests = new LinkedHashMap<>();
  private float undigestedCeiling;
  private final ScorerSupplier[] suppliers;
  private final @Nullable Scorer[] scorers;

  /** For each way, the most that it and those after it can add. */
  private final double[] remaining;

  /**
   * @param ways the scored ones
   */
  WordScores(Segment segment, List<Way> ways) throws IOException {

    this.hasWords = !ways.isEmpty();
    List<Present> present = new ArrayList<>();
    for (Way way : ways) {
      ScorerSupplier supplier = requireNonNull(way.scored()).matches(segment);
      if (supplier != null) {
        present.add(new Present(supplier, way.ceiling(), supplier.cost()));
        CommonWord word = way.word();
        CommonWord.Digest digest = word == null ? null : word.in(segment);
        if (word != null && digest != null) {
          digests.put(word, digest);
        } else {
          undigestedCeiling += way.ceiling();
        }
      }
    }
    // A way that is worth much and seldom met lowers the bound soonest.
    present.sort(Comparator.comparingDouble(way -> -way.ceiling() / (way.cost() + 1.0)));
    suppliers = present.stream().map(Present::supplier).toArray(ScorerSupplier[]::new);
    scorers = new Scorer[suppliers.length];
    remaining = new double[suppliers.length + 1];
    for (int i = suppliers.length - 1; i >= 0; i--) {
      remaining[i] = remaining[i + 1] + present.get(i).ceiling();
    }
  }

  private record Present(ScorerSupplier supplier, float ceiling, long cost) {}

  /** Gives each doc a score that its own does not exceed, without reading any postings. */
  void bound(int[] docs, int count, float[] bounds) {
    Arrays.fill(bounds, 0, count, hasWords ? undigestedCeiling : WITHOUT_WORDS);
    digests.forEach((word, digest) -> digest.addBounds(docs, count, word.ceiling(), bounds));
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
