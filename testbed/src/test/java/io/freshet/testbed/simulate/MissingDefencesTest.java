package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Defence;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulator notices when a safeguard is taken away. */
class MissingDefencesTest {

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
