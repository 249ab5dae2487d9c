package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Defence;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @ParameterizedTest(name = "{0} on {1} nodes")
  @CsvSource({
    "RANDOM, 1, 3",
    "RANDOM, 3, 20",
    "RANDOM, 5, 15",
    "RANDOM, 7, 8",
    "AMBUSH, 5, 6",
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
    "SPLIT, 1, 1",
    "SPLIT, 3, 3",
    "SPLIT, 5, 3",
    "SPLIT, 7, 2",
    "GROW, 6, 1",
    "GROW, 19, 1",
    "REGROUP, 10, 2",
    "SEARCHES, 12, 2",
    "OVERLOAD, 48, 1",
    "FLEET, 12, 1",
    "RECOVERY, 7, 6"
  })
  void everyPromiseHolds(Scenario scenario, int nodes, int seeds) {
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

  @Test
  void writesStayFreshWhicheverLinkIsCutOrDiskFails() {
    assertThat(
            LongStream.rangeClosed(1, 3)
                .parallel()
                .mapToObj(seed -> new Trial(Scenario.ONE_PART, 5, seed).run()))
        .allSatisfy(
            report -> assertThat(report.violation()).as(report.trial().replayCommand()).isNull());
  }

  @Test
  void theSeedThatOnceNeverConvergedDoes() {
    assertThat(new Trial(Scenario.RANDOM, 5, 801309).run().violation()).isNull();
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

  @Test
  void faultsOnEventsFindTheForkThatHalfOfAGroupCanCommit() {
    Set<Check> forked = Set.of(Check.ACKNOWLEDGED_WRITES_SURVIVE, Check.SERVED_EXACTLY_AT_THE_CUT);
    assertThat(
            LongStream.rangeClosed(1, 200)
                .parallel()
                .mapToObj(
                    seed -> new Trial(Scenario.AMBUSH, 5, seed, Set.of(Defence.TRUE_MAJORITY)))
                .map(trial -> trial.run().violation())
                .anyMatch(violation -> violation != null && forked.contains(violation.check())))
        .isTrue();
  }

  @ParameterizedTest(name = "without {0}")
  @CsvSource({
    "FSYNC_BEFORE_ACK, POWER_CUT, ACKNOWLEDGED_WRITES_SURVIVE",
    "DISK_CHECK, OLD_DISK, ACKNOWLEDGED_WRITES_SURVIVE",
    "FETCH_FENCE, RANDOM, SERVED_EXACTLY_AT_THE_CUT",
    "EXACT_CUT, RANDOM, SERVED_EXACTLY_AT_THE_CUT",
    "PERMANENT_TOMBSTONES, RANDOM, DELETED_STAYS_DELETED",
    "BULK_PRECEDENCE, RANDOM, BULK_NEVER_OVERWRITES",
    "BULK_PACING, FLOOD, FRESH_WHEN_HEALTHY"
  })
  void aMissingDefenceIsCaught(Defence defence, Scenario scenario, Check check) {
    assertThat(
            LongStream.rangeClosed(1, 100)
                .mapToObj(seed -> new Trial(scenario, 3, seed, Set.of(defence)).run().violation())
                .anyMatch(violation -> violation != null && violation.check() == check))
        .isTrue();
  }
}
