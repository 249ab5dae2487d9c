package io.freshet.search.vector;

/**
 * A second bit for each component of some {@link SectionSketches}, which halves their error. It is
 * set where the distance from the origin is larger than usual, and that sign then counts three
 * times. Only hopeful slots' bits are read, so they lie slot by slot.
 */
final class SecondBits {
  /** Of the weights 1 and 3, for components with a normal distribution. */
  static final float MEAN_SQUARE = 3.54f;

  /** The share of a vector's squared length that the weighed signs leave out. */
  static final float VARIANCE = 0.119f;

  private final int words;
  private final long[] large;
  private final char[] factors;

  SecondBits(int slots, int words) {
    this.words = words;
    large = new long[slots * words];
    factors = new char[slots];
  }

  void write(int slot, Code code, float[] origin) {
    float[] distances = code.times(1);
    float squares = 0;
    for (int i = 0; i < distances.length; i++) {
      distances[i] = Math.abs(distances[i] - origin[i]);
      squares += distances[i] * distances[i];
    }
    float usual = (float) Math.sqrt(squares / distances.length);
    float alongWeights = Float.MIN_NORMAL;
    for (int word = 0; word < words; word++) {
      long bits = 0;
      for (int i = word * Long.SIZE; i < (word + 1) * Long.SIZE; i++) {
        long isLarge = Sketch.signBit(usual - distances[i]);
        bits |= isLarge << i;
        alongWeights += (1 + 2 * (int) isLarge) * distances[i];
      }
      large[slot * words + word] = bits;
    }
    factors[slot] = (char) (SectionSketches.halve(squares / alongWeights) >>> Short.SIZE);
  }

  long large(int slot, int word) {
    return large[slot * words + word];
  }

  /** As a {@link Sketch}'s. */
  float factor(int slot) {
    return SectionSketches.factor(factors[slot]);
  }
}
