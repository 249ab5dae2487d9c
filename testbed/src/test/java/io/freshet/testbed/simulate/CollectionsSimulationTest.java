package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two collections under all the simulator's checks, beside a third that comes and goes. */
class CollectionsSimulationTest {
  private static final int SEEDS = Integer.getInteger("freshet.collectionSeeds", 1);

  /** With an even seed the scenario aims at the second collection. */
  @ParameterizedTest
  @CsvSource({"RANDOM, 4, 1", "RANDOM, 4, 2", "SPLIT, 3, 2", "FLOOD, 3, 1"})
  void everyPromiseHoldsInEach(Scenario scenario, int nodes, long first) {
    for (long seed = first; seed < first + 2L * SEEDS; seed += 2) {
      Trial trial = new Trial(scenario, nodes, seed).besideOtherCollections();
      assertThat(trial.run().violation()).as(trial.replayCommand()).isNull();
    }
  }
}
