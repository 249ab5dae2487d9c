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
    add(ONES, highest, 0);
    add(ONES + 1, highest, 0);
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
  void addDoubles(int[] owners, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      addDouble(owners[i], IndexFields.toDouble(values[i]));
    }
  }

  private void addDouble(int owner, double value) {
    if (value != 0) {
      int exponent = Math.max(Double.MIN_EXPONENT, Math.getExponent(value)) - FRACTION_BITS;
      long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_BITS) - 1);
      long size = Math.abs(value) < Double.MIN_NORMAL ? fraction : fraction | 1L << FRACTION_BITS;
      long whole = value < 0 ? -size : size;
      int place = ONES + Math.floorDiv(exponent, DIGIT_BITS);
      int shift = Math.floorMod(exponent, DIGIT_BITS);
      long upper = whole >> (DIGIT_BITS - shift);
      add(place, owner, (whole << shift) & DIGIT);
      add(place + 1, owner, upper & DIGIT);
      add(place + 2, owner, upper >> DIGIT_BITS);
    }
  }

  private void add(int place, int owner, long digit) {
    if (owner >= digits[place].length) {
      digits[place] = room.grow(digits[place], owner + 1);
    }
    digits[place][owner] += digit;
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
