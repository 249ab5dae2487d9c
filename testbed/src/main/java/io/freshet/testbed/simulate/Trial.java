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
 * @param cores how many each node is told of
 */
public record Trial(Scenario scenario, int nodes, long seed, Set<Defence> without, int cores) {
  static final int USUAL_CORES = 2;

  public Trial(Scenario scenario, int nodes, long seed, Set<Defence> without) {
    this(scenario, nodes, seed, without, USUAL_CORES);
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
        + (cores == USUAL_CORES ? "" : " --cores " + cores)
        + without.stream()
            .sorted()
            .map(defence -> " --without " + label(defence))
            .collect(Collectors.joining());
  }

  static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
