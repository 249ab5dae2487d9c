package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoneRolesTest {
  @Test
  void writesStayFreshWhicheverLinkOfTheOnlyAssemblerIsCut() {
    Report report = new Trial(Scenario.LONE_ROLES, 5, 1).run();
    assertThat(report.violation()).as(report.trial().replayCommand()).isNull();
    assertThat(report.writes()).isGreaterThan(200);
  }
}
