package io.freshet.search.query.execute;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.LongHeap;

/**
 * Docs of any segments whose bounds could get them among the hits. They wait until there are
 * enough, and are then scored best bound first, so that few are scored at all.
 */
final class Contenders {
  /** A tie may still win by its id, so every bound leaves this much room for rounding. */
  static final float SLACK = 0.9999f;

  /** While fewer than one in so many get in, what only a hit needs is not read ahead. */
  private static final int FEW_GET_IN = 5;

  private static final int LEAST_WAITING = 96;
  private static final int MOST_PUT_OFF = 8192;
  private static final int USUALLY_TOUCHED = 10;
  private static final int MOST_TOUCHED = 32;

  /**
   * @param bound of its score, with the boost
   */
  private record Contender(ScoreCollector from, int doc, float boost, float bound) {}

  private final TopHits top;
  private final int enough;
  private final int touchedAtOnce;
  private final List<Contender> waiting = new ArrayList<>();
  private final List<Contender> next = new ArrayList<>();

  /** Those of the first {@link #ordered} that have not been scored, by their places. */
  private final LongHeap bestFirst = new LongHeap(MOST_TOUCHED);

  private int ordered;
  private boolean manyGetIn = true;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  Contenders(TopHits top, int depth) {
    this.top = top;
    this.enough = LEAST_WAITING + 2 * depth;
    this.touchedAtOnce = Math.min(Math.clamp(depth / 3, USUALLY_TOUCHED, MOST_TOUCHED), depth + 1);
  }

  /** A doc that is sure to score less cannot get in. */
  float bar() {
    return top.worstScore() * SLACK;
  }

  void add(ScoreCollector from, int doc, float boost, float bound) {
    if (bound > top.bestScore()) {
      // No bar can rule it out, and docs are quickest to score in the order that they come in.
      from.score(doc, boost, top);
    } else {
      waiting.add(new Contender(from, doc, boost, bound));
    }
  }

  void raiseBarIfEnough() {
    if (waiting.size() >= enough + MOST_PUT_OFF) {
      settle();
    } else if (waiting.size() - ordered >= enough) {
      raiseBar();
    }
  }

  /** Scores the best for as long as they get in. By the end, the bar may rule out the others. */
  void raiseBar() {
    float before;
    do {
      before = bar();
    } while (scoreBest() && (bar() > before || before == Float.NEGATIVE_INFINITY));
  }

  /** Leaves none waiting. */
  void settle() {
    while (scoreBest()) {}
  }

  /** Scores a few, and says whether others may still get in. */
  private boolean scoreBest() {
    if (waiting.isEmpty()) {
      return false;
    }
    // Bounds are not negative, so they order as their bits do. Few ever leave the heap.
    for (; ordered < waiting.size(); ordered++) {
      long bound = Float.floatToRawIntBits(waiting.get(ordered).bound);
      bestFirst.push(~(bound << Integer.SIZE | ordered));
    }
    next.clear();
    while (next.size() < touchedAtOnce
        && bestFirst.size() > 0
        && waiting.get((int) ~bestFirst.top()).bound >= bar()) {
      next.add(waiting.get((int) ~bestFirst.pop()));
    }
    touch();
    int gotIn = 0;
    for (Contender one : next) {
      gotIn += one.bound >= bar() && one.from.score(one.doc, one.boost, top) ? 1 : 0;
    }
    manyGetIn = FEW_GET_IN * gotIn >= next.size();
    if (next.size() < touchedAtOnce) {
      waiting.clear();
      bestFirst.clear();
      ordered = 0;
    }
    return !waiting.isEmpty();
  }

  /** Reads ahead, so that their cache misses overlap. */
  private void touch() {
    long sum = 0;
    for (int reads = 1; reads <= 2; reads++) {
      for (Contender one : next) {
        sum +=
            one.from.touch(one.doc, reads)
                + (reads == 1 && manyGetIn ? one.from.hashOf(one.doc) : 0);
      }
    }
    touched = sum;
  }
}
