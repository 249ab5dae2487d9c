package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterMissesTest {
  private final FilterMisses misses = new FilterMisses();

  @Test
  void anOddMissAmongManyHitsHurriesNothing() {
    IntStream.range(0, 100).forEach(i -> misses.note(i < 5));
    assertThat(misses.wereMany()).isFalse();
    IntStream.range(0, 100).forEach(i -> misses.note(i < 30));
    assertThat(misses.wereMany()).isTrue();
    assertThat(misses.wereMany()).isFalse();
  }

  @Test
  void filtersThatNeverStopChangingSeldomHoldTheWriterUp() {
    long start = -Duration.ofDays(1).toNanos();
    assertThat(
            IntStream.range(0, 630)
                .filter(at -> misses.takeTurnToHurry(start + Duration.ofSeconds(at).toNanos())))
        .containsExactly(0, 1, 2, 3, 120, 240, 360, 480, 600);
  }
}
