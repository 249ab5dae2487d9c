package io.freshet.search.vector;

import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;

/** A search's target, prepared for the {@link Sketch}es of one set of clusters. */
final class Probe {
  /** How many deviations an estimate is raised by. A neighbour is lost only past that. */
  private static final float DEVIATIONS = 1.75f;

  /** The same with {@link SecondBits}, which then lose hardly any more. */
  private static final float SECOND_DEVIATIONS = 2.25f;

  /** The same for a centre, with which a whole cluster would be lost. */
  private static final float CENTRE_DEVIATIONS = 3;

  /** An estimate's deviation, squared, in factors and for each unit of distance from the centre. */
  private static final float VARIANCE = (float) (1 - 2 / Math.PI);

  /** The target's distances from the origin are rounded to three bits and a sign. */
  private static final int LEVELS = 7;

  /** Without this margin, one in 64 targets that are like the stored vectors would skip nothing. */
  private static final float SHARE_OF_USUAL_CLOSENESS = 0.9f;

  private final Code target;
  private final CentreTable centres;
  private final Leeways leeways;
  private final int count;
  private final byte[] scratch;

  /**
   * With each centre: exact where it has been {@link #compared}, and otherwise the highest likely.
   */
  private final float[] cosines;

  /** A bit for each centre whose code has been compared. */
  private final long[] compared;

  private final long[] signs;
  private final long[] ones;
  private final long[] twos;
  private final long[] fours;
  private final float step;

  /** As {@link #base} and {@link #agreeing(int)}, for sketches around the origin. */
  private final float originBase;

  private final float originAgreeing;
  private final float finerMargin;
  private int[] listed = {};
  private float listedFrom = Float.POSITIVE_INFINITY;
  private int allLevels;
  private float roundingVariance;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  Probe(Code target, Clusters clusters) {
    this.target = target;
    centres = clusters.table();
    count = clusters.count();
    scratch = new byte[target.components().length];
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
    compared = new long[Math.ceilDiv(count, Long.SIZE)];
    Centre middle = clusters.origin();
    originBase = target.cosine(middle.direction()) * middle.length();
    originAgreeing = agreeing(originBase, middle.length(), DEVIATIONS);
    float finerVariance =
        SecondBits.VARIANCE * squaredDistance(originBase, middle.length()) + roundingVariance;
    finerMargin = SECOND_DEVIATIONS * (float) Math.sqrt(SecondBits.MEAN_SQUARE * finerVariance);
    cosines = highestOf(middle);
    leeways =
        isWithin(SHARE_OF_USUAL_CLOSENESS * clusters.leeways().usualCloseness())
            ? clusters.leeways()
            : Leeways.UNKNOWN;
  }

  /** Whether the target has at least this cosine with some centre. */
  private boolean isWithin(float closeness) {
    for (int cluster = 0; cluster < count; cluster++) {
      if (cosines[cluster] >= closeness && cosine(cluster) >= closeness) {
        return true;
      }
    }
    return false;
  }

  /** The leeway for a vector of this cosine, times the cosine's sine. */
  float slack(float wanted) {
    return leeways.at(wanted) * Clusters.sine(wanted);
  }

  private float[] highestOf(Centre origin) {
    int[] levels = ScanRoom.ofThisThread().zeros(count);
    for (int word = 0; word < signs.length; word++) {
      addDisagreeing(
          centres.signs()[word], signs[word], ones[word], twos[word], fours[word], levels);
    }
    float base = originBase;
    float most = agreeing(base, origin.length(), CENTRE_DEVIATIONS);
    float twoSteps = 2 * step;
    float[] offsets = centres.offsets();
    float[] factors = centres.factors();
    float[] highest = new float[count];
    for (int i = 0; i < highest.length; i++) {
      highest[i] = base + offsets[i] + factors[i] * (most - twoSteps * levels[i]);
    }
    return highest;
  }

