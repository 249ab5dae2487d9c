package io.freshet.search.query.route;

import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/** Tells which hubs are so much slower than most that the next hub's turn is worth waiting for. */
final class Handicaps {
  /**
   * A hub whose batches take up to so many times the median keeps its turn. The next one would get
   * a double batch, and be slow in its turn.
   */
  private static final double ORDINARY_RUNS = 2;

  /** A double batch makes a hub's loop up to so many times as late, with no fault of its host. */
  private static final int ORDINARY_LATENESS = 6;

  /** Below this, a hub's stalls are too short to set the slowest searches. */
  private static final long HARMLESS_LATENESS_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * So much passes a slow hub's searches to the next hub, and no further. When a fault slows all
   * hubs, one whose last report was good would otherwise get the searches of many.
   */
  private static final long MOST_NANOS = Timetable.SLOT_NANOS * 3 / 2;

  private final long ordinaryRunNanos;
  private final long ordinaryLatenessNanos;

  /**
   * @param hubs at least one
   */
  Handicaps(List<Departures> hubs) {
    ordinaryRunNanos = (long) (ORDINARY_RUNS * median(hubs, Departures::runNanos));
    ordinaryLatenessNanos =
        Math.max(
            HARMLESS_LATENESS_NANOS, ORDINARY_LATENESS * median(hubs, Departures::latenessNanos));
  }

  /** What to add to the wait for this hub's turn. */
  long nanosOf(Departures hub) {
    if (hub.latenessNanos() > ordinaryLatenessNanos) {
      return MOST_NANOS;
    }
    return ordinaryRunNanos == 0 ? 0 : Math.clamp(hub.runNanos() - ordinaryRunNanos, 0, MOST_NANOS);
  }

  private static long median(List<Departures> hubs, ToLongFunction<Departures> figure) {
    return hubs.stream().mapToLong(figure).sorted().toArray()[hubs.size() / 2];
  }
}
