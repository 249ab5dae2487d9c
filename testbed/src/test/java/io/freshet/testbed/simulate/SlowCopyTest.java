package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.search.IndexView;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard under traffic, with one of its three search copies slower than the others. */
class SlowCopyTest {
  private static final int SAMPLES = 300;

  private final Simulation simulation = new Simulation(new Trial(Scenario.FLOOD, 3, 1), _ -> {});
  private final SimulatedNode slow = simulation.cluster.machines().getLast();

  @Test
  void aSlightlySlowCopyStaysAtTheCutWhileTheOthersAreShortOfCpu() {
    simulation.boot();
    simulation.cluster.machines().forEach(SimulatedNode::runShortOfCpu);
    simulation.world.runFor(Duration.ofSeconds(2));
    assertThat(shareAtTheCut(Duration.ofMillis(45))).isGreaterThan(0.95);
  }

  @Test
  void whileTheyCanTakeItsSearchesOnlyAQuickerOneStays() {
    simulation.boot();
    assertThat(shareAtTheCut(Duration.ofMillis(6))).isGreaterThan(0.95);
    assertThat(shareAtTheCut(Duration.ofMillis(45))).isLessThan(0.5);
  }

  @Test
  void aVerySlowOneIsLeftBehindAndCostsNoFreshness() {
    simulation.boot();
    assertThat(shareAtTheCut(Duration.ofMillis(500))).isLessThan(0.5);
    assertThat(simulation.clients.slowest()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void bulkRowsWaitForACopyThatHasJustFallenBehind() {
    stallTheCopy(Duration.ofSeconds(5));
    assertThat(timeToLoadARow()).isBetween(Duration.ofSeconds(3), Duration.ofSeconds(5));
    assertThat(simulation.clients.slowest()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void bulkRowsGiveUpOneThatStaysBehind() {
    stallTheCopy(Duration.ofSeconds(60));
    simulation.world.runFor(Duration.ofSeconds(30));
    assertThat(timeToLoadARow()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void aCopyIsNamedForAsLongAsItIsFarBehind() {
    stallTheCopy(Duration.ofSeconds(12));
    assertThat(missingCopies()).isEmpty();
    simulation.world.runFor(Duration.ofSeconds(6));
    assertThat(missingCopies())
        .containsExactly("shard 0's search copy on " + slow.id() + " has not caught up");
    simulation.world.runFor(Duration.ofSeconds(10));
    assertThat(missingCopies()).isEmpty();
  }

  private List<String> missingCopies() {
    Node node = requireNonNull(simulation.cluster.nodeOn(simulation.cluster.machines().getFirst()));
    return simulation.world.await(node.control().admin().missingCopies());
  }

  private void stallTheCopy(Duration time) {
    simulation.boot();
    // A new leader's assembler does not know which copies were in step.
    simulation.world.runFor(Duration.ofSeconds(5));
    simulation.clients.expectFreshness(true);
    simulation.cluster.slowIndexDown(slow, time);
    simulation.world.runFor(Duration.ofMillis(1500));
    simulation.cluster.slowIndexDown(slow, Duration.ZERO);
  }

  private Duration timeToLoadARow() {
    Duration began = simulation.world.now();
    Node node = requireNonNull(simulation.cluster.nodeOn(simulation.cluster.machines().getFirst()));
    ItemId id = ItemId.of("loaded");
    Version version = Version.of(1);
    Change row =
        new Change.Put(
            id, Schema.QUALITY, version, Schema.steadyValue(id, Schema.QUALITY, version));
    Configuration configuration =
        requireNonNull(requireNonNull(simulation.cluster.map()).configuration());
    assertThat(
            simulation.world.await(
                node.staging().write(configuration, Origin.bulk("load"), List.of(row))))
        .singleElement()
        .returns(Outcome.APPLIED, WriteResult::outcome);
    return simulation.world.now().minus(began);
  }

  private double shareAtTheCut(Duration eachGeneration) {
    simulation.cluster.slowIndexDown(slow, eachGeneration);
    simulation.clients.expectFreshness(true);
    Node node = requireNonNull(simulation.cluster.nodeOn(slow));
    long index = requireNonNull(requireNonNull(simulation.cluster.map()).configuration()).index();
    int held = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
      simulation.world.runFor(Duration.ofMillis(17));
      long cut = simulation.world.await(node.control().cuts().read()).sequence(0);
      IndexView view = node.views().acquire(0, index, cut);
      if (view != null) {
        held++;
        view.release();
      }
    }
    simulation.referee.throwIfViolated();
    return held / (double) SAMPLES;
  }
}
