package io.freshet.search.index.terms;

import com.google.common.primitives.Ints;
import java.util.Arrays;

/**
 * What each occurrence of a term adds to its code, in eighths, by the field and its length. Working
 * that out takes divisions, so it is kept for the usual lengths. Only the writer calls it.
 */
final class Gains {
  static final int EIGHTHS = 8;

  /** The last that is counted stands for all later ones. */
  static final int MOST_OCCURRENCES = 15;

  private static final int LENGTHS_KEPT = 128;

  private final Yardstick yardstick;
  private int[] fields = {};
  private int[][][] byFieldAndLength = {};

  Gains(Yardstick yardstick) {
    this.yardstick = yardstick;
  }

  /** From the first occurrence on. */
  int[] of(int field, int length) {
    if (length >= LENGTHS_KEPT) {
      return workOut(field, length);
    }
    int place = Ints.indexOf(fields, field);
    if (place < 0) {
      place = fields.length;
      fields = Ints.concat(fields, new int[] {field});
      byFieldAndLength = Arrays.copyOf(byFieldAndLength, fields.length);
      byFieldAndLength[place] = new int[LENGTHS_KEPT][];
    }
    int[][] byLength = byFieldAndLength[place];
    if (byLength[length] == null) {
      byLength[length] = workOut(field, length);
    }
    return byLength[length];
  }

  private int[] workOut(int key, int length) {
    Yardstick.Field field = yardstick.of(key);
    double weight = field.weight() / yardstick.unit;
    double damping = Yardstick.damping(length, field.meanLength());
    int[] gains = new int[MOST_OCCURRENCES];
    for (int nth = 1; nth <= MOST_OCCURRENCES; nth++) {
      double share = nth == MOST_OCCURRENCES ? 1 : Yardstick.share(nth, damping);
      double gain = EIGHTHS * weight * (share - Yardstick.share(nth - 1, damping));
      gains[nth - 1] = (int) Math.min(EIGHTHS * Yardstick.TOP_CODE, gain) + 1;
    }
    return gains;
  }
}
