package io.freshet.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The clock by which a node's knowledge grows old. It is the monotonic clock plus every leap
 * forward of the wall clock, since only the wall clock counts the time for which a machine was
 * suspended. So an age may be too high, but is too low only if both clocks have missed that time.
 * A wrong wall clock adds nothing to the age of what is learnt after its leap. Any thread may call.
 */
public final class AgeClock {
  /** Smaller leaps count once they add up to this. */
  private static final long LEAST_LEAP_NANOS = MILLISECONDS.toNanos(100);

  private static final int MOST_LEAPS = 256;

  /**
   * @param lead how far the wall clock is ahead of the monotonic one
   * @param leapt the sum of all leaps forward
   */
  private record Offsets(long lead, long leapt) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;

  /** The sum after each of the last leaps, by the monotonic moment at which it was noticed. */
  private final NavigableMap<Long, Long> leaptBy = new TreeMap<>();

  private volatile Offsets offsets;

  public AgeClock(Loop loop) {
    this(loop::nanoTime, loop::wallMillis);
  }

  AgeClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    long before = monotonicNanos.getAsLong();
    offsets = new Offsets(MILLISECONDS.toNanos(wallMillis.getAsLong()) - before, 0);
  }

  /** Comparable only with other readings of this instance. */
  public long nanoTime() {
    return monotonicNanos.getAsLong() + leaptNanos();
  }

  /** What this clock showed, or less, at an earlier reading of {@link Loop#nanoTime}. */
  public synchronized long at(long loopNanos) {
    noteLeap();
    Map.Entry<Long, Long> last = leaptBy.lowerEntry(loopNanos);
    return last == null ? loopNanos : LongMath.saturatedAdd(loopNanos, last.getValue());
  }

  /** How far this clock is ahead of {@link Loop#nanoTime}. */
  public long leaptNanos() {
    Offsets known = offsets;
    long moved = wallNanos() - monotonicNanos.getAsLong() - known.lead;
    return Math.abs(moved) < LEAST_LEAP_NANOS ? known.leapt : noteLeap().leapt;
  }

  private synchronized Offsets noteLeap() {
    // A thread that is held up between two readings must not take that for a leap.
    long before = monotonicNanos.getAsLong();
    long wall = wallNanos();
    long after = monotonicNanos.getAsLong();
    long leap = wall - after - offsets.lead;
    if (leap >= LEAST_LEAP_NANOS) {
      offsets = new Offsets(wall - after, offsets.leapt + leap);
      leaptBy.put(after, offsets.leapt);
      if (leaptBy.size() > MOST_LEAPS) {
        leaptBy.pollFirstEntry();
      }
    } else if (wall - before - offsets.lead <= -LEAST_LEAP_NANOS) {
      offsets = new Offsets(wall - before, offsets.leapt);
    }
    return offsets;
  }

  private long wallNanos() {
    return MILLISECONDS.toNanos(wallMillis.getAsLong());
  }
}
