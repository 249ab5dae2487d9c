package io.freshet.server.warm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FirstLoadTest {
  private int periods;

  @Test
  void lastsFromTheLeastSizeUntilTheItemsHardlyGrow() throws InterruptedException {
    List<Long> items = List.of(0L, 0L, 40_000L, 150_000L, 300_000L, 400_000L, 400_100L);
    FirstLoad load = new FirstLoad(() -> Optional.of(items.get(periods)), () -> periods++);
    load.awaitItems(100_000);
    assertThat(periods).isEqualTo(3);
    load.awaitEnd();
    assertThat(periods).isEqualTo(6);
  }

  @Test
  void anEndlessLoadIsGivenUpAfterAQuarterOfAnHour() throws InterruptedException {
    FirstLoad load = new FirstLoad(() -> Optional.of(100_000L * (1 + periods)), () -> periods++);
    load.awaitItems(100_000);
    load.awaitEnd();
    assertThat(FirstLoad.PERIOD.multipliedBy(periods)).hasMinutes(15);
  }
}
