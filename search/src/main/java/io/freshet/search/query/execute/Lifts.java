package io.freshet.search.query.execute;

import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Bounds the boosts of one segment's docs by sets alone. Few docs come near the highest boost, so
 * most lose before any column is read. A doc's <em>reach</em> is the share of that boost which it
 * can have.
 */
final class Lifts {
  static final Lifts NONE = new Lifts(List.of());

  /**
   * @param docs a listed set
   * @param without multiplies the reach of the docs that it lacks
   */
  record Lift(DocSet docs, float without) {}

  private final List<Lift> lifts;

  Lifts(List<Lift> lifts) {
    this.lifts = lifts;
  }

  /** Holds the docs that have this reach. */
  DocSet reaching(float reach) {
    List<DocSet> needed = new ArrayList<>();
    for (Lift lift : lifts) {
      needed.add(lift.without < reach ? lift.docs : DocSets.EVERY);
    }
    return DocSets.all(needed);
  }

  /** About the share of the docs that {@link #reaching} holds. */
  double shareReaching(float reach, int maxDoc) {
    double share = 1;
    for (Lift lift : lifts) {
      share *= lift.without < reach ? Math.min(1, (double) lift.docs.size() / maxDoc) : 1;
    }
    return share;
  }

  /** The next reach past which {@link #reaching} holds fewer docs. */
  float stepAfter(float reach) {
    float step = 1;
    for (Lift lift : lifts) {
      step = lift.without < reach ? step : Math.min(step, lift.without);
    }
    return step;
  }

  /**
   * Clears the bits of a window's docs that lack a lift without which they fall short.
   *
   * @param bounds for each 64 docs, at a reach of 1
   */
  void thin(long[] window, int base, float[] bounds, float needed, long[] scratch) {
    for (Lift lift : lifts) {
      Arrays.fill(scratch, 0);
      lift.docs.addTo(scratch, base);
      for (int i = 0; i < WINDOW_LONGS; i++) {
        int isShort = Float.floatToRawIntBits(bounds[i] * lift.without - needed);
        window[i] &= scratch[i] | ~(isShort >> (Integer.SIZE - 1));
      }
    }
  }

  /** Closes up the docs, and their bounds in the batch, that have enough at their own reach. */
  int keepReaching(float needed, int[] docs, int count, Batch batch) {
    if (lifts.isEmpty()) {
      return count;
    }
    float[] bounds = batch.bounds();
    float[] own = batch.scores();
    System.arraycopy(bounds, 0, own, 0, count);
    for (Lift lift : lifts) {
      float[] factors = {lift.without, 1};
      for (int i = 0; i < count; i++) {
        own[i] *= factors[lift.docs.contains(docs[i]) ? 1 : 0];
      }
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      bounds[kept] = bounds[i];
      kept += ~Float.floatToRawIntBits(own[i] - needed) >>> (Integer.SIZE - 1);
    }
    return kept;
  }
}
