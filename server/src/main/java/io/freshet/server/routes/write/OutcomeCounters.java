package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Outcome;
import io.freshet.staging.Origin;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the lines that this gateway has answered, by their outcome. */
public final class OutcomeCounters {
  private static final String NAME = "freshet.changes";

  private final Map<Outcome, Counter> live = new EnumMap<>(Outcome.class);
  private final Map<Outcome, Counter> bulk = new EnumMap<>(Outcome.class);

  /** Every counter exists from the start, so that its first rise shows in a rate. */
  public OutcomeCounters(MeterRegistry meters) {
    for (Outcome outcome : Outcome.values()) {
      live.put(outcome, counter(meters, "live", outcome));
      bulk.put(outcome, counter(meters, "bulk", outcome));
    }
  }

  void add(Origin origin, Map<Outcome, Integer> counts) {
    counts.forEach((outcome, count) ->
        requireNonNull((origin.bulk() ? bulk : live).get(outcome)).increment(count));
  }

  /** Live and bulk together, by outcome. Empty on a node that is no gateway. */
  public static SortedMap<String, Long> totals(MeterRegistry meters) {
    SortedMap<String, Long> totals = new TreeMap<>();
    meters
        .find(NAME)
        .counters()
        .forEach(counter ->
            totals.merge(
                requireNonNull(counter.getId().getTag("outcome")),
                (long) counter.count(),
                Long::sum));
    return totals;
  }

  private static Counter counter(MeterRegistry meters, String kind, Outcome outcome) {
    return Counter.builder(NAME)
        .description("Lines of /v1/changes")
        .tags("kind", kind, "outcome", outcome.label())
        .register(meters);
  }
}
