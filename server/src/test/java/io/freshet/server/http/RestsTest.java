package io.freshet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class RestsTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;

  private final Rests rests = new Rests(0);
  private long now;

  private long turnAfterASecondOf(int searches, IntToLongFunction nanosOfEach) {
    for (int search = 0; search < searches; search++) {
      now += SECOND / searches;
      rests.answered(now - nanosOfEach.applyAsLong(search), now);
    }
    return rests.turnNanos(now);
  }

  @Test
  void aTurnIsAnEighthOfASearchsTimeUpToALimit() {
    assertThat(turnAfterASecondOf(2000, _ -> 16 * MILLI)).isBetween(2 * MILLI - 10, 2 * MILLI);
    assertThat(turnAfterASecondOf(2000, _ -> 500 * MILLI)).isEqualTo(3 * MILLI);
  }

  @Test
  void fewSearchesOrFewClientsGetNoRests() {
    assertThat(turnAfterASecondOf(300, _ -> 50 * MILLI)).isZero();
    assertThat(turnAfterASecondOf(7000, _ -> 3 * MILLI)).isZero();
  }

  @Test
  void slowSearchesDoNotDelayQuickOnes() {
    assertThat(turnAfterASecondOf(2000, search -> search % 10 == 0 ? SECOND : MILLI)).isZero();
  }

  @Test
  void restsEndWithTheCrowd() {
    assertThat(turnAfterASecondOf(2000, _ -> 20 * MILLI)).isPositive();
    assertThat(rests.turnNanos(now + SECOND)).isZero();
  }
}
