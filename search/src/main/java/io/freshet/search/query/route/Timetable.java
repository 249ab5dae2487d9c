package io.freshet.search.query.route;

import io.freshet.runtime.Loop;
import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.HubTimes;
import io.freshet.search.query.wire.Load;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * When this hub's batches set off. The hubs take turns, and a gateway hands each search to the one
 * whose turn is next. So a search waits for only a short slot, while each hub has a whole period
 * for a batch, and the number of batches does not grow with the number of hubs.
 *
 * <p>The turns are spaced by the first hub's time of day, since machines' clocks often differ by
 * more than a slot. Each reply tells its gateway this hub's own times, so hubs that disagree cost
 * some waiting and nothing else. On the loop only.
 */
public final class Timetable {
  /** A search that would wait longer has missed its batch. */
  public static final Duration LONGEST_WAIT = Duration.ofMillis(25);

  /** Halving it saves a search 1 ms of waiting, and doubles the packets of the whole cluster. */
  static final long SLOT_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * The time of day is read in milliseconds, and messages differ in their journeys, so a smaller
   * difference is no change of it.
   */
  private static final long CLOCK_NOISE_NANOS = Duration.ofMillis(2).toNanos();

  /** Of all 32-bit numbers. Its multiples spread over them most evenly. */
  private static final int GOLDEN_SECTION = 0x9E3779B9;

  private static final int MANY_HUBS = 12;
  private static final int MOST_RUNNING = 4;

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
  private int running;
  private long dayAheadNanos;
  private boolean followsAnother;
  private long lastPeriodNanos = SLOT_NANOS;

  Timetable(Loop loop) {
    this.loop = loop;
    this.lateness = new Lateness(loop);
  }

  /**
   * @param place among so many hubs, or -1 if this node is none
   */
  void takeSeat(int place, int among) {
    followsAnother &= place > 0;
    seat = place;
    hubs = among;
  }

  /** Whether so many hubs take turns that a gateway always finds one that sets off soon. */
  public boolean isOneOfMany() {
    return hubs >= MANY_HUBS;
  }

  /** Counts a batch as running until its ranking has ended. */
  public void runsUntil(CompletableFuture<?> ranking) {
    running++;
    ranking.whenComplete((_, _) -> running--);
  }

  /** While batches are slow, further ones would slow them more, since their packets cost most. */
  public boolean mayLeaveOutOfTurn() {
    return !isOneOfMany() || (running == 0 && !lateness.isBehind());
  }

  /** A hub that has many batches running lets a turn pass, so that its next batch is larger. */
  public long nanosOfRest() {
    return isOneOfMany() && running >= MOST_RUNNING ? lastPeriodNanos : 0;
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
  public HubTimes times(long leastPeriodNanos, Load own) {
    long now = loop.nanoTime();
    double rate = runs.perSecond(now);
    return HubTimes.newBuilder()
        .setArrivedNanos(now)
        .setLatenessMicros(lateness.micros())
        .setIsFull(ReplicaShares.isOverfull(own))
        .setIsBehind(lateness.isBehind())
        .setDepartureNanos(now + nanosUntilTurn(leastPeriodNanos))
        .setTurnsAheadNanos(dayAheadNanos)
        .setPeriodNanos(periodNanos(leastPeriodNanos))
        .setRunNanos(rate < LEAST_RATE_TO_JUDGE ? 0 : (long) (runNanos.perSecond(now) / rate))
        .build();
  }

  private long periodNanos(long leastNanos) {
    return Math.max(leastNanos, hubs * SLOT_NANOS);
  }

  /** The first hub's time of day is so far ahead of this node's clock. */
  void follow(long aheadNanos) {
    if (!followsAnother || Math.abs(aheadNanos - dayAheadNanos) > CLOCK_NOISE_NANOS) {
      dayAheadNanos = aheadNanos;
    }
    followsAnother = true;
  }

  /** Whether it has had enough searches lately for its turn to matter. */
  boolean isInDemand() {
    return hasSeat() && runs.perSecond(loop.nanoTime()) > 1;
  }

  private long timeOfDayNanos() {
    long now = loop.nanoTime();
    if (followsAnother) {
      return now + dayAheadNanos;
    }
    long ahead = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis()) - now;
    if (ahead > dayAheadNanos || ahead < dayAheadNanos - CLOCK_NOISE_NANOS) {
      dayAheadNanos = ahead;
    }
    return now + dayAheadNanos;
  }
}
