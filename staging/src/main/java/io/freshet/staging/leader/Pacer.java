package io.freshet.staging.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides, from a shard's backlog (head minus cut), how much more it may take.
 *
 * <p>A bulk row costs the index anything from a microsecond to a hundred, so no fixed window suits
 * every job. The window grows while rows add little to the time from the log's door to the cut, and
 * shrinks when they add more. Live writes are held back only at a far larger backlog.
 */
final class Pacer {
  private static final int MIN_BULK_WINDOW = 384;
  private static final int MAX_BULK_WINDOW = 49_152;

  /** With less, the log and the index of a first load often wait for each other. */
  private static final int MAX_BULK_WINDOW_LONG_ALONE = 2 * MAX_BULK_WINDOW;

  /** A request in each tick. A job keeps this much unless changes are {@link #LATE}. */
  private static final int MODEST_BULK_WINDOW = 768;

  /**
   * In parts, the window keeps every stage busy at once, and a live write waits behind only one
   * part.
   */
  private static final int ENTRIES_PER_WINDOW = Integer.getInteger("parts", 3);

  /** The quiet delay is taken to be twice the shortest. Bulk rows may add this to it. */
  private static final Duration ADDED_BESIDE_LIVE = Duration.ofMillis(Long.getLong("added", 50));

  // These are on top of the shortest delay ever seen.
  private static final Duration LATE = Duration.ofMillis(150);
  private static final Duration TARGET_ALONE = Duration.ofMillis(400);

  /** A first load waits for its slowest shard. A deep queue carries that one over its pauses. */
  private static final Duration TARGET_LONG_ALONE = Duration.ofMillis(1200);

  private static final Duration LIVE_MEMORY = Duration.ofSeconds(5);
  private static final Duration LONG_ALONE = Duration.ofSeconds(20);

  private static final long LIVE_WINDOW = 60_000;

  /** Below this backlog a late cut is a fault and not overload, so throttling would not help. */
  private static final long SMALL_BACKLOG = 10_000;

  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  /** An assembler that has stopped no longer says that its straggler has caught up. */
  private static final Duration STRAGGLER_MEMORY = Duration.ofSeconds(1);

  private record Admitted(long sequence, long rows, long atNanos) {}

  private final Deque<Admitted> unreleased = new ArrayDeque<>();
  private long unreleasedBulkRows;
  private double bulkWindow = MIN_BULK_WINDOW;
  private long lastLiveNanos;
  private long stragglerUntilNanos;
  private long shortestNanos = MAX_LAG.toNanos();

  Pacer(long nowNanos) {
    this.lastLiveNanos = nowNanos;
    this.stragglerUntilNanos = nowNanos;
  }

  /**
   * @param lagNanos the age of the oldest change that is not in the cut
   */
  static boolean admitsLive(long backlog, long lagNanos) {
    return backlog < LIVE_WINDOW && (backlog < SMALL_BACKLOG || lagNanos < MAX_LAG.toNanos());
  }

  /** The bulk rows that were taken only because no live write had come. They hold none back. */
  long extraBulkRows() {
    return Math.clamp(
        unreleasedBulkRows - MAX_BULK_WINDOW, 0, MAX_BULK_WINDOW_LONG_ALONE - MAX_BULK_WINDOW);
  }

  /** How many paced rows the next entry may take. */
  long bulkRoom() {
    return (long)
        Math.min(bulkWindow - (double) unreleasedBulkRows, bulkWindow / ENTRIES_PER_WINDOW);
  }

  /** The same for a fan-out, which need not wait for a window that bulk rows have filled. */
  long fanOutRoom() {
    boolean fits = (double) unreleasedBulkRows < bulkWindow + MODEST_BULK_WINDOW;
    return Math.max(bulkRoom(), fits ? 1 : 0);
  }

  /** Says whether that ends a wait. */
  boolean noteStraggler(boolean hasOne, long nowNanos) {
    boolean waited = awaitsStraggler(nowNanos);
    stragglerUntilNanos = nowNanos + (hasOne ? STRAGGLER_MEMORY.toNanos() : 0);
    return waited && !hasOne;
  }

  /** Whether bulk rows wait for a search replica that has just fallen behind. */
  boolean awaitsStraggler(long nowNanos) {
    return stragglerUntilNanos - nowNanos > 0;
  }

  boolean isBesideLive(long nowNanos) {
    return nowNanos - lastLiveNanos < LIVE_MEMORY.toNanos();
  }

  void tookLive(long nowNanos) {
    if (!isBesideLive(nowNanos)) {
      // What a load earned alone must not go to the next job, which starts beside live writes.
      bulkWindow =
          Math.min(bulkWindow, unreleasedBulkRows == 0 ? MODEST_BULK_WINDOW : MAX_BULK_WINDOW);
    }
    lastLiveNanos = nowNanos;
  }

  /** An entry with so many bulk rows has changed the shard, up to this sequence. */
  void took(long sequence, long rows, long admittedAtNanos) {
    if (rows > 0 || unreleased.isEmpty()) {
      unreleasedBulkRows += rows;
      unreleased.add(new Admitted(sequence, rows, admittedAtNanos));
    }
  }

  /**
   * The cut has moved.
   *
   * @param wanted whether more bulk rows wait for the window
   */
  void released(long cut, boolean wanted, long nowNanos) {
    Admitted oldest = unreleased.peek();
    if (oldest == null || oldest.sequence() > cut) {
      return;
    }
    long rows = 0;
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      rows += unreleased.remove().rows();
    }
    long lagNanos = Math.max(1, nowNanos - oldest.atNanos());
    shortestNanos = Math.min(shortestNanos, lagNanos);
    unreleasedBulkRows -= rows;
    if (rows > 0) {
      resize(lagNanos, wanted, nowNanos - lastLiveNanos);
    }
  }

  private void resize(long lagNanos, boolean wanted, long sinceLiveNanos) {
    Duration alone = sinceLiveNanos < LONG_ALONE.toNanos() ? TARGET_ALONE : TARGET_LONG_ALONE;
    long target =
        sinceLiveNanos < LIVE_MEMORY.toNanos()
            ? Math.min(2 * shortestNanos + ADDED_BESIDE_LIVE.toNanos(), lateNanos())
            : shortestNanos + alone.toNanos();
    double headroom = (double) target / (double) lagNanos;
    double factor = Math.clamp(Math.sqrt(headroom), 0.6, wanted ? 1.15 : 1);
    int least = lagNanos > lateNanos() ? MIN_BULK_WINDOW : MODEST_BULK_WINDOW;
    int most = sinceLiveNanos < LONG_ALONE.toNanos() ? MAX_BULK_WINDOW : MAX_BULK_WINDOW_LONG_ALONE;
    bulkWindow = Math.clamp(bulkWindow * factor, least, most);
  }

  private long lateNanos() {
    return shortestNanos + LATE.toNanos();
  }
}
