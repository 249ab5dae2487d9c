package io.freshet.search.query.execute.rank;

import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Batch;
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
   * @param beyond no doc that it lacks reaches further, since those may lack other lifts too
   */
  record Lift(DocSet docs, float without, float beyond) {
    Lift(DocSet docs, float without) {
      this(docs, without, without);
    }
  }

  private final List<Lift> lifts;

  Lifts(List<Lift> lifts) {
    this.lifts = lifts;
  }

  /** Holds the docs that have this reach. */
  DocSet reaching(float reach) {
    List<DocSet> needed = new ArrayList<>();
    for (Lift lift : lifts) {
      needed.add(lift.beyond < reach ? lift.docs : DocSets.EVERY);
    }
    return DocSets.all(needed);
  }

  /** About the share of the docs that {@link #reaching} holds. */
  double shareReaching(float reach, int maxDoc) {
    double share = 1;
    for (Lift lift : lifts) {
      share *= lift.beyond < reach ? Math.min(1, (double) lift.docs.size() / maxDoc) : 1;
    }
    return share;
  }

  /** The next reach past which {@link #reaching} holds fewer docs. */
  float stepAfter(float reach) {
    float step = 1;
    for (Lift lift : lifts) {
      step = lift.beyond < reach ? step : Math.min(step, lift.beyond);
    }
    return step;
  }

  /**
   * Clears the bits of a window's docs that fall short for the lack of one lift, or of that and all
   * before it.
   *
   * @param bounds for each 64 docs, at a reach of 1
   */
  void thin(long[] window, int base, float[] bounds, float needed, Batch batch) {
    long[] own = batch.scratch();
    long[] some = batch.lifted();
    float reachOfNone = 1;
    for (int next = 0; next < lifts.size(); next++) {
      Lift lift = lifts.get(next);
      Arrays.fill(own, 0);
      lift.docs.addTo(own, base);
      reachOfNone *= lift.without;
      long earlier = next == 0 ? 0 : -1;
      for (int i = 0; i < WINDOW_LONGS; i++) {
        some[i] = (some[i] & earlier) | own[i];
        window[i] &=
            (own[i] | allUnlessBelow(bounds[i] * lift.beyond, needed))
                & (some[i] | allUnlessBelow(bounds[i] * reachOfNone, needed));
      }
    }
  }

  private static long allUnlessBelow(float bound, float needed) {
    return ~(Float.floatToRawIntBits(bound - needed) >> (Integer.SIZE - 1));
  }

  /** Closes up the docs, and their bounds in the batch, that have enough at their own reach. */
  int keepReaching(float needed, int[] docs, int count, Batch batch) {
    if (lifts.isEmpty()) {
      return count;
    }
    float[] bounds = batch.bounds();
    float[] own = batch.scores();
    System.arraycopy(bounds, 0, own, 0, count);
    int kept = count;
    for (Lift lift : lifts) {
      int left = kept;
      float[] factors = {lift.without, 1};
      if (lift.docs instanceof DocBits bits) {
        for (int i = 0; i < left; i++) {
          own[i] *= factors[(int) (bits.word(docs[i]) >>> docs[i]) & 1];
        }
      } else {
        for (int i = 0; i < left; i++) {
          own[i] *= factors[lift.docs.contains(docs[i]) ? 1 : 0];
        }
      }
      kept = 0;
      for (int i = 0; i < left; i++) {
        float reached = own[i];
        docs[kept] = docs[i];
        bounds[kept] = bounds[i];
        own[kept] = reached;
        kept += ~Float.floatToRawIntBits(reached - needed) >>> (Integer.SIZE - 1);
      }
    }
    return kept;
  }
}
