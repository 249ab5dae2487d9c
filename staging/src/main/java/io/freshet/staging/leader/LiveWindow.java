package io.freshet.staging.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps a shard's backlog to what its index has shown that it can serve soon. A change costs
 * anything from microseconds to milliseconds, so no fixed backlog does that. A long change counts
 * as several, so that cheap ones do not widen the window for a flood of texts.
 *
 * <p>The window starts small. Past it, live writes are at first only slowed, since the index may
 * just not have been tried, or be changing hands. They are held back once the backlog is late.
 */
final class LiveWindow {
  /** The window is what the index serves in this time. */
  private static final Duration SPAN = Duration.ofMillis(1500);

  private static final long LEAST = 1000;
  private static final Duration PROMPT = Duration.ofSeconds(1);

  /** A cut that stands still may be a fault, which holding writes back would not cure. */
  private static final long TAKEN_IN_AN_OUTAGE = 10_000;

  /** A small release that is prompt shows little, so it leaves this share of the window. */
  private static final double KEPT = 0.8;

  /** Well within the time after which a waiting write is throttled. */
  private static final Duration BETWEEN_SLOWED_ENTRIES = Duration.ofMillis(200);

  /** Text of this size costs the index about what a change without any does. */
  private static final int BYTES_PER_CHANGE = 256;

  private record Surplus(long sequence, long changes) {}

  private final Deque<Surplus> unreleased = new ArrayDeque<>();

  /** How many more changes the backlog counts as, for its long ones. */
  private long surplus;

  private double window = LEAST;

  private boolean overloaded;
  private long releasedAtNanos;
  private long tookAtNanos;

  LiveWindow(long nowNanos) {
    releasedAtNanos = nowNanos;
    tookAtNanos = nowNanos;
  }

  /**
   * The cut has moved from one sequence to another.
   *
   * @param lagNanos the age of the oldest change between them
   */
  void released(long from, long cut, long head, long lagNanos, long nowNanos) {
    long backlog = head - from + surplus;
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      surplus -= unreleased.remove().changes();
    }
    long changes = backlog - (head - cut + surplus);
    long workNanos = Math.max(1, Math.min(lagNanos, nowNanos - releasedAtNanos));
    releasedAtNanos = nowNanos;
    boolean prompt = lagNanos < PROMPT.toNanos();
    overloaded = !prompt && (overloaded || backlog >= LEAST);
    // Releases that arrive together say nothing of the time that each took.
    double shown =
        (double) changes * (double) SPAN.toNanos() / (double) Math.max(workNanos, lagNanos / 2);
    window = Math.max(LEAST, prompt ? Math.max(shown, KEPT * window) : shown);
  }

  /** An entry of so many changes and bytes has moved the head to this sequence. */
  void applied(long head, long changes, long bytes) {
    long more = bytes / BYTES_PER_CHANGE - changes;
    if (more > 0) {
      unreleased.add(new Surplus(head, more));
      surplus += more;
    }
  }

  void tookLive(long nowNanos) {
    tookAtNanos = nowNanos;
  }

  /**
   * @param lagNanos the age of the oldest change that is not in the cut
   */
  boolean isShut(long backlog, long lagNanos) {
    boolean stalled = lagNanos >= PROMPT.toNanos() && backlog + surplus >= TAKEN_IN_AN_OUTAGE;
    return isFull(backlog) && (overloaded || stalled);
  }

  /** Whether ordinary live writes should wait for a later entry. */
  boolean slows(long backlog, long nowNanos) {
    return isFull(backlog) && nowNanos - tookAtNanos < BETWEEN_SLOWED_ENTRIES.toNanos();
  }

  private boolean isFull(long backlog) {
    return (double) (backlog + surplus) >= window;
  }
}
