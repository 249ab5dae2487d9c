package io.freshet.search.query.aggregate;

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

  void addLong(int owner, long value) {
    add(ONES, owner, value & DIGIT);
    add(ONES + 1, owner, value >> DIGIT_BITS);
  }

  /** It is finite. */
  void addDouble(int owner, double value) {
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
