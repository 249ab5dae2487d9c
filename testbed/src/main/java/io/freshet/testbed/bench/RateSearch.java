package io.freshet.testbed.bench;

import io.freshet.testbed.load.Measurement;
import java.util.function.DoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the highest rate that a cluster holds within the limits on freshness. */
public final class RateSearch {
  static final double P99_LIMIT_MILLIS = 1000;
  static final double MAX_LIMIT_MILLIS = 5000;

  /** A cluster has kept up if it acknowledged this share of what fell due. */
  private static final double KEPT_UP = 0.97;

  private static final double FIRST_TRY = 0.85;
  private static final double STEP_UP = 1.15;
  private static final double STEP_DOWN = 0.7;
  private static final double CLOSE_ENOUGH = 1.13;
  private static final int MOST_TRIES = 8;

  private RateSearch() {}

  public static boolean isWithinLimits(Measurement phase) {
    Measurement.Times freshness = phase.freshness();
    return freshness != null
        && freshness.p99() <= P99_LIMIT_MILLIS
        && freshness.max() <= MAX_LIMIT_MILLIS
        && phase.perSecond(Measurement.CHANGES) >= KEPT_UP * phase.offeredHere();
  }

  /**
   * Closes in from the rate that the cluster takes when driven flat out, until a rate that held and
   * one that did not are about a tenth apart.
   *
   * @return the phase of the highest rate that held, or null
   */
  static @Nullable Measurement highest(double flatOut, DoubleFunction<Measurement> run) {
    Measurement best = null;
    double held = 0;
    double failed = Double.POSITIVE_INFINITY;
    double rate = FIRST_TRY * flatOut;
    for (int tried = 0; tried < MOST_TRIES && failed > CLOSE_ENOUGH * held; tried++) {
      Measurement phase = run.apply(rate);
      if (isWithinLimits(phase)) {
        best = phase;
        held = rate;
      } else {
        failed = rate;
      }
      rate =
          held == 0
              ? STEP_DOWN * failed
              : Double.isFinite(failed) ? (held + failed) / 2 : STEP_UP * held;
    }
    return best;
  }

  /** Runs a rate that held briefly for longer, 15% lower each time that it fails. */
  static @Nullable Measurement confirm(double rate, DoubleFunction<Measurement> run) {
    return Stream.iterate(rate, higher -> 0.85 * higher)
        .limit(MOST_TRIES)
        .map(run::apply)
        .filter(RateSearch::isWithinLimits)
        .findFirst()
        .orElse(null);
  }
}
