package io.freshet.search.query.execute;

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
  private final Boosts.Factors boosts;
  private final NumericDocValues idHashes;
  private final Batch batch;
  private final float boostCeiling;

  ScoreCollector(Segment segment, TopHits top, WordScores words, Boosts boosts, Batch batch)
      throws IOException {
    this.segment = segment;
    this.top = top;
    this.words = words;
    this.boosts = boosts.in(segment);
    this.idHashes = segment.numbers(IndexFields.ID_HASH);
    this.batch = batch;
    this.boostCeiling = boosts.ceiling();
  }

  /** What words must score for a hit with this boost to get in. */
  static float leastUseful(TopHits top, float factor) {
    return top.worstScore() * SLACK / factor;
  }

  /** Without words, an item's score is its boost. */
  static Browsing.Leads leadsWithoutWords(Boosts boosts, Batch batch) {
    return (view, ordinals, leads) -> {
      boosts.read(view, ordinals, batch.scores());
      view.numbers(IndexFields.ID_HASH, ordinals, leads, 0);
      for (int i = 0; i < ordinals.length; i++) {
        leads[i] = TopHits.leadOf(batch.scores()[i], (int) leads[i]);
      }
    };
  }

  @Override
  public void collect(int[] docs, int count) throws IOException {
    int kept = score(docs, keepHopeful(docs, count));
    float[] scores = batch.scores();
    long[] hashes = batch.numbers();
    idHashes.longValues(kept, docs, hashes, 0);
    for (int i = 0; i < kept; i++) {
      if (top.admits(TopHits.leadOf(scores[i], (int) hashes[i]))) {
        top.offerScored(
            scores[i], (int) hashes[i], segment.shard(), segment.view(), segment.ordinal(docs[i]));
      }
    }
  }

  /** Keeps the docs that the highest boost could still carry in, each with its bound. */
  private int keepHopeful(int[] docs, int count) {
    float[] bounds = batch.bounds();
    words.bound(docs, count, bounds);
    float needed = leastUseful(top, boostCeiling);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      bounds[kept] = bounds[i];
      kept += bounds[i] >= needed ? 1 : 0;
    }
    return kept;
  }

  /** Keeps the docs that score at least as high as the last hit, each with its score. */
  private int score(int[] docs, int count) throws IOException {
    float[] scores = batch.scores();
    boosts.read(docs, count, scores);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      float needed = leastUseful(top, scores[i]);
      if (batch.bounds()[i] >= needed) {
        scores[kept] = words.of(docs[i], needed) * scores[i];
        docs[kept] = docs[i];
        kept += scores[kept] >= top.worstScore() ? 1 : 0;
      }
    }
    return kept;
  }
}
