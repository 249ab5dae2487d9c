package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes whose followers apply entries on workers. */
class ManyCoresTest {
  @ParameterizedTest(name = "{0} on {1} nodes")
  @CsvSource({"RANDOM, 3, 4", "AMBUSH, 5, 2", "SNAPSHOT, 3, 2", "SPLIT, 3, 2"})
  void everyPromiseHolds(Scenario scenario, int nodes, int seeds) {
    assertThat(
            LongStream.rangeClosed(1, seeds)
                .parallel()
                .mapToObj(seed -> new Trial(scenario, nodes, seed, Set.of(), 8).run()))
        .allSatisfy(report -> {
          assertThat(report.violation()).as(report.trial().replayCommand()).isNull();
          assertThat(report.writes()).isGreaterThan(200);
        });
  }
}
