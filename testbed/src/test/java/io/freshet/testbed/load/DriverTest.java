package io.freshet.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import io.freshet.cli.CommandException;
import io.freshet.testbed.load.FakeTarget.Flaw;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class DriverTest {
  private static final long SEED = 11;
  private static final int ITEMS = 300;
  private static final Phase PHASE =
      Phase.of(Mix.QUILLMARKET, 5000, Duration.ZERO, Duration.ofSeconds(1));

  private FakeTarget target;

  @AfterEach
  void close() {
    target.http().close();
  }

  private Driver driver(int part, int parts) {
    return new Driver(new Plan(SEED, ITEMS, part, parts, 4), target, List::of, null);
  }

  private Driver loaded(Flaw flaw) {
    target = new FakeTarget(new Catalogue(SEED), flaw);
    Driver driver = driver(0, 1);
    driver.load();
    driver.prepareProbes();
    return driver;
  }

  private Set<Check> failedChecks(Flaw flaw) {
    Driver driver = loaded(flaw);
    driver.run(PHASE, window -> driver.bulkLoad(window, ITEMS, 2));
    driver.setPatience(Duration.ZERO);
    driver.verify(Integer.MAX_VALUE);
    assertThat(driver.findings().tallies().get(Check.FINAL_STATE_IS_ACKNOWLEDGED).checked())
        .isGreaterThan(ITEMS);
    return driver.failedChecks();
  }

  @Test
  void aSoundIndexPassesEveryCheck() {
    assertThat(failedChecks(Flaw.NONE)).isEmpty();
  }

  @Test
  void aPacedBulkLoadSendsNoRowEarly() {
    Driver driver = loaded(Flaw.NONE);
    Measurement phase = driver.run(PHASE, window -> driver.bulkLoad(window, 3 * ITEMS, 2, ITEMS));
    assertThat(phase.figure(Measurement.SECONDS)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void throttledWritesAreSentAgain() {
    assertThat(failedChecks(Flaw.THROTTLES)).isEmpty();
  }

  @Test
  void aLostWriteIsFound() {
    assertThat(failedChecks(Flaw.LOSES_SOME_WRITES))
        .containsExactly(Check.FINAL_STATE_IS_ACKNOWLEDGED);
  }

  @Test
  void aDeletedItemThatIsStillServedIsFound() {
    assertThat(failedChecks(Flaw.FORGETS_DELETIONS))
        .containsExactly(Check.FINAL_STATE_IS_ACKNOWLEDGED);
  }

  @Test
  void aLateWriteOverANewerOneIsFound() {
    assertThat(failedChecks(Flaw.LAST_WRITE_WINS)).contains(Check.FINAL_STATE_IS_ACKNOWLEDGED);
  }

  @Test
  void aStaleValueUnderANewVersionIsFound() {
    assertThat(failedChecks(Flaw.SERVES_AN_OLD_VALUE_UNDER_A_NEW_VERSION))
        .containsExactly(Check.VALUES_BELONG_TO_VERSIONS);
  }

  @Test
  void aReadThatGoesBackwardsIsFound() {
    assertThat(failedChecks(Flaw.ONE_NODE_LAGS)).contains(Check.READS_NEVER_GO_BACKWARDS);
  }

  @Test
  void freshnessCountsTheWaitForAFreeConnection() {
    Driver driver = loaded(Flaw.NONE);
    target.writeDelay = Duration.ofMillis(400);
    Measurement phase = driver.run(PHASE);

    // All four connections are taken in the first moments, and later changes wait for one.
    assertThat(phase.times().keySet())
        .filteredOn(name -> name.startsWith(Measurement.FRESHNESS))
        .hasSize(13);
    assertThat(phase.freshness().max()).isGreaterThan(600);
  }

  @Test
  void partsTogetherSendWhatOneMachineWouldAndTheirResultsAddUp() throws Exception {
    target = new FakeTarget(new Catalogue(SEED), Flaw.NONE);
    ChangeStream stream = new ChangeStream(SEED, ITEMS, Mix.QUILLMARKET);
    List<Write> expected = new ArrayList<>();
    Measurement sum = new Measurement();
    long changes = 0;
    long probes = 0;
    double offered = 0;
    for (int number = 0; number < 2; number++) {
      int part = number;
      Driver driver = driver(part, 2);
      driver.load();
      driver.prepareProbes();
      Measurement phase = driver.run(PHASE);
      driver.verify(Integer.MAX_VALUE);
      assertThat(driver.failedChecks()).isEmpty();
      LongStream.range(0, driver.position())
          .mapToObj(stream::at)
          .filter(write -> write.item() % 2 == part)
          .forEach(expected::add);
      sum.add(JsonMapper.shared().readTree(phase.toDetailedJson().toString()));
      changes += phase.count(Measurement.CHANGES);
      offered += phase.offeredHere();
      probes += phase.times().get("freshness.takedown").count();
    }
    assertThat(HashMultiset.create(target.live))
        .isEqualTo(HashMultiset.create(expected))
        .isNotEmpty();
    assertThat(offered).isCloseTo(PHASE.changes(), withinPercentage(2));
    assertThat(sum.count(Measurement.CHANGES)).isEqualTo(changes);
    assertThat(sum.times().get("freshness.takedown").count()).isEqualTo(probes);
  }

  @Test
  void refusalsAreCountedByTheirCause() {
    Driver driver = loaded(Flaw.THROTTLES);
    target.refusesSearches = true;
    Measurement phase =
        driver.run(PHASE.withQueries(50), window -> driver.bulkLoad(window, 40 * ITEMS, 2));

    assertThat(phase.count(Measurement.QUERIES)).isZero();
    assertThat(phase.count("failed_queries.429_throttled"))
        .isPositive()
        .isEqualTo(phase.count(Measurement.FAILED_QUERIES));
    assertThat(phase.count("resent_bulk_rows.throttled")).isPositive();
    assertThat(phase.examples()).containsEntry("resent_bulk_rows.throttled", "busy");
  }

  @Test
  void aRunThatGaveUpCanBeResumed() {
    Driver first = loaded(Flaw.NONE);
    assertThatThrownBy(() -> first.run(PHASE, _ -> target.refusesOneBatch = true))
        .isInstanceOf(CommandException.class);
    assertThat(first.acknowledged()).isLessThan(first.position());

    Driver second = driver(0, 1);
    second.resume(first.acknowledged(), first.position(), Mix.QUILLMARKET);
    second.setPatience(Duration.ZERO);
    second.verify(Integer.MAX_VALUE);

    assertThat(second.failedChecks()).isEmpty();
  }

  @Test
  void aRehearsalRunsEveryKindOfRequestOverTls(@TempDir Path dir) {
    target = new FakeTarget(new Catalogue(SEED), Flaw.NONE);
    Measurement rehearsed = Rehearsal.run(Duration.ofSeconds(3), dir);

    assertThat(rehearsed.count(Measurement.CHANGES)).isPositive();
    assertThat(rehearsed.count(Measurement.BULK_ROWS)).isPositive();
    assertThat(rehearsed.count(Measurement.CHECKED_HITS)).isPositive();
    assertThat(rehearsed.count(Measurement.FAILED_QUERIES)).isZero();
  }

  @Test
  void aResumedRunKnowsWhatEarlierOnesWrote() {
    Driver first = loaded(Flaw.NONE);
    first.run(PHASE, window -> first.bulkLoad(window, ITEMS, 2));

    Driver second = driver(0, 1);
    second.resume(first.position() - 100, first.position(), Mix.QUILLMARKET);
    second.setPatience(Duration.ZERO);
    second.verify(Integer.MAX_VALUE);

    assertThat(second.failedChecks()).isEmpty();
  }
}
