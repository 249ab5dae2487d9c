package io.freshet.search.query.execute.rank;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.hnsw.FloatHeap;

/**
 * Matches of any segments, each with a bound of what its words score, that wait for their boosts to
 * be read. That takes several cache misses each. So the best few go on to the {@link Contenders}
 * first, and the bar that they set rules out most of the others.
 */
final class Candidates {
  static final int MOST = Batch.CANDIDATES;

  /** For fewer, reading their columns costs less than finding their {@link Lifts}. */
  private static final int LEAST_WORTH_LIFTS = 12;

  private static final int FIRST_PER_HIT = 4;

  /** Marks those that have gone on. */
  private static final float GONE = -1;

  /**
   * Those of one source that were added together.
   *
   * @param required is tested only for those whose boosts are about to be read
   */
  private record Run(Contenders.Source source, List<DocBits> required, int from, int to) {}

  private final Contenders contenders;
  private final Boosts boosts;
  private final SegmentCache cache;
  private final int first;
  private final Batch batch = Batch.ofThisThread();
  private final int[] docs = batch.candidates();
  private final float[] bounds = batch.candidateBounds();
  private final List<Run> runs = new ArrayList<>();
  private int size;

  Candidates(Contenders contenders, int depth, Boosts boosts, SegmentCache cache) {
    this.contenders = contenders;
    this.boosts = boosts;
    this.cache = cache;
    first = FIRST_PER_HIT * depth;
  }

  /** What a doc's words must score for the highest boost to carry it in. */
  float needed() {
    return contenders.bar() / boosts.ceiling();
  }

  /** Takes those of the first so many, which rise, that may get in. */
  void add(
      Contenders.Source source, List<DocBits> required, int[] found, float[] scores, int count) {
    if (size + count >= MOST) {
      passOn();
    }
    float needed = needed();
    int end = size;
    for (int i = 0; i < count; i++) {
      docs[end] = found[i];
      bounds[end] = scores[i];
      end += isBelow(scores[i], needed) ^ 1;
    }
    if (end > size) {
      runs.add(new Run(source, required, size, end));
      size = end;
    }
  }

  private static int isBelow(float value, float least) {
    return Float.floatToRawIntBits(value - least) >>> (Integer.SIZE - 1);
  }

  /** Leaves none waiting. */
  void passOn() {
    if (size > 2 * first) {
      FloatHeap best = new FloatHeap(first);
      float least = 0;
      for (int i = 0; i < size; i++) {
        if (bounds[i] > least) {
          best.offer(bounds[i]);
          least = best.size() < first ? 0 : best.peek();
        }
      }
      passOn(least);
      contenders.raiseBar();
    }
    passOn(0);
    runs.clear();
    size = 0;
  }

  private void passOn(float least) {
    int[] chosen = batch.docs();
    float[] theirs = batch.bounds();
    for (int next = 0; next < runs.size(); next++) {
      Run run = runs.get(next);
      for (int from = run.from; from < run.to; from += MatchCollector.BATCH) {
        float needed = Math.max(least, needed());
        int count = 0;
        for (int i = from; i < Math.min(run.to, from + MatchCollector.BATCH); i++) {
          float bound = bounds[i];
          int stays = isBelow(bound, needed);
          chosen[count] = docs[i];
          theirs[count] = bound;
          bounds[i] = stays == 0 ? GONE : bound;
          count += stays ^ 1;
        }
        if (count > 0) {
          boost(run, count);
        }
      }
    }
  }

  private void boost(Run run, int chosen) {
    Segment segment = run.source.segment();
    int[] found = batch.docs();
    int count = chosen;
    if (count >= LEAST_WORTH_LIFTS && needed() > 0 && boosts.vary()) {
      count = boosts.liftsIn(segment, cache).keepReaching(needed(), found, count, batch);
    }
    for (int i = 0; i < run.required.size(); i++) {
      count = keep(run.required.get(i), count);
    }
    float[] factors = batch.scores();
    boosts.read(segment, found, count, batch.ordinals(), factors);
    float bar = contenders.bar();
    for (int i = 0; i < count; i++) {
      float bound = batch.bounds()[i] * factors[i];
      if (bound >= bar) {
        contenders.add(run.source, found[i], factors[i], bound);
      }
    }
    contenders.raiseBarIfEnough();
  }

  private int keep(DocBits set, int count) {
    int[] found = batch.docs();
    int[] isIn = batch.codes();
    float[] theirs = batch.bounds();
    // Two loops, so that the cache misses of the first overlap.
    for (int i = 0; i < count; i++) {
      isIn[i] = (int) (set.word(found[i]) >>> found[i]) & 1;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      found[kept] = found[i];
      theirs[kept] = theirs[i];
      kept += isIn[i];
    }
    return kept;
  }
}
