package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.Run;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A small version of the scenario. Its verdict on speed is left to full runs. */
class LaggingReplicaTest {
  @TempDir Path dir;

  private JsonNode bench(String flags) {
    return Run.of(
            "bench --json --scenario lagging-replica --scale 0.005 --seed 5 --cores 0 --items 1000"
                + " --rate 500 --queries 5 --probes 1 --warm-up 0 --rehearsal 0 --seconds 4 --dir "
                + dir
                + flags)
        .json();
  }

  @Test
  void noValueIsOlderThanAnnouncedAndThePrimarysBudgetIsKept() {
    JsonNode result = bench("");

    assertThat(result.path("checks").properties())
        .as("%s", result)
        .filteredOn(check -> !check.getKey().equals("scenario"))
        .isNotEmpty()
        .allMatch(check -> check.getValue().path("failed").asLong() == 0);
    assertThat(result.at("/phases/0/figures/primary_lookups_in_busiest_second").asDouble())
        .isBetween(1.0, 100.0);
  }

  @Test
  void withoutTheFenceTheCheckerSeesWrongValues() {
    JsonNode result = bench(" --no-defence --patience 15");

    assertThat(result.at("/checks/values_belong_to_versions/failed").asLong())
        .as("%s", result)
        .isPositive();
    assertThat(result.path("passed").asBoolean()).isFalse();
  }
}
