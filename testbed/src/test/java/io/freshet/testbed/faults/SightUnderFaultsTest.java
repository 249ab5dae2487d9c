package io.freshet.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.strike.Clocks;
import io.freshet.testbed.faults.strike.Fault;
import io.freshet.testbed.faults.strike.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short trial of the workload {@code sight}. It judges answers and not speed. */
class SightUnderFaultsTest {
  @Test
  void keysTimesAndErasuresHoldThroughAWrongClockAKillAndAPartition(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    assumeTrue(Clocks.canBeSet(), "It needs libfaketime");
    Trial.Result result =
        new LocalTrial(
                List.of(Fault.SLOW_CLOCK_AND_KILL, Fault.ISOLATE_SHARD_LEADER),
                new Nodes.Layout(Nodes.Layout.COMBINED, 0, true, null, null, null),
                new Trial.Load(1, 500, 2000, Set.of(), Workload.SIGHT),
                Duration.ofSeconds(5),
                false)
            .run(dir, System.out::println);

    assertThat(result.findings().broken()).as(result.summary() + result.findings()).isEmpty();
    assertThat(result.summary())
        .containsPattern("[1-9]\\d* looks .* [1-9]\\d* reads of the time, [1-9]\\d* erased");
  }
}
