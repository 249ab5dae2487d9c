package io.freshet.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StolenTimeTest {
  private final StolenTime stolen = new StolenTime();
  private long user;
  private long idle;
  private long steal;

  @Test
  void onlyRepeatedTheftUnderLoadCountsAndItIsNotSoonForgotten() {
    period(0, 0, 0);
    period(2, 90, 8);
    period(2, 90, 8);
    period(40, 0, 60);
    assertThat(stolen.shareGiven()).isEqualTo(1);

    period(25, 50, 25);
    for (int good = 0; good < 20; good++) {
      period(50, 50, 0);
    }
    assertThat(stolen.shareGiven()).isEqualTo(0.5);

    for (int good = 0; good < 10; good++) {
      period(50, 50, 0);
    }
    assertThat(stolen.shareGiven()).isEqualTo(1);
  }

  private void period(long worked, long idled, long lost) {
    user += worked;
    idle += idled;
    steal += lost;
    stolen.sample("cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(user, idle, steal));
  }
}
