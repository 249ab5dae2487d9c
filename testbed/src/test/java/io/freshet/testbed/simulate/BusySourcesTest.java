package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A small fleet's changes and bulk rows at the full size's rates, in simulated time. */
class BusySourcesTest {
  @Test
  void changesAreFreshBesideAnImportAndGoRoundASilentHub() {
    BusySourcesScript script =
        new BusySourcesScript(new Simulation(new Trial(Scenario.BUSY_SOURCES, 18, 1), _ -> {}));

    BusySourcesScript.Period steady = script.watchFor(Duration.ofSeconds(2));
    BusySourcesScript.Period withoutAHub = script.silenceAHub();

    assertThat(steady.inTheCut().median()).isLessThan(50);
    assertThat(steady.inTheCut().p99()).isLessThan(120);
    assertThat(steady.bulkShare()).isGreaterThan(0.9);
    assertThat(withoutAHub.inTheCut().slowest()).isLessThan(350);
  }
}
