package io.freshet.staging.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides, from a shard's backlog (head minus cut), how much more it may take.
 *
 * <p>A bulk row costs the index anything from a microsecond to a hundred, so no fixed window suits
 * every job. The window grows while rows get from the log's door to the cut within a target time,
 * and shrinks when they do not. Live writes are held back only at a far larger backlog.
 */
final class Pacer {
  private static final int MIN_BULK_WINDOW = 384;
  private static final int MAX_BULK_WINDOW = 32_768;

  /**
   * In parts, the window keeps every stage busy at once, and a live write waits behind only one
   * part.
   */
  private static final int ENTRIES_PER_WINDOW = 3;

  private static final Duration TARGET_BESIDE_LIVE = Duration.ofMillis(38);
  private static final Duration TARGET_ALONE = Duration.ofMillis(400);
  private static final Duration LIVE_MEMORY = Duration.ofSeconds(5);

  private static final long LIVE_WINDOW = 60_000;

  /** Below this backlog a late cut is a fault and not overload, so throttling would not help. */
  private static final long SMALL_BACKLOG = 10_000;

  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  private record Admitted(long sequence, long rows, long atNanos) {}

  private final Deque<Admitted> unreleasedBulk = new ArrayDeque<>();
  private long unreleasedBulkRows;
  private double bulkWindow = MIN_BULK_WINDOW;
  private long lastLiveNanos;

  Pacer(long nowNanos) {
    this.lastLiveNanos = nowNanos;
  }

  /**
   * @param lagNanos the age of the oldest change that is not in the cut
   */
  static boolean admitsLive(long backlog, long lagNanos) {
    return backlog < LIVE_WINDOW && (backlog < SMALL_BACKLOG || lagNanos < MAX_LAG.toNanos());
  }

  /** How many paced rows the next entry may take. */
  long bulkRoom() {
    return (long)
        Math.min(bulkWindow - (double) unreleasedBulkRows, bulkWindow / ENTRIES_PER_WINDOW);
  }

  void tookLive(long nowNanos) {
    lastLiveNanos = nowNanos;
  }

  /** Bulk rows that entered the log at a time have changed the shard, up to this sequence. */
  void tookBulk(long sequence, long rows, long admittedAtNanos) {
    if (rows > 0) {
      unreleasedBulk.add(new Admitted(sequence, rows, admittedAtNanos));
      unreleasedBulkRows += rows;
    }
  }

  /**
   * The cut has moved.
   *
   * @param wanted whether more bulk rows are waiting
   */
  void released(long cut, boolean wanted, long nowNanos) {
    long lagNanos = unreleasedBulk.isEmpty() ? 0 : nowNanos - unreleasedBulk.element().atNanos();
    long rows = 0;
    while (!unreleasedBulk.isEmpty() && unreleasedBulk.element().sequence() <= cut) {
      rows += unreleasedBulk.remove().rows();
    }
    unreleasedBulkRows -= rows;
    if (rows == 0) {
      return;
    }
    Duration target =
        nowNanos - lastLiveNanos < LIVE_MEMORY.toNanos() ? TARGET_BESIDE_LIVE : TARGET_ALONE;
    double headroom = (double) target.toNanos() / Math.max(1, lagNanos);
    double factor = Math.clamp(Math.sqrt(headroom), 0.6, wanted ? 1.15 : 1);
    bulkWindow = Math.clamp(bulkWindow * factor, MIN_BULK_WINDOW, MAX_BULK_WINDOW);
  }
}