  private static void addDisagreeing(
      long[] bits, long signs, long ones, long twos, long fours, int[] levels) {
    for (int i = 0; i < bits.length; i++) {
      levels[i] += weigh(bits[i] ^ signs, ones, twos, fours);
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

  /** By cluster, what the target's cosine with its centre is very unlikely to exceed. */
  float[] highestCosines() {
    return cosines;
  }

  /** The clusters whose centres may be at least so near. The parts that share it ask alike. */
  int[] clustersFrom(float least) {
    if (least != listedFrom) {
      IntsRefBuilder found = new IntsRefBuilder();
      for (int cluster = 0; cluster < count; cluster++) {
        if (cosines[cluster] >= least) {
          found.append(cluster);
        }
      }
      listed = Arrays.copyOf(found.ints(), found.length());
      listedFrom = least;
      touch(listed, listed.length);
    }
    return listed;
  }

  /** Has the cache misses of comparing the first so many of these centres overlap. */
  void touch(int[] clusters, int length) {
    int sum = 0;
    for (int i = 0; i < length; i++) {
      sum += centres.touch(clusters[i], scratch.length);
    }
    touched = sum;
  }

  /** The target's cosine with a cluster's centre. */
  float cosine(int cluster) {
    if ((compared[cluster >>> 6] >>> cluster & 1) == 0) {
      compared[cluster >>> 6] |= 1L << cluster;
      cosines[cluster] = centres.cosine(target, cluster, scratch);
    }
    return cosines[cluster];
  }

  /** What every estimate in a cluster starts from. */
  float base(int cluster) {
    return cosine(cluster) * centres.lengths()[cluster];
  }

  /** The most that the signs of a cluster's member are likely to be worth, if all of them agree. */
  float agreeing(int cluster) {
    return agreeing(base(cluster), centres.lengths()[cluster], DEVIATIONS);
  }

  private float agreeing(float base, float length, float deviations) {
    return step * allLevels
        + deviations
            * (float) Math.sqrt(VARIANCE * squaredDistance(base, length) + roundingVariance);
  }

  private static float squaredDistance(float base, float length) {
    return Math.abs(1 - 2 * base + length * length);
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

  /**
   * Lists those of a piece's slots that may have a cosine, and says how many. Each loop is so plain
   * that the compiler takes many slots at once.
   *
   * @param found gets their places in the piece
   * @param highest gets what {@link #highest} gives, by place
   */
  int findHopeful(SectionSketches.Piece piece, float wanted, int[] found, float[] highest) {
    int[] numbers = piece.numbers();
    int[] levels = found;
    Arrays.fill(levels, 0, numbers.length, 0);
    for (int word = 0; word < signs.length; word++) {
      addDisagreeing(piece.signs()[word], signs[word], ones[word], twos[word], fours[word], levels);
    }
    estimate(numbers, levels, originBase, originAgreeing, 2 * step, highest);
    int count = placesFrom(wanted, highest, numbers.length, found);
    SecondBits finer = piece.finer();
    if (finer == null) {
      return count;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += finer.large(found[i], 0) + Float.floatToRawIntBits(finer.factor(found[i]));
    }
    touched = (int) sum;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int place = found[i];
      highest[place] = highest(piece, finer, place);
      found[kept] = place;
      kept += highest[place] >= wanted ? 1 : 0;
    }
    return kept;
  }

  private float highest(SectionSketches.Piece piece, SecondBits finer, int place) {
    int levels = allLevels;
    for (int word = 0; word < signs.length; word++) {
      long differing = piece.signs()[word][place] ^ signs[word];
      long large = finer.large(place, word);
      // A differing sign takes twice its level away, and a large one counts twice more.
      levels +=
          2 * weigh(large & ~differing, word)
              - 2 * weigh(differing, word)
              - 2 * weigh(large & differing, word);
    }
    return originBase
        + SectionSketches.offset(piece.numbers()[place])
        + finer.factor(place) * (step * levels + finerMargin);
  }

  private static void estimate(
      int[] numbers, int[] levels, float base, float agreeing, float twoSteps, float[] highest) {
    for (int i = 0; i < numbers.length; i++) {
      highest[i] =
          base
              + SectionSketches.offset(numbers[i])
              + SectionSketches.factor(numbers[i]) * (agreeing - twoSteps * levels[i]);
    }
  }

  /** Without a branch, which would often be mispredicted. */
  private static int placesFrom(float least, float[] values, int length, int[] into) {
    int count = 0;
    for (int i = 0; i < length; i++) {
      into[count] = i;
      count += ~Float.floatToRawIntBits(values[i] - least) >>> (Integer.SIZE - 1);
    }
    return count;
  }

  private int disagreeing(long bits, int word) {
    return weigh(bits ^ signs[word], word);
  }

  private int weigh(long chosen, int word) {
    return weigh(chosen, ones[word], twos[word], fours[word]);
  }

  private static int weigh(long differing, long ones, long twos, long fours) {
    return Long.bitCount(differing & ones)
        + 2 * Long.bitCount(differing & twos)
        + 4 * Long.bitCount(differing & fours);
  }
}
