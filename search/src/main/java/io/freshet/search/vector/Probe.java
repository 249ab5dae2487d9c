package io.freshet.search.vector;

/** A search's target, prepared for the {@link Sketch}es of one set of clusters. */
final class Probe {
  /** How many deviations an estimate is raised by. A neighbour is lost only past that. */
  private static final float DEVIATIONS = 1.5f;

  /** An estimate's deviation, squared, in factors and for each unit of distance from the centre. */
  private static final float VARIANCE = (float) (1 - 2 / Math.PI);

  /** The target's distances from the origin are rounded to three bits and a sign. */
  private static final int LEVELS = 7;

  private final float[] lengths;
  private final float[] cosines;
  private final long[] signs;
  private final long[] ones;
  private final long[] twos;
  private final long[] fours;
  private final float step;
  private int allLevels;
  private float roundingVariance;

  Probe(Code target, Clusters clusters) {
    Centre[] centres = clusters.centres();
    lengths = new float[centres.length];
    cosines = new float[centres.length];
    for (int i = 0; i < cosines.length; i++) {
      cosines[i] = target.cosine(centres[i].direction());
      lengths[i] = centres[i].length();
    }
    float[] apart = target.times(1);
    float[] origin = clusters.origin().point();
    for (int i = 0; i < apart.length; i++) {
      apart[i] -= origin[i];
    }
    int words = apart.length / Long.SIZE;
    signs = new long[words];
    ones = new long[words];
    twos = new long[words];
    fours = new long[words];
    step = Math.max(Code.largest(apart), Float.MIN_NORMAL * LEVELS) / LEVELS;
    for (int i = 0; i < apart.length; i++) {
      round(i, apart[i]);
    }
  }

  private void round(int index, float component) {
    int level = Math.round(Math.abs(component) / step);
    float error = Math.abs(component) - level * step;
    roundingVariance += error * error;
    allLevels += level;
    int word = index / Long.SIZE;
    int bit = index % Long.SIZE;
    signs[word] |= Sketch.signBit(component) << bit;
    ones[word] |= (level & 1L) << bit;
    twos[word] |= (level >> 1 & 1L) << bit;
    fours[word] |= (level >> 2 & 1L) << bit;
  }

  /** The target's cosine with a cluster's centre. */
  float cosine(int cluster) {
    return cosines[cluster];
  }

  /** The mean cosine of a cluster's members with its centre. */
  float typicalCloseness(int cluster) {
    return lengths[cluster];
  }

  /** What every estimate in a cluster starts from. */
  float base(int cluster) {
    return cosines[cluster] * lengths[cluster];
  }

  /** The most that the signs of a cluster's member are likely to be worth, if all of them agree. */
  float agreeing(int cluster) {
    float length = lengths[cluster];
    float squaredDistance = Math.abs(1 - 2 * base(cluster) + length * length);
    return step * allLevels
        + DEVIATIONS * (float) Math.sqrt(VARIANCE * squaredDistance + roundingVariance);
  }

  /** A cosine that the true one is unlikely to exceed, for the sketch that starts at an index. */
  float highest(long[] sketches, int at, float base, float agreeing) {
    int levels = disagreeing(sketches[at], 0);
    // The commonest narrow widths are spared a loop, which would cost more than their work.
    if (signs.length > 1) {
      levels += disagreeing(sketches[at + 1], 1);
      for (int word = 2; word < signs.length; word++) {
        levels += disagreeing(sketches[at + word], word);
      }
    }
    long numbers = sketches[at + signs.length];
    return base + Sketch.offset(numbers) + Sketch.factor(numbers) * (agreeing - 2 * step * levels);
  }

  private int disagreeing(long bits, int word) {
    long differing = bits ^ signs[word];
    return Long.bitCount(differing & ones[word])
        + 2 * Long.bitCount(differing & twos[word])
        + 4 * Long.bitCount(differing & fours[word]);
  }
}
