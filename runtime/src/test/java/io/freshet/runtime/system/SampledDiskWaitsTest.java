package io.freshet.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SampledDiskWaitsTest {
  private final SampledDiskWaits waits = new SampledDiskWaits();

  private int after(int samples, long waitedMicros) {
    for (int i = 0; i < samples; i++) {
      waits.add(500_000, 1000 * waitedMicros);
    }
    return waits.queriesACore();
  }

  @Test
  void waitsForACoreStretchQueriesUpToALimit() {
    waits.addStretch(3_000_000, 1_000_000);
    assertThat(waits.stretch()).isBetween(2.9, 3.1);

    waits.addStretch(900_000_000, 1_000_000);
    assertThat(waits.stretch()).isEqualTo(4);

    for (int i = 0; i < 300; i++) {
      waits.addStretch(1_000_000, 1_000_000);
    }
    assertThat(waits.stretch()).isLessThan(1.1);
  }

  @Test
  void queriesOverlapOnlyWhileTheyWait() {
    assertThat(after(100, 20)).isOne();
    assertThat(after(1, 1_000_000)).as("one pause").isLessThanOrEqualTo(2);
    assertThat(after(100, 500)).isEqualTo(2);
    assertThat(after(100, 50_000)).isEqualTo(SampledDiskWaits.MOST_QUERIES_A_CORE);
    assertThat(after(150, 20)).isOne();
  }
}
