package io.freshet.search.query.route;

import io.freshet.runtime.Loop;
import io.freshet.search.query.admission.RecentRate;
import java.time.Duration;

/**
 * How long a message waits for this node's loop, on average. The node measures it by how late its
 * timers are, which shows a host that stalls the machine, busy cores and a busy loop alike. A
 * caller would need hundreds of calls to learn as much, since most calls to a bad machine are quick
 * too. On the loop only.
 */
public final class Lateness {
  private static final Duration PERIOD = Duration.ofMillis(20);
  private static final Duration MEMORY = Duration.ofSeconds(8);

  /** A node that nobody asks is left to sleep. */
  private static final Duration MEASURES_FOR = Duration.ofSeconds(30);

  /** A longer stall is a fault, which says little of the next seconds. */
  private static final long LONGEST_STALL_NANOS = Duration.ofMillis(80).toNanos();

  private static final Duration MOMENT = Duration.ofMillis(400);

  /** One stall of the host cannot make the mean of a moment so high. */
  private static final long BEHIND_NANOS = Duration.ofMillis(12).toNanos();

  private static final class Mean {
    private final RecentRate samples;
    private final RecentRate lateNanos;
    double nanos;

    Mean(Duration memory) {
      samples = new RecentRate(memory);
      lateNanos = new RecentRate(memory);
    }

    void add(double late, long now) {
      // The samples that a stall has kept from being taken would have met half of it each.
      double skipped = late / PERIOD.toNanos();
      samples.add(1 + skipped, now);
      lateNanos.add(late + skipped * late / 2, now);
      nanos = lateNanos.perSecond(now) / samples.perSecond(now);
    }
  }

  private final Loop loop;
  private final Mean usual = new Mean(MEMORY);
  private final Mean present = new Mean(MOMENT);
  private boolean isMeasuring;
  private long askedNanos;

  public Lateness(Loop loop) {
    this.loop = loop;
  }

  public int micros() {
    askedNanos = loop.nanoTime();
    if (!isMeasuring) {
      isMeasuring = true;
      sampleLater();
    }
    return (int) (usual.nanos / 1000);
  }

  /** Whether the loop has just now more work than it can do. Call {@link #micros} too. */
  boolean isBehind() {
    return present.nanos > BEHIND_NANOS;
  }

  private void sampleLater() {
    long dueNanos = loop.nanoTime() + PERIOD.toNanos();
    loop.schedule(PERIOD, () -> sample(dueNanos));
  }

  private void sample(long dueNanos) {
    long now = loop.nanoTime();
    double late = Math.clamp(now - dueNanos, 0, LONGEST_STALL_NANOS);
    usual.add(late, now);
    present.add(late, now);
    isMeasuring = now - askedNanos < MEASURES_FOR.toNanos();
    if (isMeasuring) {
      sampleLater();
    }
  }
}
