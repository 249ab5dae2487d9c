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

  private static final int LEAST_WAITING = 96;
  private static final int MOST_TOUCHED_AT_ONCE = 10;

  /**
   * @param bound of its score, with the boost
   */
  private record Contender(ScoreCollector from, int doc, float boost, float bound) {}

  private final TopHits top;
  private final int enough;
  private final int touchedAtOnce;
  private final List<Contender> waiting = new ArrayList<>();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  Contenders(TopHits top, int depth) {
    this.top = top;
    this.enough = LEAST_WAITING + 2 * depth;
    this.touchedAtOnce = Math.min(MOST_TOUCHED_AT_ONCE, depth + 1);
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

  void settleIfEnough() {
    if (waiting.size() >= enough) {
      settle();
    }
  }

  void settle() {
    if (waiting.isEmpty()) {
      return;
    }
    // Bounds are not negative, so they order as their bits do. Few ever leave the heap.
    LongHeap bestFirst = new LongHeap(waiting.size());
    for (int i = 0; i < waiting.size(); i++) {
      bestFirst.push(~((long) Float.floatToRawIntBits(waiting.get(i).bound) << Integer.SIZE | i));
    }
    List<Contender> next = new ArrayList<>(touchedAtOnce);
    do {
      next.clear();
      while (next.size() < touchedAtOnce
          && bestFirst.size() > 0
          && waiting.get((int) ~bestFirst.top()).bound >= bar()) {
        next.add(waiting.get((int) ~bestFirst.pop()));
      }
      touch(next);
      for (Contender one : next) {
        if (one.bound >= bar()) {
          one.from.score(one.doc, one.boost, top);
        }
      }
    } while (next.size() == touchedAtOnce);
    waiting.clear();
  }

  /** Reads ahead, so that their cache misses overlap. */
  private void touch(List<Contender> next) {
    long sum = 0;
    for (int reads = 1; reads <= 2; reads++) {
      for (Contender one : next) {
        sum += one.from.touch(one.doc, reads);
      }
    }
    touched = sum;
  }
}
