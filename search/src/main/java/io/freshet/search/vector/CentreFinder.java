package io.freshet.search.vector;

import java.util.stream.IntStream;

/**
 * Finds a near centre for a vector, and usually the nearest. It compares 128 signs with every
 * centre's, and the code of the one that agrees best in each stretch of them. A worse choice costs
 * a search time, and no recall.
 */
final class CentreFinder {
  private static final int STRETCHES = 12;

  /** A centre that disagrees in so many more signs than the best is hardly ever nearer. */
  private static final int HOPELESS_SIGNS = 16;

  private static final int CLUSTER_BITS = 16;
  private static final int CLUSTER_MASK = (1 << CLUSTER_BITS) - 1;

  /** A vector's cluster, and its cosine with the centre. */
  record Place(int cluster, float closeness) {}

  private final Code[] directions;
  private final float[] origin;
  private final long[] firstSigns;
  private final long[] lastSigns;

  /** Each is its own index. A loop that reads them is compiled better than one that counts. */
  private final int[] numbers;

  CentreFinder(Centre origin, Centre[] centres) {
    directions = new Code[centres.length];
    this.origin = origin.point();
    firstSigns = new long[centres.length];
    lastSigns = new long[centres.length];
    numbers = IntStream.range(0, centres.length).toArray();

    for (int i = 0; i < centres.length; i++) {
      directions[i] = centres[i].direction();
      float[] point = centres[i].point();
      firstSigns[i] = signs(point, 0);
      lastSigns[i] = signs(point, point.length - Long.SIZE);
    }
  }

  Place place(Code code) {
    float[] point = code.times(1);
    long first = signs(point, 0);
    long last = signs(point, point.length - Long.SIZE);
    int stretch = Math.ceilDiv(directions.length, STRETCHES);
    int[] picks = new int[Math.ceilDiv(directions.length, stretch)];
    int fewest = Integer.MAX_VALUE;
    for (int i = 0; i < picks.length; i++) {
      picks[i] =
          mostAgreeing(first, last, i * stretch, Math.min(directions.length, (i + 1) * stretch));
      fewest = Math.min(fewest, picks[i] >>> CLUSTER_BITS);
    }
    Place best = new Place(0, Float.NEGATIVE_INFINITY);
    for (int pick : picks) {
      if (pick >>> CLUSTER_BITS < fewest + HOPELESS_SIGNS) {
        float closeness = code.cosine(directions[pick & CLUSTER_MASK]);
        if (closeness > best.closeness()) {
          best = new Place(pick & CLUSTER_MASK, closeness);
        }
      }
    }
    return best;
  }

  /** In how many signs that centre disagrees, followed by its number. */
  private int mostAgreeing(long first, long last, int from, int to) {
    int best = Integer.MAX_VALUE;
    for (int i = from; i < to; i++) {
      int disagreeing = Long.bitCount(firstSigns[i] ^ first) + Long.bitCount(lastSigns[i] ^ last);
      best = Math.min(best, disagreeing << CLUSTER_BITS | numbers[i]);
    }
    return best;
  }

  private long signs(float[] point, int from) {
    long signs = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      signs |= Sketch.signBit(point[from + bit] - origin[from + bit]) << bit;
    }
    return signs;
  }
}
