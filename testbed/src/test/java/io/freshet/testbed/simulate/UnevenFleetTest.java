package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The smallest fleet that has relays. It is a class of its own, since it takes minutes. */
@Timeout(1800)
class UnevenFleetTest {
  @Test
  void everySearchIsAnsweredWhileARelayAHubOrAZoneIsFrozen() {
    List<String> story = new ArrayList<>();

    Report report = new Simulation(new Trial(Scenario.UNEVEN, 123, 1), story::add).run();

    assertThat(report.violation()).isNull();
    assertThat(story).anyMatch(line -> line.contains("a relay freezes"));
  }
}
