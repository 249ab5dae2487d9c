package io.freshet.testbed.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Decides when a system has warmed up. */
final class Plateau {
  static final Duration SLICE = Duration.ofSeconds(6);

  private static final int MOST_SLICES = 30;
  private static final double STILL_RISING = 1.04;

  private Plateau() {}

  /** Runs slices until two in a row have not beaten the best rate so far, and gives all rates. */
  static List<Long> reach(int leastSlices, ToLongFunction<Duration> slice) {
    List<Long> rates = new ArrayList<>();
    long best = 0;
    for (int flat = 0; (flat < 2 || rates.size() < leastSlices) && rates.size() < MOST_SLICES; ) {
      long rate = slice.applyAsLong(SLICE);
      flat = rate == 0 || rate > STILL_RISING * best ? 0 : flat + 1;
      best = Math.max(best, rate);
      rates.add(rate);
    }
    return rates;
  }
}
