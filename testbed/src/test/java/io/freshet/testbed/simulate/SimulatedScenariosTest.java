package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scenarios that aim at one part of a small cluster. */
class SimulatedScenariosTest {
  @ParameterizedTest(name = "{0} on {1} nodes")
  @CsvSource({
    "OLD_DISK, 3, 6",
    "SNAPSHOT, 3, 6",
    "ONE_DOWN, 3, 6",
    "POWER_CUT, 3, 6",
    "FLOOD, 3, 1",
    "REBUILD, 3, 6",
    "REBUILD, 5, 4",
    "QUIET_SWITCH, 3, 3",
    "REMOVAL, 3, 3",
    "CHAINS, 3, 3",
    "RECOVERY, 7, 6"
  })
  void everyPromiseHolds(Scenario scenario, int nodes, int seeds) {
    FirstSeeds.keepEveryPromise(scenario, nodes, seeds);
  }

  @Test
  void writesStayFreshWhicheverLinkIsCutOrDiskFails() {
    assertThat(
            LongStream.rangeClosed(1, 3)
                .parallel()
                .mapToObj(seed -> new Trial(Scenario.ONE_PART, 5, seed).run()))
        .allSatisfy(
            report -> assertThat(report.violation()).as(report.trial().replayCommand()).isNull());
  }
}
