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

  private final Loop loop;
  private final RecentRate samples = new RecentRate(MEMORY);
  private final RecentRate lateNanos = new RecentRate(MEMORY);
  private boolean isMeasuring;
  private long askedNanos;
  private int micros;

  public Lateness(Loop loop) {
    this.loop = loop;
  }

  public int micros() {
    askedNanos = loop.nanoTime();
    if (!isMeasuring) {
      isMeasuring = true;
      sampleLater();
    }
    return micros;
  }

  private void sampleLater() {
    long dueNanos = loop.nanoTime() + PERIOD.toNanos();
    loop.schedule(PERIOD, () -> sample(dueNanos));
  }

  private void sample(long dueNanos) {
    long now = loop.nanoTime();
    double late = Math.clamp(now - dueNanos, 0, LONGEST_STALL_NANOS);
    // The samples that a stall has kept from being taken would have met half of it each.
    double skipped = late / PERIOD.toNanos();
    samples.add(1 + skipped, now);
    lateNanos.add(late + skipped * late / 2, now);
    micros = (int) (lateNanos.perSecond(now) / samples.perSecond(now) / 1000);
    isMeasuring = now - askedNanos < MEASURES_FOR.toNanos();
    if (isMeasuring) {
      sampleLater();
    }
  }
}
