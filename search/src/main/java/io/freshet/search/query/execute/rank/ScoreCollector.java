package io.freshet.search.query.execute.rank;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.ListPostings;
import io.freshet.search.index.terms.ReadAhead;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.words.KnownScores;
import io.freshet.search.query.execute.words.SegmentWords;
import io.freshet.search.query.execute.words.WordBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one segment's matches by their words and boosts. A doc must pass ever tighter bounds before
 * it is scored: its block's, its own with the highest boost, with what its {@link Lifts} allow, and
 * with its own boost.
 *
 * <p>A collector takes either the few docs that have the query as a whole field, or all others. So
 * the others' bounds need not allow for what a whole field earns.
 */
@SuppressWarnings("ReferenceEquality")
final class ScoreCollector implements MatchCollector, Contenders.Source {
  private final Segment segment;
  private final SegmentWords words;
  private final Contenders contenders;
  private final Boosts boosts;
  private final Lifts lifts;
  private final Batch batch = Batch.ofThisThread();
  private final WordBounds bounds;
  private DocSet required;
  private final boolean takesWholeFields;
  private final float head;

  /** Only of docs without a whole field. */
  private final @Nullable KnownScores known;

  ScoreCollector(
      Segment segment,
      SegmentWords words,
      WordBounds bounds,
      Contenders contenders,
      Boosts boosts,
      Lifts lifts,
      boolean takesWholeFields) {
    this.segment = segment;
    this.words = words;
    this.contenders = contenders;
    this.boosts = boosts;
    this.lifts = lifts;
    this.bounds = bounds;
    this.takesWholeFields = takesWholeFields;
    this.head = takesWholeFields ? words.highestWholeFieldScore() : 0;
    known = takesWholeFields ? null : words.knownScores();
    required = words.meetingAtMost(bounds.met.most());
  }

  /** What words must score, beside a whole field, for the highest boost to carry a doc in. */
  float needed() {
    return contenders.bar() / boosts.ceiling() - head;
  }

  /** Adds a condition that is tested only for the docs that pass every bound. */
  void requireLast(DocSet docs) {
    required = required == DocSets.EVERY ? docs : DocSets.all(List.of(required, docs));
  }

  boolean isHopeful() {
    return bounds.ceiling() >= Math.max(0, needed());
  }

  @Override
  public int leastCode(ListPostings list) {
    return bounds.leastCode(list, needed());
  }

  @Override
  public void thin(long[] window, int base) {
    float needed = needed();
    if (needed > 0) {
      float[] blocks = batch.bounds();
      bounds.boundBlocks(base, batch);
      for (int i = 0; i < DocSet.WINDOW_LONGS; i++) {
        window[i] &= ~(Float.floatToRawIntBits(blocks[i] - needed) >> (Integer.SIZE - 1));
      }
      lifts.thin(window, base, blocks, needed, batch);
    }
  }

  @Override
  public int keepHopeful(int[] docs, int count) {
    return bounds.keepReaching(needed(), docs, count, batch);
  }

  @Override
  public void collect(int[] docs, int matches) {
    int count = keepHopeful(docs, matches);
    if (takesWholeFields) {
      words.addWholeFieldBounds(docs, count, batch.bounds());
    }
    float[] factors = batch.scores();
    count = lifts.keepReaching(needed(), docs, count, batch);
    boosts.read(segment, docs, count, batch.ordinals(), factors);
    float bar = contenders.bar();
    for (int i = 0; i < count; i++) {
      float exact = known == null ? 0 : known.get(docs[i]);
      float bound = (exact > 0 ? exact : batch.bounds()[i]) * factors[i];
      if (bound >= bar
          && !(exact > 0 && contenders.wasOnAnEarlierPage(bound))
          && required.contains(docs[i])) {
        contenders.add(this, docs[i], factors[i], bound);
      }
    }
    contenders.raiseBarIfEnough();
  }

  @Override
  public Segment segment() {
    return segment;
  }

  @Override
  public void readAhead(int doc, ReadAhead ahead) {
    if (known == null || known.get(doc) <= 0) {
      words.readAhead(doc, ahead);
    }
  }

  @Override
  public float score(int doc, float boost) {
    if (known != null && known.get(doc) > 0) {
      return known.get(doc) * boost;
    }
    double whole = words.wholeFieldScore(doc);
    if (whole > 0 != takesWholeFields) {
      return -1;
    }
    float score = (float) words.score(doc, whole);
    if (known != null) {
      known.put(doc, score);
    }
    return score * boost;
  }
}
