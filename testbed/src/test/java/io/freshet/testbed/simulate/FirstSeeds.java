package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;

/** Runs a scenario's first seeds. Several classes share them out, so that they run side by side. */
final class FirstSeeds {
  private FirstSeeds() {}

  static void keepEveryPromise(Scenario scenario, int nodes, int seeds) {
    assertThat(
            LongStream.rangeClosed(1, seeds)
                .parallel()
                .mapToObj(seed -> new Trial(scenario, nodes, seed).run()))
        .allSatisfy(report -> {
          assertThat(report.violation()).as(report.trial().replayCommand()).isNull();
          assertThat(report.writes()).isGreaterThan(200);
          assertThat(report.reads()).isGreaterThan(200);
        });
  }
}
