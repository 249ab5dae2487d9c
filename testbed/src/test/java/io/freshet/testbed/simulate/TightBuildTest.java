package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second index on a node that has no room for it for a moment, or whose disk hangs. */
class TightBuildTest {
  @ParameterizedTest
  @ValueSource(ints = {60, 120, 180, 240, 300})
  void itLacksNoRow(int millisWithoutRoom) {
    Simulation simulation = new Simulation(new Trial(Scenario.SNAPSHOT, 3, 1), _ -> {});
    simulation.checker.allowStrict();
    simulation.boot();
    // Long enough that the build takes a scan of several pages.
    simulation.world.runFor(Duration.ofSeconds(10));

    simulation.cluster.machines().getFirst().disk().leaveFree(100 << 20);
    simulation.operator.requestOf(node -> node.rebuilds().apply(Strict.YAML));
    simulation.world.runFor(Duration.ofMillis(millisWithoutRoom));
    simulation.cluster.machines().getFirst().disk().leaveFree(1L << 40);
    simulation.world.runFor(Duration.ofSeconds(3));

    simulation.referee.throwIfViolated();
  }

  @Test
  void aHangingDiskDoesNotHoldUpTheSwitch() {
    Simulation simulation = new Simulation(new Trial(Scenario.SNAPSHOT, 3, 1), _ -> {});
    simulation.checker.allowStrict();
    simulation.boot();
    SimulatedNode victim = simulation.cluster.machines().getLast();
    simulation.cluster.avoid(victim);
    victim.disk().hang();
    simulation.cluster.slowIndexDown(victim, Duration.ofMinutes(10));
    simulation.world.runFor(Duration.ofSeconds(8));
    LongSupplier index =
        () -> requireNonNull(requireNonNull(simulation.cluster.map()).configuration()).index();
    long before = index.getAsLong();

    simulation.operator.requestOf(node -> node.rebuilds().apply(Strict.YAML));
    simulation.world.runFor(Duration.ofSeconds(10));

    assertThat(index.getAsLong()).isGreaterThan(before);
    simulation.referee.throwIfViolated();
  }
}
