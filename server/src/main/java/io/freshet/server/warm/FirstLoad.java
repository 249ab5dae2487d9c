package io.freshet.server.warm;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells from the number of items when a small cluster has become large, and when it is filled. */
final class FirstLoad {
  static final Duration PERIOD = Duration.ofSeconds(10);

  /** A load goes on while each period adds a thousandth to the items. */
  private static final double LEAST_GROWTH = 1.001;

  private static final long MOST_PERIODS = Duration.ofMinutes(15).dividedBy(PERIOD);

  interface Pause {
    void take() throws InterruptedException;
  }

  private final Supplier<Optional<Long>> items;
  private final Pause period;
  private long seen;

  /**
   * @param items empty while the cluster cannot say
   */
  FirstLoad(Supplier<Optional<Long>> items, Pause period) {
    this.items = items;
    this.period = period;
  }

  void awaitItems(long least) throws InterruptedException {
    while (look() < least) {
      period.take();
    }
  }

  /** A load that goes on for very long is not waited for. */
  void awaitEnd() throws InterruptedException {
    for (long periods = 0; periods < MOST_PERIODS; periods++) {
      long before = seen;
      period.take();
      if (look() <= before * LEAST_GROWTH) {
        return;
      }
    }
  }

  private long look() {
    seen = items.get().orElse(seen);
    return seen;
  }
}
