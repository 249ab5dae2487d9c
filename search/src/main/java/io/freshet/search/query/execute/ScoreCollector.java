package io.freshet.search.query.execute;

import static com.google.common.base.Verify.verify;

import io.freshet.search.index.IndexFields;
import java.io.IOException;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;

/** Ranks one segment's matches by boosted score, and tells Lucene which scores cannot win. */
final class ScoreCollector implements LeafCollector {
  private final Segment segment;
  private final TopHits top;
  private final Boosts.Factors factors;
  private final float ceiling;
  private final NumericDocValues hashes;

  @SuppressWarnings("NullAway.Init") // Lucene sets it before it collects.
  private Scorable scorer;

  private float leastUseful;

  ScoreCollector(Segment segment, TopHits top, Boosts boosts) throws IOException {
    this.segment = segment;
    this.top = top;
    this.factors = boosts.in(segment);
    this.ceiling = boosts.ceiling();
    this.hashes = segment.numbers(IndexFields.ID_HASH);
  }

  @Override
  public void setScorer(Scorable next) throws IOException {
    scorer = next;
    raiseThreshold();
  }

  @Override
  public void collect(int doc) throws IOException {
    float words = scorer.score();
    if (words < leastUseful) {
      return;
    }
    float score = words * factors.of(doc);
    if (score < top.worstScore()) {
      return;
    }
    verify(hashes.advanceExact(doc));
    int hash = (int) hashes.longValue();
    if (top.admits(TopHits.leadOf(score, hash))) {
      top.offerScored(score, hash, segment.shard(), segment.view(), segment.ordinal(doc));
      raiseThreshold();
    }
  }

  private void raiseThreshold() throws IOException {
    // A tie may still win by its id, and two steps down cover the rounding of / and *.
    leastUseful = Math.nextDown(Math.nextDown(top.worstScore() / ceiling));
    if (leastUseful > 0) {
      scorer.setMinCompetitiveScore(leastUseful);
    }
  }
}
