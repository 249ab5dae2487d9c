package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Random faults on small clusters. */
class SimulationTest {
  @ParameterizedTest(name = "{0} on {1} nodes")
  @CsvSource({"RANDOM, 1, 3", "RANDOM, 3, 20", "RANDOM, 5, 15", "RANDOM, 7, 8", "AMBUSH, 5, 6"})
  void everyPromiseHolds(Scenario scenario, int nodes, int seeds) {
    FirstSeeds.keepEveryPromise(scenario, nodes, seeds);
  }

  @Test
  void theSeedThatOnceNeverConvergedDoes() {
    assertThat(new Trial(Scenario.RANDOM, 5, 801309).run().violation()).isNull();
  }

  @Test
  @ExpectedToFail(value = "founding-waits-for-old-disk", withExceptions = AssertionError.class)
  void shardsAreFoundedThoughTheirFirstFounderGetsAnOldFolder() {
    assertThat(new Trial(Scenario.RANDOM, 5, 8317819).run().violation()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {16, 30, 42, 69, 88, 91, 299, 10841, 11070})
  void aDeleteThatLosesToABulkRowEndsTheEarlierItemAndNoMore(long seed) {
    assertThat(new Trial(Scenario.RANDOM, 5, seed).run().violation()).isNull();
  }

  @Test
  void aSeedReplaysIdenticallyAndAnotherDoesNot() {
    Set<String> digests = new HashSet<>();
    for (long seed = 1; seed <= 4; seed++) {
      Trial trial = new Trial(Scenario.RANDOM, 5, seed);
      Report first = trial.run();
      assertThat(trial.run()).isEqualTo(first);
      digests.add(first.digest());
    }
    assertThat(digests).hasSize(4);
  }
}
