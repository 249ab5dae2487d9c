package io.freshet.search.query.execute.rank;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.tree.Scorer;

/** Ranks one segment's matches by a query tree. It scores only those whose bound could get in. */
final class TreeCollector implements MatchCollector {
  /** It covers the rounding of bounds through a whole tree. */
  private static final float SLACK = 0.999f;

  private final Segment segment;
  private final Scorer scorer;
  private final Boosts boosts;
  private final TopHits top;
  private final Deadline deadline;
  private final Batch batch = Batch.ofThisThread();
  private final float[] bounds = new float[BATCH];

  TreeCollector(Segment segment, Scorer scorer, Boosts boosts, TopHits top, Deadline deadline) {
    this.segment = segment;
    this.scorer = scorer;
    this.boosts = boosts;
    this.top = top;
    this.deadline = deadline;
  }

  @Override
  public void thin(long[] window, int base) {
    float needed = SLACK * top.worstScore() / boosts.ceiling();
    if (needed > 0) {
      scorer.boundBlocks(base, bounds);
      for (int i = 0; i < DocSet.WINDOW_LONGS; i++) {
        window[i] = bounds[i] < needed ? 0 : window[i];
      }
    }
  }

  @Override
  public void collect(int[] docs, int count) {
    deadline.check();
    scorer.bound(docs, count, bounds);
    float[] factors = batch.scores();
    boosts.read(segment, docs, count, batch.ordinals(), factors);
    for (int i = 0; i < count; i++) {
      if (bounds[i] * factors[i] >= SLACK * top.worstScore()) {
        float score = scorer.score(docs[i]) * factors[i];
        if (score >= top.worstScore()) {
          int ordinal = segment.ordinal(docs[i]);
          int hash = (int) segment.view().hashes().get(ordinal);
          top.offerScored(score, hash, segment.shard(), segment.view(), ordinal);
        }
      }
    }
  }
}
