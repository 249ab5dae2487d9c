package io.freshet.search.vector;

import io.freshet.search.vector.VectorScan.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.hnsw.FloatHeap;
import org.jspecify.annotations.Nullable;

/** The vectors whose codes have been compared, and that may be among the nearest. */
final class Shortlist {
  /**
   * How many candidates beyond the wanted number are kept, when their codes cannot be told apart.
   */
  private static final int MOST_EXTRA_CANDIDATES = 1000;

  /** Two codes' rounding moves their cosine by about 0.4 of a step. This many is far past that. */
  private static final float ROUNDING_STEPS = 1.5f;

  private static final Comparator<Candidate> BY_SCORE =
      (one, other) -> Float.compare(one.highestScore(), other.highestScore());

  final Code target;
  private final int wanted;
  private final float rounding;
  private final FloatHeap best;

  /** The nearest of all compared slots, if only so many count. */
  private @Nullable FloatHeap nearest;

  private int reach;
  private float floor = Float.NEGATIVE_INFINITY;
  private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BY_SCORE);
  private final Boosting boosting;
  private float leastScore = Float.NEGATIVE_INFINITY;
  private float threshold = Float.NEGATIVE_INFINITY;

  Shortlist(Code target, int wanted, Boosting boosting) {
    this.boosting = boosting;
    this.target = target;
    this.wanted = wanted;
    this.rounding = roundingOf(target);
    this.best = new FloatHeap(wanted);
  }

  static float roundingOf(Code target) {
    return ROUNDING_STEPS * target.scale();
  }

  void raiseTo(float score) {
    leastScore = Math.max(leastScore, score);
    threshold = boosting.leastCosine(leastScore);
  }

  void stayWithin(int slots) {
    reach = slots;
    nearest = new FloatHeap(slots);
  }

  /** Takes the cosine of any slot's code, before the filter has been asked. */
  void noteCompared(float cosine) {
    if (nearest != null && cosine > floor) {
      nearest.offer(cosine);
      raiseFloorTo(nearest.size() < reach ? floor : nearest.peek());
    }
  }

  void raiseFloorTo(float cosine) {
    floor = cosine;
    raiseTo(floor);
  }

  float floor() {
    return floor;
  }

  /** How many more slots must be tested before there is a threshold, if this share is accepted. */
  double slotsToFill(double acceptedShare) {
    return Math.min(
        missing() / acceptedShare, nearest == null ? Double.MAX_VALUE : reach - nearest.size());
  }

  /** A vector with a lower cosine is not wanted. It only rises. */
  float threshold() {
    return threshold;
  }

  /** What a vector's code must have for it to be wanted. */
  float leastCosine() {
    return threshold - rounding;
  }

  private int missing() {
    return wanted - best.size();
  }

  void add(int source, int ordinal, float cosine) {
    float factor = boosting.factors().of(source, ordinal);
    best.offer(Boosting.score(cosine - rounding, factor));
    if (missing() == 0) {
      raiseTo(best.peek());
    }
    float highest = Boosting.score(cosine + rounding, factor);
    if (highest >= leastScore) {
      worstFirst.add(new Candidate(source, ordinal, Boosting.score(cosine, factor), highest));
    }
    if (worstFirst.size() > wanted + MOST_EXTRA_CANDIDATES) {
      worstFirst.remove();
    }
  }

  /** Leaves none. */
  List<Candidate> bestFirst() {
    List<Candidate> kept = new ArrayList<>(worstFirst.size());
    while (!worstFirst.isEmpty()) {
      Candidate next = worstFirst.remove();
      if (next.highestScore() >= leastScore) {
        kept.add(next);
      }
    }
    Collections.reverse(kept);
    return kept;
  }
}
