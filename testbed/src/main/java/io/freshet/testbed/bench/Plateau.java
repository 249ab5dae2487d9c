package io.freshet.testbed.bench;

import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;

/**
 * The end of a system's warm-up.
 *
 * <p>A flat rate proves little: under full load a JVM's compiler gets a small share of the cores,
 * and the rate rests on shelves for a minute at a time. So after each slice of load the system is
 * left alone until it is idle. That lets the compiler catch up, and shows whether it had to.
 *
 * @param reached false if the system was still getting faster after the last slice
 */
record Plateau(List<Long> rates, boolean reached) {
  private static final Duration SLICE = Duration.ofSeconds(5);
  private static final int MOST_SLICES = 40;

  /** So many slices in a row must leave no work behind, and be no faster than an earlier one. */
  private static final int FLAT_SLICES = 4;

  private static final double STILL_RISING = 1.02;

  private static final Duration GLANCE = Duration.ofMillis(250);
  private static final int MOST_GLANCES = 60;

  /** Up to a second of work after the load is a refresh or a checkpoint, and no backlog. */
  private static final int HARMLESS_GLANCES = 4;

  private static final double IDLE_CORES = 0.4;

  /**
   * @param slice runs the load for a time, and gives its rate
   * @param cpuSeconds what the system has used so far
   */
  static Plateau reach(ToLongFunction<Duration> slice, DoubleSupplier cpuSeconds) {
    return reach(slice, () -> rest(cpuSeconds));
  }

  /**
   * @param rest waits until the system is idle, and says whether it had a backlog
   */
  static Plateau reach(ToLongFunction<Duration> slice, BooleanSupplier rest) {
    List<Long> rates = new ArrayList<>();
    int calm = 0;
    while (rates.size() < MOST_SLICES) {
      rates.add(slice.applyAsLong(SLICE));
      calm = rest.getAsBoolean() ? 0 : calm + 1;
      if (calm >= FLAT_SLICES && isFlat(rates)) {
        return new Plateau(rates, true);
      }
    }
    return new Plateau(rates, isFlat(rates));
  }

  /** The last slices are judged together, so that a slow climb is seen too. */
  private static boolean isFlat(List<Long> rates) {
    int split = rates.size() - FLAT_SLICES;
    return split > 0
        && Collections.max(rates.subList(split, rates.size()))
            < STILL_RISING * Collections.max(rates.subList(0, split));
  }

  private static boolean rest(DoubleSupplier cpuSeconds) {
    int busy = 0;
    for (; busy < MOST_GLANCES; busy++) {
      double before = cpuSeconds.getAsDouble();
      Tasks.sleep(GLANCE);
      if (cpuSeconds.getAsDouble() - before < IDLE_CORES * GLANCE.toMillis() / 1000) {
        break;
      }
    }
    return busy > HARMLESS_GLANCES;
  }

  @Override
  public String toString() {
    return (reached ? "warmed up through " : "is STILL GETTING FASTER after ")
        + rates
        + " a second";
  }
}
