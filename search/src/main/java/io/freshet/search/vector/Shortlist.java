package io.freshet.search.vector;

import io.freshet.search.vector.VectorScan.Candidate;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.hnsw.FloatHeap;

/** The vectors whose codes have been compared, and that may be among the nearest. */
final class Shortlist {
  /**
   * How many candidates beyond the wanted number are kept, when their codes cannot be told apart.
   */
  private static final int MOST_EXTRA_CANDIDATES = 1000;

  /** Two codes' rounding moves their cosine by about 0.4 of a step. This many is far past that. */
  private static final float ROUNDING_STEPS = 1.5f;

  private static final Comparator<Candidate> BY_COSINE =
      Comparator.comparingDouble(Candidate::highestCosine);

  final Code target;
  private final int wanted;
  private final float rounding;
  private final FloatHeap best;
  private final FloatHeap needed;
  private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BY_COSINE);
  private float threshold = Float.NEGATIVE_INFINITY;

  Shortlist(Code target, int wanted, int needed) {
    this.target = target;
    this.wanted = wanted;
    this.rounding = ROUNDING_STEPS * target.scale();
    this.best = new FloatHeap(wanted);
    this.needed = new FloatHeap(needed);
  }

  /** A cosine that the needed candidates are sure to have, once none is missing. It only rises. */
  float threshold() {
    return threshold;
  }

  /** What a vector's code must have for it to be among the needed. */
  float leastCosine() {
    return threshold - rounding;
  }

  int missing() {
    return wanted - best.size();
  }

  void add(int source, int ordinal, float cosine) {
    best.offer(cosine - rounding);
    needed.offer(cosine - rounding);
    if (missing() == 0) {
      threshold = needed.peek();
    }
    worstFirst.add(new Candidate(source, ordinal, cosine, cosine + rounding));
    if (worstFirst.size() > wanted + MOST_EXTRA_CANDIDATES) {
      worstFirst.remove();
    }
  }

  List<Candidate> bestFirst() {
    return worstFirst.stream()
        .filter(candidate -> missing() > 0 || candidate.highestCosine() >= best.peek())
        .sorted(BY_COSINE.reversed())
        .toList();
  }
}
