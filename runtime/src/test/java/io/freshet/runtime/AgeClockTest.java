package io.freshet.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AgeClockTest {
  private static final long MILLI = 1_000_000;

  private long monotonicMillis = -5000;
  private long leadMillis = 1_800_000_000_000L;
  private long stallMillis;
  private final AgeClock clock =
      new AgeClock(() -> stalled() * MILLI, () -> stalled() + leadMillis);

  private long stalled() {
    monotonicMillis += stallMillis;
    return monotonicMillis;
  }

  private long ageOf(long moment) {
    return (clock.nanoTime() - clock.at(moment * MILLI)) / MILLI;
  }

  @Test
  void eachLeapAgesOnlyWhatCameBeforeIt() {
    long first = monotonicMillis;
    leadMillis += 16_000;
    assertThat(ageOf(first)).isEqualTo(16_000);
    long second = ++monotonicMillis;
    assertThat(ageOf(second)).isZero();

    leadMillis += 300;
    assertThat(ageOf(first)).isEqualTo(16_301);
    assertThat(ageOf(second)).isEqualTo(300);
  }

  @Test
  void clockThatWasSetBackMakesNothingYoungerAndHidesNoLaterLeap() {
    long moment = monotonicMillis;
    monotonicMillis += 700;
    leadMillis -= 3_600_000;
    assertThat(ageOf(moment)).isEqualTo(700);
    leadMillis += 16_000;
    assertThat(ageOf(moment)).isEqualTo(16_700);
  }

  @Test
  void smallLeapsAddUpAlsoPastThoseThatAreRemembered() {
    long moment = monotonicMillis;
    for (int leap = 1; leap <= 1000; leap++) {
      monotonicMillis++;
      leadMillis += 50;
      assertThat(ageOf(moment)).isBetween(51L * leap - 50, 51L * leap);
    }
  }

  @Test
  void threadThatIsHeldUpBetweenReadingsSeesNoLeap() {
    stallMillis = 900;
    for (int reading = 0; reading < 10; reading++) {
      assertThat(clock.leaptNanos()).isZero();
    }
    stallMillis = 0;
    assertThat(clock.leaptNanos()).isZero();
  }
}
