package io.freshet.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Defence;
import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.strike.Fault;
import io.freshet.testbed.faults.strike.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short trials on real processes. They judge answers and not speed. */
class FaultsTest {
  @Test
  void promisesHoldWhenOneNodeOrAllAreKilled(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    assertHolds(run(dir, Set.of(), null, Fault.KILL_SHARD_LEADER, Fault.KILL_ALL));
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "The relay needs several loopback addresses")
  void promisesHoldWhenALeaderIsFrozenOrCutOff(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    assertHolds(run(dir, Set.of(), null, Fault.FREEZE_CONTROL_LEADER, Fault.ISOLATE_SHARD_LEADER));
  }

  @Test
  void everyFeatureKeepsItsPromisesWhenAConnectorLosesItsNodeAndItsSlot(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    assertHolds(run(dir, EnumSet.allOf(Feature.class), null, Fault.LOSE_SLOT));
  }

  @Test
  void promisesHoldWhenTheControlGroupIsLostAndRecovered(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    Nodes.Layout layout = new Nodes.Layout(Nodes.Layout.CONTROL_APART, 0, true, null, null, null);
    Trial.Load load = new Trial.Load(1, 200, 1000, Set.of(Feature.CONNECTORS), Workload.USUAL);
    assertHolds(
        new LocalTrial(
                List.of(Fault.LOST_CONTROL_MAJORITY), layout, load, Duration.ofSeconds(3), false)
            .run(dir, System.out::println));
  }

  @Test
  void aPlantedBugIsCaught(@TempDir Path dir) throws IOException {
    assertThat(run(dir, Set.of(), Defence.PERMANENT_TOMBSTONES, Fault.NONE).findings().broken())
        .contains(Promise.STAYS_DELETED);
  }

  private static Trial.Result run(
      Path dir, Set<Feature> features, @Nullable Defence without, Fault... faults)
      throws IOException {
    Nodes.Layout layout =
        new Nodes.Layout(
            Nodes.Layout.COMBINED, 0, features.contains(Feature.KEYS), without, null, null);
    return new LocalTrial(
            List.of(faults),
            layout,
            new Trial.Load(
                1, 200, 8000, features, features.isEmpty() ? Workload.USUAL : Workload.CORRECTIONS),
            Duration.ofSeconds(3),
            false)
        .run(dir, System.out::println);
  }

  private static void assertHolds(Trial.Result result) {
    assertThat(result.findings().broken()).as(result.summary() + result.findings()).isEmpty();
  }
}
