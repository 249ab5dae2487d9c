package io.freshet.testbed.simulate;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedNode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Times the viewers' searches for a while, with their steps and what they cost. */
final class SearchFigures {
  private static final String STEPS = "freshet.query.step";
  private static final List<String> COUNTERS =
      List.of(
          "freshet.query.batches",
          "freshet.query.hedges",
          "freshet.query.hub.missed",
          "freshet.rpc.spares.denied");

  /** The times are in milliseconds. */
  record Period(int failed, double median, double p99, double slowest, double messagesASearch) {}

  private final Simulation simulation;
  private final List<Double> millis = new ArrayList<>();
  private final Multiset<NodeId> messages = HashMultiset.create();
  private int failed;

  SearchFigures(Simulation simulation) {
    this.simulation = simulation;
    simulation.viewers.listen((answered, took) -> {
      if (answered) {
        millis.add(took.toNanos() / 1e6);
      } else {
        failed++;
      }
    });
    simulation
        .world
        .network()
        .observe(message -> {
          if (message.header().name().startsWith("query.")) {
            messages.add(message.from());
            messages.add(message.to());
          }
        });
  }

  /** Runs the world, and tells what it saw. */
  Period watchFor(int seconds) {
    millis.clear();
    messages.clear();
    failed = 0;
    Map<String, Double> before = totals();
    simulation.world.runFor(Duration.ofSeconds(seconds));
    Map<String, Double> added = totals();
    added.replaceAll((name, total) -> total - before.getOrDefault(name, 0.0));
    simulation.referee.require(!millis.isEmpty(), Check.SEARCHES_GO_ON, "no search was answered");
    simulation.referee.throwIfViolated();
    Period period =
        new Period(
            failed,
            Quantiles.median().compute(millis),
            Quantiles.percentiles().index(99).compute(millis),
            Quantiles.percentiles().index(100).compute(millis),
            messages.size() / 2.0 / millis.size());
    tell(period, added, seconds);
    return period;
  }

  private void tell(Period period, Map<String, Double> added, int seconds) {
    int most = messages.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
    simulation.referee.tell(
        String.format(
            Locale.ROOT,
            "  %d searches a second, and %d failed; median %.0f ms, p99 %.0f, slowest %.0f%n"
                + "      %.1f messages each, and at most %d a second at one node%n"
                + "      mean ms: %s%n      a second: %s",
            millis.size() / seconds,
            period.failed(),
            period.median(),
            period.p99(),
            period.slowest(),
            period.messagesASearch(),
            most / seconds,
            Stream.of("hub", "tick", "cut", "rank", "fetch", "serve")
                .map(step ->
                    step
                        + " "
                        + tenths(
                            added.getOrDefault(step + " ms", 0.0)
                                / Math.max(1, added.getOrDefault(step, 0.0))))
                .collect(Collectors.joining(", ")),
            COUNTERS.stream()
                .map(name ->
                    name.substring("freshet.".length())
                        + " "
                        + tenths(added.getOrDefault(name, 0.0) / seconds))
                .collect(Collectors.joining(", "))));
  }

  private static String tenths(double number) {
    return String.format(Locale.ROOT, "%.1f", number);
  }

  private Map<String, Double> totals() {
    Map<String, Double> totals = new TreeMap<>();
    for (SimulatedNode machine : simulation.cluster.machines()) {
      for (Meter meter : machine.environment().meters().getMeters()) {
        String name = meter.getId().getName();
        if (meter instanceof Timer timer && name.equals(STEPS)) {
          String step = String.valueOf(meter.getId().getTag("step"));
          totals.merge(step, (double) timer.count(), Double::sum);
          totals.merge(step + " ms", timer.totalTime(TimeUnit.MILLISECONDS), Double::sum);
        } else if (meter instanceof Counter counter && COUNTERS.contains(name)) {
          totals.merge(name, counter.count(), Double::sum);
        }
      }
    }
    return totals;
  }
}
