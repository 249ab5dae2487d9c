package io.freshet.search.query;

import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.Load;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How many searches this node has lately ranked in a second, and how many it could. The second
 * figure is the pace while it had any to rank, so it shows a slow host, cold code and busy cores
 * alike, and hardly depends on how many it is sent. Any thread may call.
 */
final class RankingLoad {
  private static final Duration MEMORY = Duration.ofMillis(500);

  /** A longer stall is a fault, which says little of the next second. */
  private static final long LONGEST_STALL_NANOS = Duration.ofMillis(100).toNanos();

  /** Fewer searches a second say nothing of the pace. */
  private static final double LEAST_RATE = 10;

  /** A backlog lowers the capacity at once, so that callers leave the node time to work it off. */
  private static final double HALVING_BACKLOG_SECONDS = 0.15;

  private final LongSupplier clock;
  private final RecentRate ranked = new RecentRate(MEMORY);
  private final RecentRate busyNanos = new RecentRate(MEMORY);
  private int open;
  private long countedNanos;

  RankingLoad(LongSupplier clock) {
    this.clock = clock;
    this.countedNanos = clock.getAsLong();
  }

  synchronized void callBegan(int searches) {
    count();
    open += searches;
  }

  synchronized void callEnded(int searches) {
    count();
    open -= searches;
  }

  synchronized void rankedOne() {
    ranked.add(1, count());
  }

  synchronized Load report() {
    long now = count();
    double rate = ranked.perSecond(now);
    double busyShare = busyNanos.perSecond(now) / 1e9;
    Load.Builder load = Load.newBuilder().setRate((int) rate);
    if (rate >= LEAST_RATE && busyShare > 0) {
      double pace = rate / busyShare;
      load.setCapacity((int) Math.max(1, pace / (1 + open / pace / HALVING_BACKLOG_SECONDS)));
    }
    return load.build();
  }

  private long count() {
    long passed = Math.max(0, clock.getAsLong() - countedNanos);
    countedNanos += passed;
    if (open > 0) {
      busyNanos.add((double) Math.min(passed, LONGEST_STALL_NANOS), countedNanos);
    }
    return countedNanos;
  }
}
