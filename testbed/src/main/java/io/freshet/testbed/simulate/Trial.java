package io.freshet.testbed.simulate;

import io.freshet.runtime.Defence;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Everything that decides a run.
 *
 * @param without the defences that are taken away, to show that the checks notice
 * @param withCollections whether a second collection has the same traffic and checks, and a third
 *     comes and goes
 */
public record Trial(
    Scenario scenario, int nodes, long seed, Set<Defence> without, boolean withCollections) {
  public Trial(Scenario scenario, int nodes, long seed, Set<Defence> without) {
    this(scenario, nodes, seed, without, false);
  }

  public Trial besideOtherCollections() {
    return new Trial(scenario, nodes, seed, without, true);
  }

  public Trial(Scenario scenario, int nodes, long seed) {
    this(scenario, nodes, seed, Set.of());
  }

  public Report run() {
    return new Simulation(this, _ -> {}).run();
  }

  Set<Defence> defences() {
    Set<Defence> kept = EnumSet.allOf(Defence.class);
    kept.removeAll(without);
    return kept;
  }

  public String replayCommand() {
    return "bin/freshet simulate --nodes %d --seed %d --scenario %s"
            .formatted(nodes, seed, label(scenario))
        + (withCollections ? " --collections" : "")
        + without.stream()
            .sorted()
            .map(defence -> " --without " + label(defence))
            .collect(Collectors.joining());
  }

  static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
