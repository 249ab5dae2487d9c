package io.freshet.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.load.Measurement;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  /** A cluster that acknowledges every rate, and stays fresh up to a limit. */
  private static Measurement run(double rate, double limit) {
    Measurement phase = new Measurement();
    phase.figure(Measurement.SECONDS, 1);
    phase.figure(Measurement.OFFERED, rate);
    phase.count(Measurement.CHANGES, (long) rate);
    phase.time(Measurement.FRESHNESS + "engagement", 0, Duration.ofMillis(50).toNanos());
    phase.time(
        Measurement.FRESHNESS + "takedown",
        0,
        Duration.ofMillis(rate <= limit ? 50 : 1500).toNanos());
    return phase;
  }

  @Test
  void closesInOnTheRateThatTheWorstSourceHolds() {
    Measurement best = RateSearch.highest(100_000, rate -> run(rate, 50_000));

    assertThat(best.perSecond(Measurement.CHANGES)).isBetween(44_000.0, 50_000.0);
  }

  @Test
  void givesNoFigureIfNoRateHolds() {
    assertThat(RateSearch.highest(100_000, rate -> run(rate, 0))).isNull();
  }

  @Test
  void aClusterThatFallsBehindHasNotHeldItsRate() {
    Measurement phase = run(1000, 5000);
    phase.figure(Measurement.OFFERED, 1100);

    assertThat(RateSearch.isWithinLimits(phase)).isFalse();
  }
}
