package io.freshet.search.query.aggregate;

import io.freshet.search.index.IndexFields;
import java.math.BigInteger;

/**
 * A sum for each owner, without any rounding, so that the order of the terms does not matter. Each
 * is a number in base 2^32, whose digits are longs and so need no carry for 2^31 terms. A place
 * gets its digits only once some term reaches it, and the values of one field reach few.
 */
final class ExactSums {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT = (1L << DIGIT_BITS) - 1;
  private static final int FRACTION_BITS = 52;

  /** The place of the digit that counts ones. The lowest bit of a double is 2^-1074. */
  private static final int ONES = 34;

  private final Room room;

  /** By place, and then by owner. */
  private final long[][] digits = new long[2 * ONES + 1][0];

  ExactSums(Room room) {
    this.room = room;
  }

  /**
   * @param highest of the owners
   */
  void addLongs(int[] owners, int highest, long[] values, int count) {
    makeRoom(ONES, highest);
    makeRoom(ONES + 1, highest);
    long[] low = digits[ONES];
    long[] high = digits[ONES + 1];
    if (highest == 0) {
      long lows = 0;
      long highs = 0;
      for (int i = 0; i < count; i++) {
        lows += values[i] & DIGIT;
        highs += values[i] >> DIGIT_BITS;
      }
      low[0] += lows;
      high[0] += highs;
      return;
    }
    for (int i = 0; i < count; i++) {
      low[owners[i]] += values[i] & DIGIT;
      high[owners[i]] += values[i] >> DIGIT_BITS;
    }
  }

  /** They are finite, and encoded as the index encodes them. */
  void addDoubles(int[] owners, int highest, long[] values, int count) {
    for (int next = 0; next < count; ) {
      int place = placeOf(IndexFields.toDouble(values[next]));
      for (int reached = place; reached < place + 3; reached++) {
        makeRoom(reached, highest);
      }
      next = addWhileAt(place, owners, values, next, count);
    }
  }

  /** The lowest place that a double reaches. */
  private static int placeOf(double value) {
    return ONES + Math.floorDiv(exponentOf(value), DIGIT_BITS);
  }

  /** That of its lowest bit. */
  private static int exponentOf(double value) {
    return Math.max(Double.MIN_EXPONENT, Math.getExponent(value)) - FRACTION_BITS;
  }

  /** Adds doubles until one that is not 0 starts at another place, and gives that one's index. */
  private int addWhileAt(int place, int[] owners, long[] values, int from, int to) {
    long[] low = digits[place];
    long[] middle = digits[place + 1];
    long[] high = digits[place + 2];
    for (int i = from; i < to; i++) {
      double value = IndexFields.toDouble(values[i]);
      if (placeOf(value) != place && value != 0) {
        return i;
      }
      long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_BITS) - 1);
      long size = Math.abs(value) < Double.MIN_NORMAL ? fraction : fraction | 1L << FRACTION_BITS;
      long whole = value < 0 ? -size : size;
      int shift = Math.floorMod(exponentOf(value), DIGIT_BITS);
      long upper = whole >> (DIGIT_BITS - shift);
      low[owners[i]] += (whole << shift) & DIGIT;
      middle[owners[i]] += upper & DIGIT;
      high[owners[i]] += upper >> DIGIT_BITS;
    }
    return to;
  }

  private void makeRoom(int place, int owner) {
    digits[place] = room.grow(digits[place], owner + 1);
  }

  Sum of(int owner) {
    Sum sum = Sum.ZERO;
    for (int place = 0; place < digits.length; place++) {
      if (owner < digits[place].length && digits[place][owner] != 0) {
        sum =
            sum.plus(
                new Sum(BigInteger.valueOf(digits[place][owner]), DIGIT_BITS * (place - ONES)));
      }
    }
    return sum;
  }
}
