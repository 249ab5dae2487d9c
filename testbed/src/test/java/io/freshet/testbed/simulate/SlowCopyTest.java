package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.IndexView;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One shard under traffic, with one of its three search copies slower than the others. */
class SlowCopyTest {
  private static final int SAMPLES = 300;

  private final Simulation simulation = new Simulation(new Trial(Scenario.FLOOD, 3, 1), _ -> {});
  private final SimulatedNode slow = simulation.cluster.machines().getLast();

  @Test
  void aSlightlySlowCopyStaysAtTheCut() {
    assertThat(shareAtTheCut(Duration.ofMillis(45))).isGreaterThan(0.95);
  }

  @Test
  void aVerySlowOneIsLeftBehindAndCostsNoFreshness() {
    assertThat(shareAtTheCut(Duration.ofMillis(500))).isLessThan(0.5);
    assertThat(simulation.clients.slowest()).isLessThan(Duration.ofMillis(400));
  }

  private double shareAtTheCut(Duration eachGeneration) {
    simulation.boot();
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
