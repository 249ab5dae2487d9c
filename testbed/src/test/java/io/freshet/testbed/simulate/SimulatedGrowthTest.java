package io.freshet.testbed.simulate;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scenarios with splits, or with many nodes. */
class SimulatedGrowthTest {
  @ParameterizedTest(name = "{0} on {1} nodes")
  @CsvSource({
    "SPLIT, 1, 1",
    "SPLIT, 3, 3",
    "SPLIT, 5, 3",
    "SPLIT, 7, 2",
    "GROW, 6, 1",
    "GROW, 19, 1",
    "REGROUP, 10, 2",
    "SEARCHES, 12, 2",
    "OVERLOAD, 48, 1",
    "FLEET, 12, 1"
  })
  void everyPromiseHolds(Scenario scenario, int nodes, int seeds) {
    FirstSeeds.keepEveryPromise(scenario, nodes, seeds);
  }
}
