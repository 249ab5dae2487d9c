package io.freshet.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.strike.Fault;
import io.freshet.testbed.faults.strike.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds in one cluster of processes, under a load whose every answer is checked. */
class RollingUpgradeTest {
  @Test
  void promisesHoldThroughAnUpgradeWithAKillAndARollback(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    String next = OtherRelease.next(dir.resolve("next"));
    Trial.Result result =
        new LocalTrial(
                List.of(Fault.ROLLING_UPGRADE),
                new Nodes.Layout(Nodes.Layout.COMBINED, 0, false, null, null, null, next),
                new Trial.Load(
                    1,
                    200,
                    8000,
                    EnumSet.of(Feature.CLIENT, Feature.PAGING, Feature.FEED),
                    Workload.USUAL),
                Duration.ofSeconds(3),
                false)
            .run(dir, System.out::println);

    assertThat(result.findings().broken()).as(result.summary() + result.findings()).isEmpty();
    for (int node = 0; node < Nodes.Layout.COMBINED.size(); node++) {
      String[] aroundFinish =
          Files.readString(dir.resolve("n" + node + ".test.log"))
              .split("writes the formats of level " + OtherRelease.NEXT_LEVEL, -1);
      assertThat(aroundFinish).hasSize(2);
      assertThat(aroundFinish[0])
          .doesNotContain(OtherRelease.READ_NEW_ENTRY, OtherRelease.HEARD_NEW_MESSAGE);
      assertThat(aroundFinish[1])
          .contains(OtherRelease.READ_NEW_ENTRY, OtherRelease.HEARD_NEW_MESSAGE);
      assertThat(aroundFinish)
          .noneMatch(log -> log.contains("is built anew") || log.contains("cannot open the index"));
    }
  }
}
