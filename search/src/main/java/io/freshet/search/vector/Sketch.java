package io.freshet.search.vector;

import java.util.Arrays;
import org.apache.lucene.util.VectorUtil;

/**
 * One bit a component of each vector of a full block: on which side of the block's mean it lies.
 *
 * <p>With mean c, a vector c + r and a query q, the cosine is q·c + c·r + (q − c)·r. Only the last
 * term is unknown. It is estimated from the signs s of r as (q − c)·s × |r|² / (r·s), as in RaBitQ
 * (Gao and Long, 2024), with an error whose deviation follows from the same numbers.
 */
final class Sketch {
  /** How many deviations an estimate is raised by. A neighbour is lost only past that. */
  private static final float DEVIATIONS = 1.5f;

  /** The query's distances from the mean are rounded to three bits. */
  private static final int LEVELS = 7;

  private final int width;
  private final float[] mean;

  /** By word, then by slot, so that the compiler turns the scan into vector instructions. */
  private final long[][] signs;

  private final float[] offsets;
  private final float[] factors;
  private final float[] deviations;

  Sketch(Block block) {
    int slots = block.capacity();
    width = block.kind.width();
    mean = new float[width];
    signs = new long[width / Long.SIZE][slots];
    offsets = new float[slots];
    factors = new float[slots];
    deviations = new float[slots];
    for (int slot = 0; slot < slots; slot++) {
      float share = block.scales[slot] / slots;
      for (int i = 0; i < width; i++) {
        mean[i] += share * block.components[slot * width + i];
      }
    }
    float[] residual = new float[width];
    for (int slot = 0; slot < slots; slot++) {
      for (int i = 0; i < width; i++) {
        residual[i] = block.scales[slot] * block.components[slot * width + i] - mean[i];
      }
      describe(slot, residual);
    }
  }

  private void describe(int slot, float[] residual) {
    float alongSigns = Float.MIN_NORMAL;
    for (int word = 0; word < signs.length; word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        float component = residual[word * Long.SIZE + bit];
        alongSigns += Math.abs(component);
        bits |= signBit(component) << bit;
      }
      signs[word][slot] = bits;
    }
    float squaredLength = VectorUtil.dotProduct(residual, residual);
    float factor = squaredLength / alongSigns;
    offsets[slot] = VectorUtil.dotProduct(mean, residual);
    factors[slot] = factor;
    deviations[slot] = (float) Math.sqrt(Math.max(0, factor * factor - squaredLength / width));
  }

  /**
   * Gives each slot a cosine that its true one is unlikely to exceed.
   *
   * @param query rotated, and of length 1
   * @param disagreement scratch space
   */
  void highestCosines(float[] query, long[] disagreement, float[] cosines) {
    float[] apart = new float[width];
    for (int i = 0; i < width; i++) {
      apart[i] = query[i] - mean[i];
    }
    float step = Math.max(Code.largest(apart), Float.MIN_NORMAL * LEVELS) / LEVELS;
    Arrays.fill(disagreement, 0);
    int allLevels = 0;
    for (int word = 0; word < signs.length; word++) {
      allLevels += compareWord(word, apart, 1 / step, disagreement);
    }
    float base = VectorUtil.dotProduct(query, mean);
    float doubt = DEVIATIONS * (float) Math.sqrt(VectorUtil.dotProduct(apart, apart));
    combine(base, step * allLevels, 2 * step, doubt, disagreement, cosines);
  }

  /** Adds the levels of the components whose signs differ, and returns the sum of all levels. */
  private int compareWord(int word, float[] apart, float levelsPerUnit, long[] disagreement) {
    long sign = 0;
    long ones = 0;
    long twos = 0;
    long fours = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      float component = apart[word * Long.SIZE + bit];
      long level = (int) (Math.abs(component) * levelsPerUnit + 0.5f);
      sign |= signBit(component) << bit;
      ones |= (level & 1) << bit;
      twos |= (level >> 1 & 1) << bit;
      fours |= (level >> 2) << bit;
    }
    addDisagreement(signs[word], sign, ones, twos, fours, disagreement);
    return weigh(-1, ones, twos, fours);
  }

  private static void addDisagreement(
      long[] slots, long sign, long ones, long twos, long fours, long[] sums) {
    for (int slot = 0; slot < slots.length; slot++) {
      sums[slot] += weigh(slots[slot] ^ sign, ones, twos, fours);
    }
  }

  private static int weigh(long components, long ones, long twos, long fours) {
    return Long.bitCount(components & ones)
        + 2 * Long.bitCount(components & twos)
        + 4 * Long.bitCount(components & fours);
  }

  private void combine(
      float base,
      float agreeing,
      float perLevel,
      float doubt,
      long[] disagreement,
      float[] cosines) {
    for (int slot = 0; slot < cosines.length; slot++) {
      float alongSigns = agreeing - perLevel * (int) disagreement[slot];
      cosines[slot] = base + offsets[slot] + factors[slot] * alongSigns + doubt * deviations[slot];
    }
  }

  private static long signBit(float value) {
    return Integer.toUnsignedLong(Float.floatToRawIntBits(value)) >>> (Integer.SIZE - 1);
  }
}
