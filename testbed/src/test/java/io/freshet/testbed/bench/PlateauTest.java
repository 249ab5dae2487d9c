package io.freshet.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class PlateauTest {
  private static Plateau warmUp(IntToLongFunction rate, IntPredicate leavesBacklog) {
    AtomicInteger slice = new AtomicInteger();
    return Plateau.reach(
        _ -> rate.applyAsLong(slice.incrementAndGet()), () -> leavesBacklog.test(slice.get()));
  }

  @Test
  void aShelfIsNoPlateauWhileTheCompilerIsBehind() {
    Plateau plateau = warmUp(slice -> slice <= 12 ? 2900 : 4200, slice -> slice <= 12);
    assertThat(plateau.reached()).isTrue();
    assertThat(plateau.rates()).endsWith(4200L, 4200L, 4200L, 4200L, 4200L).hasSize(17);
  }

  @Test
  void aSlowClimbIsFollowedToItsTop() {
    assertThat(warmUp(slice -> 1000 + 10L * Math.min(slice, 25), _ -> false).rates())
        .endsWith(1250L);
  }

  @Test
  void aSystemThatNeverSettlesIsNamed() {
    assertThat(warmUp(slice -> 100L * slice, _ -> false).reached()).isFalse();
    assertThat(warmUp(_ -> 0, _ -> false).reached()).isFalse();
  }
}
