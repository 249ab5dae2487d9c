package io.freshet.search.query.route;

import io.freshet.runtime.Loop;
import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.HubTimes;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When this hub's batches set off. The hubs take turns, and a gateway hands each search to the one
 * whose turn is next. So a search waits for only a short slot, while each hub has a whole period
 * for a batch, and the number of batches does not grow with the number of hubs.
 *
 * <p>The time of day only spaces the turns evenly. Each reply tells its gateway this hub's own
 * times, so clocks that disagree cost some waiting and nothing else. On the loop only.
 */
public final class Timetable {
  /** A search that would wait longer has missed its batch. */
  public static final Duration LONGEST_WAIT = Duration.ofMillis(25);

  /** Halving it saves a search 1 ms of waiting, and doubles the packets of the whole cluster. */
  static final long SLOT_NANOS = Duration.ofMillis(4).toNanos();

  /** The time of day is read in milliseconds, so a smaller difference is no change of it. */
  private static final long CLOCK_NOISE_NANOS = Duration.ofMillis(2).toNanos();

  /** Of all 32-bit numbers. Its multiples spread over them most evenly. */
  private static final int GOLDEN_SECTION = 0x9E3779B9;

  private static final Duration MEMORY = Duration.ofSeconds(5);

  /** One costly search says nothing of the hub. */
  private static final long LONGEST_COUNTED_RUN_NANOS = Duration.ofMillis(200).toNanos();

  /** A hub that has had fewer searches a second reports no time, and so is tried again. */
  private static final double LEAST_RATE_TO_JUDGE = 20;

  private final Loop loop;
  private final Lateness lateness;
  private final RecentRate runs = new RecentRate(MEMORY);
  private final RecentRate runNanos = new RecentRate(MEMORY);
  private int seat = -1;
  private int hubs;
  private long dayAheadNanos;
  private long lastPeriodNanos = SLOT_NANOS;

  Timetable(Loop loop) {
    this.loop = loop;
    this.lateness = new Lateness(loop);
  }

  /**
   * @param place among so many hubs, or -1 if this node is none
   */
  void takeSeat(int place, int among) {
    seat = place;
    hubs = among;
  }

  public boolean hasSeat() {
    return seat >= 0;
  }

  /**
   * The time until this hub's next turn. It must have a seat.
   *
   * @param leastPeriodNanos what the hub needs between two batches
   */
  public long nanosUntilTurn(long leastPeriodNanos) {
    long period = periodNanos(leastPeriodNanos);
    lastPeriodNanos = period;
    return Math.floorMod(seat * period / hubs - timeOfDayNanos(), period);
  }

  /**
   * For the batch of this hub's last turn. The lots of turns that follow each other lie far apart,
   * so those batches go to different replicas, and do not wait for each other.
   */
  public int lotOfTurn() {
    long periods = Math.floorDiv(timeOfDayNanos() - seat * lastPeriodNanos / hubs, lastPeriodNanos);
    return (int) (periods * hubs + seat) * GOLDEN_SECTION;
  }

  /** A search has been answered so long after its batch set off. */
  public void ran(long nanos) {
    runs.add(1, loop.nanoTime());
    runNanos.add((double) Math.min(nanos, LONGEST_COUNTED_RUN_NANOS), loop.nanoTime());
  }

  /** For the reply to a search that arrives now. */
  public HubTimes times(long leastPeriodNanos) {
    long now = loop.nanoTime();
    double rate = runs.perSecond(now);
    return HubTimes.newBuilder()
        .setArrivedNanos(now)
        .setLatenessMicros(lateness.micros())
        .setDepartureNanos(now + nanosUntilTurn(leastPeriodNanos))
        .setPeriodNanos(periodNanos(leastPeriodNanos))
        .setRunNanos(rate < LEAST_RATE_TO_JUDGE ? 0 : (long) (runNanos.perSecond(now) / rate))
        .build();
  }

  private long periodNanos(long leastNanos) {
    return Math.max(leastNanos, hubs * SLOT_NANOS);
  }

  private long timeOfDayNanos() {
    long now = loop.nanoTime();
    long ahead = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis()) - now;
    if (ahead > dayAheadNanos || ahead < dayAheadNanos - CLOCK_NOISE_NANOS) {
      dayAheadNanos = ahead;
    }
    return now + dayAheadNanos;
  }
}
