package io.freshet.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StepsTest {
  @Test
  void givesEachStepThatWasTakenItsMeanAndTheBucketOfItsP99() {
    String metrics =
        """
        freshet_change_step_seconds_bucket{step="commit",le="0.005"} 90
        freshet_change_step_seconds_bucket{step="commit",le="0.025"} 99
        freshet_change_step_seconds_bucket{step="commit",le="0.1"} 100
        freshet_change_step_seconds_bucket{step="commit",le="+Inf"} 100
        freshet_change_step_seconds_count{step="commit"} 100
        freshet_change_step_seconds_sum{step="commit"} 0.5
        freshet_change_step_seconds_max{step="commit"} 0.09
        freshet_query_step_seconds_bucket{step="rank",le="0.1"} 1
        freshet_query_step_seconds_count{step="rank"} 2
        freshet_query_step_seconds_sum{step="rank"} 1.0
        freshet_query_step_seconds_count{step="hub"} 0
        """;

    assertThat(Steps.of(new TreeMap<>(Steps.read(metrics))))
        .containsExactly(
            entry("change commit", new Steps.Step(100, 5, 25)),
            entry("query rank", new Steps.Step(2, 500, Double.POSITIVE_INFINITY)));
  }
}
