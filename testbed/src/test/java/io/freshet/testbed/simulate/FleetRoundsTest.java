package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a fleet's steady changes cost in rounds, messages and fsyncs, in simulated time. */
class FleetRoundsTest {
  private static final int SHARDS = 16;
  private static final int SECONDS = 3;

  @ParameterizedTest
  @CsvSource({"false, 50, 820, 70", "true, 25, 480, 110"})
  void thinlySpreadChangesShareOneRoundInATickAndAreSoonServed(
      boolean isShortOfCpu, int ticks, int messages, int stalestMillis) {
    SteadyFleet fleet = new SteadyFleet(3 * SHARDS, 1, 625 * SHARDS, 24);
    if (isShortOfCpu) {
      fleet.simulation.cluster.machines().forEach(SimulatedNode::runShortOfCpu);
      fleet.watchFor(Duration.ofSeconds(2));
    }
    double before = fsyncs(fleet);
    fleet.watchFor(Duration.ofSeconds(SECONDS));

    assertThat(fleet.rounds.size() / SECONDS / SHARDS).isBetween(ticks - 2, ticks + 4);
    assertThat(fleet.messages.size() / SECONDS / SHARDS).isLessThan(messages);
    assertThat((fsyncs(fleet) - before) / fleet.rounds.size()).isBetween(2.9, 3.4);

    fleet.timesChanges = true;
    fleet.watchFor(Duration.ofSeconds(1));
    assertThat(fleet.stalest).isBetween(Duration.ofMillis(1), Duration.ofMillis(stalestMillis));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writesThatAnElectionHeldUpDoNotWaitForTheFrozenLeaderAgain(int seed) {
    SteadyFleet fleet = new SteadyFleet(24, seed, 20_000, 12);
    Cluster cluster = fleet.simulation.cluster;
    SimulatedNode leader =
        fleet.simulation.world.node(
            requireNonNull(cluster.map()).placement(seed).staging().getFirst());
    cluster.avoid(leader);
    fleet.watchFor(Duration.ofMillis(300));

    fleet.timesChanges = true;
    leader.pause();
    fleet.watchFor(Duration.ofSeconds(2));

    assertThat(fleet.stalest).isBetween(Duration.ofMillis(400), Duration.ofMillis(850));
  }

  private static double fsyncs(SteadyFleet fleet) {
    return fleet.simulation.cluster.machines().stream()
        .mapToDouble(at -> at.environment().meters().counter("freshet.raft.fsyncs").count())
        .sum();
  }
}
