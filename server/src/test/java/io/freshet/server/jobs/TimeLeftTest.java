package io.freshet.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeLeftTest {
  private long seconds;
  private final TimeLeft timeLeft = new TimeLeft(() -> seconds * 1_000_000_000);

  @Test
  void countsNeitherTheWaitBeforeTheWorkNorWhatAnEarlierRunDid() {
    assertThat(at(0, 0)).isNull();
    assertThat(at(50, 0)).isNull();
    assertThat(at(60, 0.5)).isEqualTo(10);
    assertThat(at(70, 0.2)).as("begun again").isNull();
    assertThat(at(80, 0.3)).isEqualTo(70);
    assertThat(at(90, 1)).isNull();
  }

  @Test
  void followsThePaceOfTheLastMinutes() {
    at(0, 0.1);
    at(130, 0.5);
    assertThat(at(260, 0.6)).isEqualTo(520);
    assertThat(at(390, 0.6)).as("standing still").isNull();
  }

  private Long at(long time, double share) {
    seconds = time;
    return timeLeft.seconds("work", share);
  }
}
