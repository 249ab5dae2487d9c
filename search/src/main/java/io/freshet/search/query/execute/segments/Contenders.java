package io.freshet.search.query.execute.segments;

import io.freshet.search.index.terms.ReadAhead;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.LongHeap;

/**
 * Docs of any segments whose bounds could get them among the hits. They wait until there are
 * enough, and are then scored best bound first, so that few are scored at all.
 */
public final class Contenders {
  /** A tie may still win by its id, so every bound leaves this much room for rounding. */
  public static final float SLACK = 0.9999f;

  private static final int LEAST_WAITING = 96;
  private static final int WAITING_PER_FURTHER_HIT = 8;
  private static final int MOST_PUT_OFF = 8192;
  private static final int USUALLY_TOUCHED = 10;
  private static final int MOST_TOUCHED = 32;

  /** Scores some of one segment's docs. */
  public interface Source {
    Segment segment();

    /** Has what {@link #score} needs read ahead. */
    void readAhead(int doc, ReadAhead ahead);

    /** Below any score if the doc is another source's. */
    float score(int doc, float boost);
  }

  /**
   * @param bound of its score, with the boost
   */
  private record Contender(Source from, int doc, float boost, float bound) {}

  private final TopHits top;
  private final int depth;
  private final int enough;
  private final int touchedAtOnce;
  private final List<Contender> waiting = new ArrayList<>();

  // Those that are scored together, and what comes of them.
  private final List<Contender> next = new ArrayList<>();
  private final float[] scores = new float[MOST_TOUCHED];
  private final int[] ordinals = new int[MOST_TOUCHED];
  private final int[] hashes = new int[MOST_TOUCHED];
  private final List<TopHits.Candidate> hits = new ArrayList<>();

  /** Those of the first {@link #ordered} that have not been scored, by their places. */
  private final LongHeap bestFirst = new LongHeap(MOST_TOUCHED);

  private final ReadAhead ahead = new ReadAhead();
  private final int enoughForAFirstBar;
  private int ordered;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  public Contenders(TopHits top, int depth) {
    this.top = top;
    this.depth = depth;
    this.enoughForAFirstBar =
        Math.min(MOST_PUT_OFF, WAITING_PER_FURTHER_HIT * (depth - USUALLY_TOUCHED));
    this.enough = LEAST_WAITING + Math.max(2 * depth, enoughForAFirstBar);
    this.touchedAtOnce = Math.min(Math.clamp(depth / 3, USUALLY_TOUCHED, MOST_TOUCHED), depth + 1);
  }

  public int depth() {
    return depth;
  }

  /** A doc that is sure to score less cannot get in. */
  public float bar() {
    return top.worstScore() * SLACK;
  }

  public boolean wasOnAnEarlierPage(float score) {
    return score > top.bestScore();
  }

  public void add(Source from, int doc, float boost, float bound) {
    if (wasOnAnEarlierPage(bound)) {
      // No bar can rule it out, and docs are quickest to score in the order that they come in.
      next.add(new Contender(from, doc, boost, bound));
      if (next.size() == MOST_TOUCHED) {
        scoreNext();
      }
    } else {
      waiting.add(new Contender(from, doc, boost, bound));
    }
  }

  public void raiseBarIfEnough() {
    if (waiting.size() >= enough + MOST_PUT_OFF) {
      settle();
    } else if (waiting.size() - ordered >= enough) {
      raiseBar();
    }
  }

  /** Whether a bar from those that wait would be so low that most of them lost their places. */
  public boolean areTooFewForABar() {
    return bar() == Float.NEGATIVE_INFINITY && waiting.size() < enoughForAFirstBar;
  }

  public void raiseBarIfDue() {
    if (!areTooFewForABar()) {
      raiseBar();
    }
  }

  /** Scores the best for as long as they get in. By the end, the bar may rule out the others. */
  public void raiseBar() {
    if (bar() == Float.NEGATIVE_INFINITY && waiting.size() + next.size() < top.room()) {
      return;
    }
    float before;
    do {
      before = bar();
    } while (scoreBest() && (bar() > before || before == Float.NEGATIVE_INFINITY));
  }

  /** Leaves none waiting. */
  public void settle() {
    while (scoreBest()) {}
  }

  /** Scores a few, and says whether others may still get in. */
  private boolean scoreBest() {
    scoreNext();
    if (waiting.isEmpty()) {
      return false;
    }
    // Bounds are not negative, so they order as their bits do. Few ever leave the heap.
    for (; ordered < waiting.size(); ordered++) {
      long bound = Float.floatToRawIntBits(waiting.get(ordered).bound);
      bestFirst.push(~(bound << Integer.SIZE | ordered));
    }
    while (next.size() < touchedAtOnce
        && bestFirst.size() > 0
        && waiting.get((int) ~bestFirst.top()).bound >= bar()) {
      next.add(waiting.get((int) ~bestFirst.pop()));
    }
    readAhead();
    boolean areTheLast = next.size() < touchedAtOnce;
    scoreNext();
    if (areTheLast) {
      waiting.clear();
      bestFirst.clear();
      ordered = 0;
    }
    return !waiting.isEmpty();
  }

  /** Each step is a loop of its own, so that its cache misses overlap. */
  private void scoreNext() {
    int count = 0;
    for (int i = 0; i < next.size(); i++) {
      Contender one = next.get(i);
      float score = one.from.score(one.doc, one.boost);
      if (score >= Math.max(0, top.worstScore()) && !wasOnAnEarlierPage(score)) {
        scores[count] = score;
        next.set(count++, one);
      }
    }
    for (int i = 0; i < count; i++) {
      ordinals[i] = next.get(i).from.segment().ordinal(next.get(i).doc);
    }
    for (int i = 0; i < count; i++) {
      touched += next.get(i).from.segment().view().hashes().touch(ordinals[i]);
    }
    for (int i = 0; i < count; i++) {
      hashes[i] = (int) next.get(i).from.segment().view().hashes().get(ordinals[i]);
    }
    for (int i = 0; i < count; i++) {
      long lead = TopHits.leadOf(scores[i], hashes[i]);
      if (top.admitsExactly(lead)) {
        Segment segment = next.get(i).from.segment();
        hits.add(TopHits.scored(lead, scores[i], segment.shard(), segment.view(), ordinals[i]));
      }
    }
    top.offerAll(hits);
    hits.clear();
    next.clear();
  }

  private void readAhead() {
    for (int i = 0; i < next.size(); i++) {
      next.get(i).from.readAhead(next.get(i).doc, ahead);
    }
    ahead.run();
  }
}
