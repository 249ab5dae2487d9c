package io.freshet.server.warm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadWatchTest {
  private final LoadWatch load = new LoadWatch();

  @Test
  void fullShardThatGrowsSlowlyIsNoLoad() {
    load.sawNothing();
    for (int look = 0; look < 20; look++) {
      load.saw(7_000_000 + 1000 * look);
      assertThat(load.callsForPractice(/* nodeIsIdle= */ true)).isFalse();
    }
  }

  @Test
  void busyNodePractisesOnlyWhileALongLoadLastsAndAnIdleOneAfterAnyLoad() {
    load.saw(0);
    for (int look = 1; look < 8; look++) {
      load.saw(100_000L * look);
      assertThat(load.callsForPractice(/* nodeIsIdle= */ false)).isEqualTo(look >= 5);
      assertThat(load.callsForPractice(/* nodeIsIdle= */ true)).isTrue();
    }

    load.saw(700_000);
    assertThat(load.callsForPractice(/* nodeIsIdle= */ false)).isFalse();
    assertThat(load.callsForPractice(/* nodeIsIdle= */ true)).isTrue();
  }
}
