package io.freshet.search.vector;

import io.freshet.model.config.FieldSpec;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A vector's direction, rotated and rounded to one byte a component.
 *
 * <p>The rotation is fixed and part of the disk format. It keeps angles, and spreads any vector's
 * length evenly over the components, which is what the error bounds of a scan assume.
 *
 * @param scale what a component of 1 stands for; it makes the length exactly 1
 */
record Code(byte[] components, float scale) {
  private static final long ROTATION_SEED = 0x5EED;
  private static final int ROTATION_ROUNDS = 2;
  private static final float SMALLEST_DIVISOR = 1e-30f;

  /** Adding it leaves a small number, rounded, in the lowest bits of a float. */
  private static final float ROUNDER = 0x1.8p23f;

  private static final float[] SIGNS = new float[ROTATION_ROUNDS * FieldSpec.MAX_DIMENSIONS];

  static {
    Random random = new Random(ROTATION_SEED);
    for (int i = 0; i < SIGNS.length; i++) {
      SIGNS[i] = random.nextBoolean() ? 1 : -1;
    }
  }

  /** How many components the code of a vector has: a power of two, and whole words of bits. */
  static int widthFor(int dimensions) {
    return Math.max(Long.SIZE, Integer.highestOneBit(2 * dimensions - 1));
  }

  /** Null for a vector of zeros, which has no direction. */
  static @Nullable Code of(float[] vector) {
    float largest = largest(vector);
    if (largest == 0) {
      return null;
    }
    float[] rotated = new float[widthFor(vector.length)];
    for (int i = 0; i < vector.length; i++) {
      rotated[i] = vector[i] / largest;
    }
    for (int round = 0; round < ROTATION_ROUNDS; round++) {
      for (int i = 0; i < rotated.length; i++) {
        rotated[i] *= SIGNS[round * rotated.length + i];
      }
      hadamard(rotated);
    }
    return along(rotated);
  }

  /** The direction of a vector that is rotated already. Zeros give a code of zeros. */
  static Code along(float[] rotated) {
    float inverse = Byte.MAX_VALUE / Math.max(largest(rotated), SMALLEST_DIVISOR);
    byte[] components = new byte[rotated.length];
    int squares = 0;
    for (int i = 0; i < rotated.length; i++) {
      components[i] = (byte) Float.floatToRawIntBits(rotated[i] * inverse + ROUNDER);
      squares += components[i] * components[i];
    }
    return new Code(components, squares == 0 ? 0 : (float) (1 / Math.sqrt(squares)));
  }

  float cosine(Code other) {
    return dotProduct(components, other.components) * scale * other.scale;
  }

  /**
   * The JDK's incubating vector module would halve its time, but would switch off most of the
   * ahead-of-time cache. See journal/quick-starts.md.
   */
  static int dotProduct(byte[] one, byte[] other) {
    int sum = 0;
    for (int i = 0; i < one.length; i++) {
      sum += one[i] * other[i];
    }
    return sum;
  }

  /** The rotated vector of this direction and that length. */
  float[] times(float length) {
    float[] vector = new float[components.length];
    float step = scale * length;
    for (int i = 0; i < vector.length; i++) {
      vector[i] = step * components[i];
    }
    return vector;
  }

  static float largest(float[] vector) {
    // Without their signs, floats order as their bits do, which are far quicker to compare.
    int largest = 0;
    for (float component : vector) {
      largest = Math.max(largest, Float.floatToRawIntBits(component) & Integer.MAX_VALUE);
    }
    return Float.intBitsToFloat(largest);
  }

  /** In place. Each pass makes two steps, and its inner loop is as long as it can be. */
  private static void hadamard(float[] values) {
    int quarter = 1;
    for (; 4 * quarter <= values.length; quarter *= 4) {
      for (int n = 0; n < values.length / 4; n++) {
        int at = 4 * n - 3 * (n & (quarter - 1));
        float firstSum = values[at] + values[at + quarter];
        float firstDifference = values[at] - values[at + quarter];
        float secondSum = values[at + 2 * quarter] + values[at + 3 * quarter];
        float secondDifference = values[at + 2 * quarter] - values[at + 3 * quarter];
        values[at] = firstSum + secondSum;
        values[at + quarter] = firstDifference + secondDifference;
        values[at + 2 * quarter] = firstSum - secondSum;
        values[at + 3 * quarter] = firstDifference - secondDifference;
      }
    }
    for (int at = 0; at + quarter < values.length; at++) {
      float difference = values[at] - values[at + quarter];
      values[at] += values[at + quarter];
      values[at + quarter] = difference;
    }
  }
}
