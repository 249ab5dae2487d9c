package io.freshet.server.warm;

import static io.freshet.model.config.Restoring.BUILDING_ONCE;
import static io.freshet.model.config.Restoring.CATCHING_UP;
import static io.freshet.model.config.Restoring.NO;
import static io.freshet.model.config.Restoring.SHIPPING;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Restoring;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PracticeTimesTest {
  private static final long MILLION = 1_000_000;

  private final PracticeTimes times = new PracticeTimes();

  @Test
  void aLargeClusterPractisesOnceAfterItsStartThoughItTakesLiveChanges() {
    assertThat(looks(NO, 1000 * MILLION, 1000 * MILLION + 100_000, 1000 * MILLION + 200_000))
        .containsExactly(false, true, false);
  }

  @Test
  void aSmallOneNeverDoes() {
    assertThat(looks(NO, 500_000, 500_000, 500_000)).containsOnly(false);
    assertThat(looks(SHIPPING, 500_000)).containsOnly(false);
  }

  @Test
  void itWaitsForTheEndOfEachLoad() {
    assertThat(looks(NO, 10 * MILLION, 11 * MILLION, 12 * MILLION, 12 * MILLION, 12 * MILLION))
        .containsExactly(false, false, false, true, false);
    assertThat(looks(NO, 15 * MILLION, 20 * MILLION, 20 * MILLION))
        .containsExactly(false, false, true);
  }

  @Test
  void aClosedLoadPractisesOnceAsItsFilesAreShippedAndNotInItsPauses() {
    assertThat(looks(BUILDING_ONCE, 10 * MILLION, 10 * MILLION)).containsOnly(false);
    assertThat(looks(SHIPPING, 11 * MILLION, 11 * MILLION)).containsExactly(true, false);
    assertThat(looks(NO, 11 * MILLION)).containsOnly(false);
  }

  @Test
  void aRestoreIsLeftAloneUntilItOpens() {
    assertThat(looks(CATCHING_UP, 10 * MILLION, 10 * MILLION)).containsOnly(false);
    assertThat(looks(NO, 10 * MILLION)).containsExactly(true);
  }

  private List<Boolean> looks(Restoring step, long... changes) {
    return LongStream.of(changes)
        .mapToObj(count -> times.isDue(count, Duration.ofSeconds(2), step))
        .toList();
  }
}
