package io.freshet.search.query.execute;

import static com.google.common.base.Verify.verify;

import io.freshet.search.index.IndexFields;
import java.io.IOException;
import org.apache.lucene.index.NumericDocValues;

/** Ranks one segment's matches by boosted score. It stops scoring a doc that can no longer win. */
final class ScoreCollector implements MatchCollector {
  /** A tie may still win by its id, so every bound leaves this much room for rounding. */
  private static final float SLACK = 0.9999f;

  private final Segment segment;
  private final TopHits top;
  private final WordScores words;
  private final Boosts.Factors factors;
  private final NumericDocValues hashes;

  ScoreCollector(Segment segment, TopHits top, WordScores words, Boosts boosts) throws IOException {
    this.segment = segment;
    this.top = top;
    this.words = words;
    this.factors = boosts.in(segment);
    this.hashes = segment.numbers(IndexFields.ID_HASH);
  }

  /** What words must score for a hit with this boost to get in. */
  static float leastUseful(TopHits top, float factor) {
    return top.worstScore() * SLACK / factor;
  }

  @Override
  public void collect(int doc) throws IOException {
    float factor = factors.of(doc);
    float score = words.of(doc, leastUseful(top, factor)) * factor;
    if (score >= top.worstScore()) {
      verify(hashes.advanceExact(doc));
      int hash = (int) hashes.longValue();
      if (top.admits(TopHits.leadOf(score, hash))) {
        top.offerScored(score, hash, segment.shard(), segment.view(), segment.ordinal(doc));
      }
    }
  }
}
