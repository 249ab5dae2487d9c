package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the loss of any one machine costs writes through the others, in simulated time. */
class FailoverTest {
  private static final int NODES = 7;

  @Test
  void aFrozenMachineCostsAtMostASecond() {
    assertThat(slowestWriteAfter(SimulatedNode::pause)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void soDoesOneThatLosesPower() {
    assertThat(slowestWriteAfter(SimulatedNode::crash)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aKilledProcessCostsHalfOfThat() {
    assertThat(slowestWriteAfter(SimulatedNode::kill)).isLessThan(Duration.ofMillis(500));
  }

  private static Duration slowestWriteAfter(Consumer<SimulatedNode> fault) {
    return IntStream.range(0, NODES)
        .parallel()
        .mapToObj(node -> slowestWriteAfter(fault, node))
        .max(Duration::compareTo)
        .orElseThrow();
  }

  private static Duration slowestWriteAfter(Consumer<SimulatedNode> fault, int node) {
    Simulation simulation = new Simulation(new Trial(Scenario.ONE_DOWN, NODES, node), _ -> {});
    simulation.boot();
    SimulatedNode victim = simulation.cluster.machines().get(node);
    simulation.cluster.avoid(victim);
    simulation.world.runFor(Duration.ofSeconds(1));
    simulation.checkFreshness(Duration.ofMillis(500));
    fault.accept(victim);
    simulation.checkFreshness(Duration.ofSeconds(3));
    simulation.world.runFor(Clients.FRESHNESS);
    simulation.referee.throwIfViolated();
    return simulation.clients.slowest();
  }
}
