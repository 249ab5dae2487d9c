package io.freshet.search.vector;

/**
 * A vector in a few longs: one bit a component, for the side of its cluster's centre on which it
 * lies; two numbers that turn those bits into a cosine; and whose vector it is.
 *
 * <p>With centre c, origin m, a vector c + r and a target q, the cosine is q·c + c·r + (q − c)·r.
 * The last term is estimated from the signs s of r as (q − c)·s × |r|² / (r·s), as in RaBitQ (Gao
 * and Long, 2024). Since (q − c)·s is (q − m)·s − (c − m)·s, and the sketch's offset holds all that
 * does not depend on q, one {@link Probe} serves every cluster.
 */
final class Sketch {
  private static final int WORDS_AFTER_SIGNS = 2;

  private Sketch() {}

  /** How many longs a sketch takes. */
  static int words(int width) {
    return width / Long.SIZE + WORDS_AFTER_SIGNS;
  }

  /** The last word of a sketch. It keeps the closeness rounded down. */
  static long label(int ordinal, int cluster, float closeness) {
    long rounded =
        Math.clamp(
            (long) Math.floor(closeness * Short.MAX_VALUE), Short.MIN_VALUE, Short.MAX_VALUE);
    return (long) cluster << 48 | (rounded - Short.MIN_VALUE) << 32 | ordinal;
  }

  static int ordinal(long label) {
    return (int) label;
  }

  static int cluster(long label) {
    return (int) (label >>> 48);
  }

  static float closeness(long label) {
    return (float) ((char) (label >>> 32) + Short.MIN_VALUE) / Short.MAX_VALUE;
  }

  /** The same cluster and closeness, with another number in place of the ordinal. */
  static long relabel(long label, int ordinal) {
    return label >>> 32 << 32 | ordinal;
  }

  static void write(Code code, float[] centre, float[] origin, long label, long[] into, int at) {
    float[] residual = code.times(1);
    for (int i = 0; i < residual.length; i++) {
      residual[i] -= centre[i];
    }
    float alongSigns = Float.MIN_NORMAL;
    float centreAlongSigns = 0;
    float squares = 0;
    float alongCentre = 0;
    int words = residual.length / Long.SIZE;
    for (int word = 0; word < words; word++) {
      long signs = 0;
      for (int bit = 0, i = word * Long.SIZE; bit < Long.SIZE; bit++, i++) {
        long sign = signBit(residual[i]);
        signs |= sign << bit;
        alongSigns += Math.abs(residual[i]);
        squares += residual[i] * residual[i];
        alongCentre += residual[i] * centre[i];
        centreAlongSigns += (1 - 2 * (int) sign) * (centre[i] - origin[i]);
      }
      into[at + word] = signs;
    }
    float factor = squares / alongSigns;
    float offset = alongCentre - factor * centreAlongSigns;
    into[at + words] =
        (long) Float.floatToRawIntBits(offset) << 32
            | Integer.toUnsignedLong(Float.floatToRawIntBits(factor));
    into[at + words + 1] = label;
  }

  /** From the word that follows the signs. */
  static float offset(long numbers) {
    return Float.intBitsToFloat((int) (numbers >>> 32));
  }

  static float factor(long numbers) {
    return Float.intBitsToFloat((int) numbers);
  }

  static long signBit(float value) {
    return Integer.toUnsignedLong(Float.floatToRawIntBits(value)) >>> (Integer.SIZE - 1);
  }
}
