package io.freshet.testbed.bench;

import static io.freshet.testbed.load.Phase.FLAT_OUT;

import com.google.common.collect.Comparators;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Phase;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Mix;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The measures of {@code bench compare}, taken on one loaded cluster.
 *
 * @param heldToLimits whether a rate counts only within the limits on freshness. The peer is not
 *     held to them: whatever it acknowledges when driven flat out counts, with no probes to serve.
 * @param length how long each figure is measured
 */
record Contest(Driver driver, boolean heldToLimits, Duration length, Consumer<String> progress) {
  /** Low enough to leave the peer most of its cores for the bulk rows. */
  private static final double LIVE_RATE_BESIDE_BULK = 2000;

  private static final double QUERIES_AT_PEAK = 100;

  /** Half the usual, because their searches come out of the rate that is being measured. */
  private static final double PROBES_AT_THE_LIMIT = 5;

  private static final Duration LONGEST_TRY = Duration.ofSeconds(20);
  private static final Duration LONGEST_CHURN = Duration.ofSeconds(90);
  private static final Duration SHORTEST_CHURN = Duration.ofSeconds(20);

  /** It makes fewer changes in a second, and takes longer to compile its code. */
  private static final Duration PEERS_SHORTEST_CHURN = Duration.ofMinutes(2);

  private static final Duration SHORT_WARM_UP = Duration.ofSeconds(3);

  /** In the order in which they are taken, so that the later ones meet an index that has aged. */
  enum Measure {
    CHANGES("changes_ratio", "changes_per_second", Measurement.CHANGES),
    TEXT("text_changes_ratio", "text_changes_per_second", Measurement.CHANGES),
    BULK("bulk_ratio", "bulk_rows_per_second", Measurement.BULK_ROWS),
    FRESHNESS("freshness_ratio", "freshness_p99_ms", ""),
    QUERIES("query_ratio", "queries_per_second", Measurement.QUERIES);

    final String ratio;
    final String figure;
    private final String counter;

    Measure(String ratio, String figure, String counter) {
      this.ratio = ratio;
      this.figure = figure;
      this.counter = counter;
    }

    double of(Measurement phase) {
      Measurement.Times freshness = phase.freshness();
      return this != FRESHNESS
          ? phase.perSecond(counter)
          : freshness == null ? Double.NaN : freshness.p99();
    }

    /** How many times better the first figure is than the second. */
    double advantage(double first, double second) {
      return this == FRESHNESS ? second / first : first / second;
    }
  }

  /** Warms up the write path and ages the index, which flatters any system while it is young. */
  void churn() {
    Duration time =
        Comparators.max(
            Comparators.min(length, LONGEST_CHURN),
            heldToLimits ? SHORTEST_CHURN : PEERS_SHORTEST_CHURN);
    run("churn", Phase.of(Mix.QUILLMARKET, FLAT_OUT, Duration.ZERO, time), false);
  }

  /** The phase that gives the measure's figure; null if no rate held within the limits. */
  @Nullable Measurement take(Measure measure) {
    return switch (measure) {
      case CHANGES -> highestRate("changes", Mix.QUILLMARKET);
      case TEXT -> highestRate("text", Mix.TEXT);
      case BULK -> bulk();
      case FRESHNESS ->
          run(
              "freshness",
              Phase.of(Mix.QUILLMARKET, LoadOptions.SCALED_PEAK, SHORT_WARM_UP, length)
                  .withQueries(QUERIES_AT_PEAK),
              true);
      case QUERIES -> {
        warmUpQueries();
        yield run(
            "queries",
            Phase.of(Mix.QUILLMARKET, 0, Duration.ofSeconds(1), length).withQueries(FLAT_OUT),
            false);
      }
    };
  }

  private void warmUpQueries() {
    Plateau plateau =
        Plateau.reach(
            slice -> {
              Phase phase = Phase.of(Mix.QUILLMARKET, 0, Duration.ZERO, slice);
              return Math.round(
                  driver.run(phase.withQueries(FLAT_OUT)).perSecond(Measurement.QUERIES));
            },
            driver::cpuSeconds);
    progress.accept(plateau.toString());
  }

  private @Nullable Measurement highestRate(String name, Mix mix) {
    if (!heldToLimits) {
      return run(name, Phase.of(mix, FLAT_OUT, SHORT_WARM_UP, length), false);
    }
    boolean brief = length.compareTo(LONGEST_TRY) <= 0;
    Duration eachTry = brief ? length : LONGEST_TRY;
    Measurement flatOut =
        run(name, Phase.of(mix, FLAT_OUT, SHORT_WARM_UP, eachTry.dividedBy(2)), false);
    Measurement best =
        RateSearch.highest(
            flatOut.perSecond(Measurement.CHANGES), rate -> attempt(name, mix, rate, eachTry));
    return best == null || brief
        ? best
        : RateSearch.confirm(
            best.figure(Measurement.OFFERED), rate -> attempt(name, mix, rate, length));
  }

  /** Runs a rate, and ends as soon as so many probes were late that it cannot hold any more. */
  private Measurement attempt(String name, Mix mix, double rate, Duration time) {
    Phase phase = Phase.of(mix, rate, SHORT_WARM_UP, time).withProbes(PROBES_AT_THE_LIMIT);
    double mayBeLate = 1 + PROBES_AT_THE_LIMIT * time.toSeconds() / 100;
    return report(
        name,
        phase,
        driver.run(
            phase,
            window -> {
              while (!window.timeIsUp()) {
                Tasks.sleep(Duration.ofMillis(100));
                if (window.measurement().mostProbesOver(RateSearch.P99_LIMIT_MILLIS) > mayBeLate) {
                  window.endEarly();
                }
              }
            }));
  }

  private @Nullable Measurement bulk() {
    Phase live = Phase.of(Mix.QUILLMARKET, LIVE_RATE_BESIDE_BULK, SHORT_WARM_UP, length);
    Measurement phase = run("bulk", heldToLimits ? live : live.withProbes(0), true);
    return !heldToLimits || RateSearch.isWithinLimits(phase) ? phase : null;
  }

  private Measurement run(String name, Phase phase, boolean bulk) {
    Measurement result =
        bulk
            ? driver.run(
                phase,
                window ->
                    driver.bulkLoad(window, Driver.UNTIL_TIME_IS_UP, LoadOptions.BULK_CONNECTIONS))
            : driver.run(phase);
    return report(name, phase, result);
  }

  private Measurement report(String name, Phase phase, Measurement result) {
    Measurement.Times freshness = result.freshness();
    progress.accept(
        "%-9s %,8.0f changes/s (%s), %,.0f bulk rows/s, %,.0f queries/s, %.1f cores busy for %.0f s%s"
            .formatted(
                name,
                result.perSecond(Measurement.CHANGES),
                phase.changes() == FLAT_OUT ? "flat out" : "of %,.0f".formatted(phase.changes()),
                result.perSecond(Measurement.BULK_ROWS),
                result.perSecond(Measurement.QUERIES),
                result.figure(Measurement.NODE_CORES),
                result.figure(Measurement.SECONDS),
                freshness == null
                    ? ""
                    : ", freshness p99 %,.0f ms, max %,.0f"
                        .formatted(freshness.p99(), freshness.max())));
    return result;
  }
}
