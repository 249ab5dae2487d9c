package io.freshet.search.query.aggregate;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Numbers periods from 0 as it meets them. Working out a period's start takes long, so it remembers
 * the period of each slice of time that lies within one. Slices are so short that most do.
 */
final class PeriodNumbers {
  private static final int SLICES_OF_A_PERIOD = 64;
  private static final int REMEMBERED = 1 << 13;
  private static final int MIXED = -1;

  private final Periods periods;
  private final int sliceBits;
  private final BucketTable starts;

  // A slice's number and that of its period, each at the low bits of the first.
  private final long[] slices = new long[REMEMBERED];
  private final int[] numbers = new int[REMEMBERED];

  PeriodNumbers(Periods periods, Room room) {
    this.periods = periods;
    room.take((Long.BYTES + Integer.BYTES) * REMEMBERED);
    sliceBits =
        LongMath.log2(Math.max(1, periods.usualMillis() / SLICES_OF_A_PERIOD), RoundingMode.FLOOR);
    starts = new BucketTable(room);
    Arrays.fill(slices, Long.MIN_VALUE);
  }

  /** Replaces the first so many times by their periods' numbers. */
  void toNumbers(long[] times, int count) {
    for (int i = 0; i < count; i++) {
      long slice = times[i] >> sliceBits;
      int at = (int) slice & (REMEMBERED - 1);
      if (slices[at] != slice) {
        long first = slice << sliceBits;
        slices[at] = slice;
        numbers[at] =
            periods.isWithinOne(first, first + (1L << sliceBits) - 1) ? numberOf(first) : MIXED;
      }
      times[i] = numbers[at] == MIXED ? numberOf(times[i]) : numbers[at];
    }
  }

  private int numberOf(long time) {
    return starts.count(0, periods.startOf(time), 0);
  }

  long startOf(long number) {
    return starts.keys[(int) number];
  }
}
