package io.freshet.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.Run;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Small versions of the scenarios, on real processes. Verdicts on speed are left to full runs. */
class ScenariosTest {
  @TempDir Path dir;

  private JsonNode bench(String flags) {
    return Run.of(
            "bench --json --seed 5 --cores 0 --items 1000 --rate 200 --queries 5 --probes 1 --warm-up 0 --rehearsal 0 --seconds 3 --dir "
                + dir
                + " "
                + flags)
        .json();
  }

  private static List<String> failedChecks(JsonNode result) {
    return result
        .path("checks")
        .propertyStream()
        .filter(check -> check.getValue().path("failed").asLong() > 0)
        .map(Map.Entry::getKey)
        .filter(name -> !name.equals("scenario"))
        .toList();
  }

  @Test
  void hotItemsLoseNoUpdateToEachOtherOrToBulk() {
    JsonNode result = bench("--scenario hot-items --scale 0.1");

    assertThat(failedChecks(result)).as("%s", result).isEmpty();
    assertThat(result.at("/phases/0/counters/hot_writes").asLong()).isGreaterThanOrEqualTo(600);
  }

  @Test
  void withoutBulkPrecedenceTheCheckerSeesBulkOverNewerValues() {
    JsonNode result =
        bench("--scenario hot-items --scale 0.1 --no-defence --nodes 1 --patience 10");

    assertThat(failedChecks(result)).contains("final_state_is_acknowledged");
    assertThat(result.at("/checks/final_state_is_acknowledged/failed").asLong())
        .isGreaterThanOrEqualTo(300);
    assertThat(result.path("passed").asBoolean()).isFalse();
    assertThat(result.has("freshness_p99_ms")).isFalse();
  }

  @Test
  void aFloodOfBulkRowsIsTakenWholeAndOverwritesNoLiveScore() {
    JsonNode result = bench("--scenario bulk-flood --scale 0.005");

    assertThat(failedChecks(result)).as("%s", result).isEmpty();
    assertThat(result.at("/phases/0/counters/bulk_rows").asLong()).isEqualTo(50_000);
  }

  @Test
  void aBulkJobEndsBesideHotItemsALaggingReplicaAndASplitWithoutAWrongAnswer() {
    JsonNode result = bench("--scenario all-at-once --scale 0.02");

    assertThat(failedChecks(result)).as("%s", result).isEmpty();
    assertThat(result.at("/phases/0/figures/job_seconds").asDouble()).isPositive();
  }

  @Test
  void aBanAndItsLiftingReachEveryItem() {
    JsonNode result = bench("--scenario ban --scale 0.02 --nodes 1");

    assertThat(failedChecks(result)).as("%s", result).isEmpty();
    assertThat(result.at("/checks/scenario").toString()).doesNotContain("backwards", "never ended");
    assertThat(result.at("/phases/0/figures/slowest_fan_out_seconds").asDouble()).isPositive();
  }

  @Test
  void aReindexSwitchesWithoutAWrongAnswer() {
    JsonNode result = bench("--scenario reindex");

    assertThat(failedChecks(result)).as("%s", result).isEmpty();
    assertThat(result.at("/checks/scenario").toString()).doesNotContain("no switch");
    assertThat(result.at("/phases/0/figures/reindex_seconds").asDouble()).isPositive();
  }

  @Test
  void anUnknownScenarioIsRefusedWithTheNearestName() {
    Run run = Run.of("bench --scenario hot-item");

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains("did you mean 'hot-items'");
  }
}
