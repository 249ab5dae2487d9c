package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.ByInterval;

/** The buckets of a histogram of numbers. */
public final class Intervals {
  private Intervals() {}

  public static long keyOf(ByInterval by, double value) {
    return (long) Math.floor((value - by.getOffset()) / by.getInterval());
  }

  /** The lowest number of a bucket. */
  public static double startOf(ByInterval by, long key) {
    return (double) key * by.getInterval() + by.getOffset();
  }
}
