package io.freshet.staging.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long USUAL_WINDOW = 49_152;

  private final Pacer pacer = new Pacer(0);
  private long nowNanos;
  private long head;

  /** Takes rows until the window is full, and returns how many. */
  private long fillWindow() {
    long before = head;
    for (long rows; (rows = pacer.bulkRoom()) > 0; ) {
      head += rows;
      pacer.took(head, rows, nowNanos);
    }
    return head - before;
  }

  /** Returns the last window. */
  private long load(Duration time, Duration lag) {
    long window = 0;
    for (long end = nowNanos + time.toNanos(); nowNanos < end; ) {
      window = fillWindow();
      nowNanos += lag.toNanos();
      pacer.released(head, /* wanted= */ true, nowNanos);
    }
    return window;
  }

  private long loadQuickly(int seconds) {
    return load(Duration.ofSeconds(seconds), Duration.ofMillis(50));
  }

  @Test
  void windowDoublesOnlyAfterALongTimeWithoutLiveWrites() {
    assertThat(loadQuickly(19)).isEqualTo(USUAL_WINDOW);
    assertThat(loadQuickly(3)).isEqualTo(2 * USUAL_WINDOW);
  }

  @Test
  void largerWindowShrinksWhenTheCutIsLate() {
    loadQuickly(30);
    assertThat(load(Duration.ofMinutes(1), Duration.ofSeconds(3))).isLessThan(1000);
  }

  @Test
  void fullLargerWindowHoldsNoLiveWriteBackAndEndsWithTheFirst() {
    loadQuickly(30);
    long backlog = fillWindow();
    long lagNanos = Duration.ofSeconds(1).toNanos();
    assertThat(Pacer.admitsLive(backlog, lagNanos)).isFalse();
    assertThat(Pacer.admitsLive(backlog - pacer.extraBulkRows(), lagNanos)).isTrue();

    pacer.tookLive(nowNanos);
    pacer.released(head, /* wanted= */ true, nowNanos + Duration.ofMillis(50).toNanos());
    assertThat(pacer.extraBulkRows()).isZero();
    assertThat(fillWindow()).isEqualTo(USUAL_WINDOW);
  }

  @Test
  void jobBesideLiveWritesDoesNotInheritTheWindowOfALoad() {
    loadQuickly(30);
    pacer.tookLive(nowNanos);
    assertThat(fillWindow()).isLessThan(1000);
  }
}
