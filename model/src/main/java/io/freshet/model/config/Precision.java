package io.freshet.model.config;

import io.freshet.model.InvalidInputException;

/** How a vector's numbers are rounded when it is written, so that they are stored in fewer bits. */
public enum Precision {
  FLOAT,
  HALF,
  /** Whole steps, of which the largest number has {@link #MOST_STEPS}. */
  BYTE;

  public static final int MOST_STEPS = 127;

  /** A step leaves these bits 0, so that each of its multiples is exactly a float. */
  private static final int LOW_BITS = 0xff;

  private static final float LEAST_HALF = 0x1p-14f;
  private static final float LARGEST_HALF = 65504;

  /** Rounds in place. The result is accepted again and stays as it is, as a restore needs. */
  public float[] round(float[] vector) {
    float largest = this == FLOAT ? 0 : largestOf(vector);
    if (largest == 0) {
      return vector;
    }
    float step = Float.intBitsToFloat(Float.floatToIntBits(largest / MOST_STEPS) & ~LOW_BITS);
    if ((this == HALF ? largest : MOST_STEPS * step) < LEAST_HALF || largest > LARGEST_HALF) {
      throw new InvalidInputException(
          "at this field's precision a vector's largest number must be from 0.0001 to 65504 in size, not "
              + largest);
    }
    for (int i = 0; i < vector.length; i++) {
      // Adding zero turns -0.0 into 0.0, as reading it from a backup would.
      vector[i] =
          this == HALF
              ? Float.float16ToFloat(Float.floatToFloat16(vector[i])) + 0f
              : Math.round(vector[i] / step) * step;
    }
    return vector;
  }

  /** The size of the number that is farthest from 0. */
  private static float largestOf(float[] vector) {
    float largest = 0;
    for (float number : vector) {
      largest = Math.max(largest, Math.abs(number));
    }
    return largest;
  }
}
