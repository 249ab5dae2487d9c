package io.freshet.staging.leader;

import java.time.Duration;

/**
 * Keeps a shard's backlog to what its index has shown that it can serve soon. A change costs
 * anything from microseconds to milliseconds, so no fixed backlog does that.
 *
 * <p>Past the window, live writes are only slowed, since the index may just not have been tried, or
 * be changing hands. They are held back once it has been late with many waiting.
 */
final class LiveWindow {
  /** The window is what the index serves in this time. */
  private static final Duration SPAN = Duration.ofMillis(1500);

  private static final long LEAST = 1000;
  private static final Duration LATE = Duration.ofSeconds(2);
  private static final Duration PROMPT = Duration.ofSeconds(1);

  /** A small release that is prompt shows little, so it leaves this share of the window. */
  private static final double KEPT = 0.8;

  /** Well within the time after which a waiting write is throttled. */
  private static final Duration BETWEEN_SLOWED_ENTRIES = Duration.ofMillis(200);

  /** 0 until the first release. */
  private double window;

  private boolean overloaded;
  private long releasedAtNanos;
  private long tookAtNanos;

  LiveWindow(long nowNanos) {
    releasedAtNanos = nowNanos;
    tookAtNanos = nowNanos;
  }

  /**
   * The cut has moved by so many changes of a backlog.
   *
   * @param lagNanos the age of the oldest of them
   */
  void released(long changes, long backlog, long lagNanos, long nowNanos) {
    long workNanos = Math.max(1, Math.min(lagNanos, nowNanos - releasedAtNanos));
    releasedAtNanos = nowNanos;
    boolean prompt = lagNanos < PROMPT.toNanos();
    overloaded = !prompt && (overloaded || (lagNanos >= LATE.toNanos() && backlog >= LEAST));
    // Releases that arrive together say nothing of the time that each took.
    double shown =
        (double) changes * (double) SPAN.toNanos() / (double) Math.max(workNanos, lagNanos / 2);
    window = Math.max(LEAST, prompt ? Math.max(shown, KEPT * window) : shown);
  }

  void tookLive(long nowNanos) {
    tookAtNanos = nowNanos;
  }

  boolean isShut(long backlog) {
    return overloaded && isFull(backlog);
  }

  /** Whether ordinary live writes should wait for a later entry. */
  boolean slows(long backlog, long nowNanos) {
    return isFull(backlog) && nowNanos - tookAtNanos < BETWEEN_SLOWED_ENTRIES.toNanos();
  }

  private boolean isFull(long backlog) {
    return window > 0 && (double) backlog >= window;
  }
}
