package io.freshet.search.query.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Docs of any segments whose bounds could get them among the hits. They wait until there are
 * enough, and are then scored best bound first, so that few are scored at all.
 */
final class Contenders {
  /** A tie may still win by its id, so every bound leaves this much room for rounding. */
  static final float SLACK = 0.9999f;

  private static final int LEAST_WAITING = 96;
  private static final int TOUCHED_AT_ONCE = 10;

  /**
   * @param bound of its score, with the boost
   */
  record Contender(ScoreCollector from, int doc, float boost, float bound) {}

  private static final Comparator<Contender> BEST_FIRST =
      (one, other) -> Float.compare(other.bound, one.bound);

  private final TopHits top;
  private final int enough;
  private final List<Contender> waiting = new ArrayList<>();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  Contenders(TopHits top, int depth) {
    this.top = top;
    this.enough = LEAST_WAITING + 2 * depth;
  }

  /** A doc that is sure to score less cannot get in. */
  float bar() {
    return top.worstScore() * SLACK;
  }

  void add(Contender contender) {
    waiting.add(contender);
  }

  void settleIfEnough() {
    if (waiting.size() >= enough) {
      settle();
    }
  }

  void settle() {
    waiting.sort(BEST_FIRST);
    for (int i = 0; i < waiting.size() && waiting.get(i).bound >= bar(); i++) {
      if (i % TOUCHED_AT_ONCE == 0) {
        touch(i);
      }
      Contender next = waiting.get(i);
      next.from.score(next.doc, next.boost, top);
    }
    waiting.clear();
  }

  /** Reads ahead for the next few, so that their cache misses overlap. */
  private void touch(int first) {
    int end = Math.min(waiting.size(), first + TOUCHED_AT_ONCE);
    long sum = 0;
    for (int reads = 1; reads <= 2; reads++) {
      for (int i = first; i < end && waiting.get(i).bound >= bar(); i++) {
        sum += waiting.get(i).from.touch(waiting.get(i).doc, reads);
      }
    }
    touched = sum;
  }
}
