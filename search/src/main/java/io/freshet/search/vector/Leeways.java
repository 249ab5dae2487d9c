package io.freshet.search.vector;

import io.freshet.search.vector.CentreFinder.Place;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * By how much a cluster's centre may be farther from a target than its member's cosine suggests:
 * the largest {@link Clusters#shortfall} of any pair in a sample, for each level of their cosine.
 * It holds for every pair, not only for the nearest, so a filter that rejects those does no harm.
 * It says nothing of a target that is unlike the stored vectors.
 */
final class Leeways {
  /** With this leeway, the rule for skipping a cluster is the triangle inequality. */
  static final float SAFE = 1;

  static final Leeways UNKNOWN = new Leeways(new float[] {SAFE}, 1);

  private static final int LEVELS = 32;
  private static final int MOST_TARGETS = 96;

  /** The levels above the last that has so many pairs take its leeway. */
  private static final int LEAST_PAIRS = 256;

  /** The leeway is at least so many deviations of the shortfall that a random target gives. */
  private static final double LEAST_DEVIATIONS = 2;

  /** Above this cosine, a shortfall is only the codes' rounding. */
  private static final float SAME = 0.999f;

  private static final int DRAWS_FOR_CLOSENESS = 256;

  /**
   * A target is unlike the stored vectors if it would be among the one in so many that fit worst.
   */
  private static final int WORST_FITS = 64;

  /** Each holds for the pairs of its level and of all above. */
  private final float[] byLevel;

  private final float usualCloseness;

  private Leeways(float[] byLevel, float usualCloseness) {
    this.byLevel = byLevel;
    this.usualCloseness = usualCloseness;
  }

  /**
   * @param sample the vectors in which the centres were found, by their number below {@code size}
   * @param any draws one of all the vectors
   */
  static Leeways measure(
      Centre origin, Centre[] centres, IntFunction<Code> sample, int size, Supplier<Code> any) {
    CentreFinder finder = new CentreFinder(origin, centres);
    Code[] targets = Stream.generate(any).limit(MOST_TARGETS).toArray(Code[]::new);
    float[][] withCentres = new float[targets.length][centres.length];
    for (int target = 0; target < targets.length; target++) {
      for (int cluster = 0; cluster < centres.length; cluster++) {
        withCentres[target][cluster] = targets[target].cosine(centres[cluster].direction());
      }
    }
    float[] largest = new float[LEVELS];
    int[] pairs = new int[LEVELS];
    for (int i = 0; i < size; i++) {
      Code code = sample.apply(i);
      Place place = finder.place(code);
      for (int target = 0; target < targets.length && place.closeness() < SAME; target++) {
        float cosine = targets[target].cosine(code);
        if (cosine > 0 && cosine < SAME) {
          int level = levelOf(cosine, LEVELS);
          pairs[level]++;
          largest[level] =
              Math.max(
                  largest[level],
                  Clusters.shortfall(
                      withCentres[target][place.cluster()], place.closeness(), cosine));
        }
      }
    }
    double[] fits =
        Stream.generate(any)
            .limit(DRAWS_FOR_CLOSENESS)
            .mapToDouble(code -> finder.place(code).closeness())
            .sorted()
            .toArray();
    float least = (float) (LEAST_DEVIATIONS / Math.sqrt(origin.direction().components().length));
    return new Leeways(fromTheTop(largest, pairs, least), (float) fits[fits.length / WORST_FITS]);
  }

  private static float[] fromTheTop(float[] largest, int[] pairs, float least) {
    float[] byLevel = new float[LEVELS];
    Arrays.fill(byLevel, SAFE);
    float leeway = least;
    for (int level = LEVELS - 1, seen = 0, filledFrom = LEVELS; level >= 0; level--) {
      leeway = Math.max(leeway, Math.min(SAFE, largest[level]));
      seen += pairs[level];
      if (seen >= LEAST_PAIRS) {
        Arrays.fill(byLevel, level, filledFrom, leeway);
        filledFrom = level;
      }
    }
    return byLevel;
  }

  private static int levelOf(float cosine, int levels) {
    return Math.clamp((int) (cosine * levels), 0, levels - 1);
  }

  /** For the vectors of at least this cosine with a target that is like the stored ones. */
  float at(float cosine) {
    return byLevel[levelOf(cosine, byLevel.length)];
  }

  /** A target that has this cosine with some centre is like the stored vectors. */
  float usualCloseness() {
    return usualCloseness;
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeVInt(byLevel.length);
    for (float leeway : byLevel) {
      out.writeInt(Float.floatToIntBits(leeway));
    }
    out.writeInt(Float.floatToIntBits(usualCloseness));
  }

  static Leeways readFrom(DataInput in) throws IOException {
    float[] byLevel = new float[in.readVInt()];
    for (int level = 0; level < byLevel.length; level++) {
      byLevel[level] = Float.intBitsToFloat(in.readInt());
    }
    return new Leeways(byLevel, Float.intBitsToFloat(in.readInt()));
  }
}
