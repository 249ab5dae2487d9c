package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The working fleet's searches, in simulated time. Each seed takes over a minute. */
@EnabledIfSystemProperty(named = "all.faults", matches = "true")
class BusyHostsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void searchesOn75MachinesMeetTheirTargets(int seed) {
    Simulation simulation = new Simulation(new Trial(Scenario.BUSY_HOSTS, 75, seed), _ -> {});

    SearchFigures.Period period = new BusyHostsScript(simulation).timeAt(5000);

    assertThat(period.failed()).isZero();
    assertThat(period.median()).isLessThan(50);
    assertThat(period.p99()).isLessThan(130);
    assertThat(period.messagesASearch()).isLessThan(8);
  }

  @Test
  void coldMachinesRefuseNoSearch() {
    assertThat(new Trial(Scenario.COLD_HOSTS, 75, 2).run().violation()).isNull();
  }
}
