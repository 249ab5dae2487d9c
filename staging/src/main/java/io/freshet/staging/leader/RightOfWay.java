package io.freshet.staging.leader;

import java.time.Duration;

/**
 * Says when ordinary live writes give way to a large ban. A ban moves on only as the cut does, so
 * on a shard that is overloaded it would crawl behind the flood that keeps refilling the backlog.
 */
final class RightOfWay {
  /** Once the flood is held back the cut is prompt again, but only for as long as it is. */
  private static final Duration REMEMBERED = Duration.ofSeconds(5);

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(300);

  private long lateUntilNanos;
  private long banningUntilNanos;

  RightOfWay(long nowNanos) {
    lateUntilNanos = nowNanos;
    banningUntilNanos = nowNanos;
  }

  /** An ordinary write was throttled. Unless a ban caused that, the shard is overloaded. */
  void refused(long nowNanos) {
    if (nowNanos - banningUntilNanos >= 0) {
      lateUntilNanos = nowNanos + REMEMBERED.toNanos();
    }
  }

  /**
   * @param banWaits for the log, or for the cut
   */
  void note(boolean banWaits, boolean isLate, long nowNanos) {
    if (isLate) {
      lateUntilNanos = nowNanos + REMEMBERED.toNanos();
    }
    if (banWaits) {
      banningUntilNanos = nowNanos + BETWEEN_ROUNDS.toNanos();
    }
  }

  boolean belongsToBan(long nowNanos) {
    return nowNanos - lateUntilNanos < 0 && nowNanos - banningUntilNanos < 0;
  }
}
