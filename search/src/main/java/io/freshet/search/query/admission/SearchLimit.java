package io.freshet.search.query.admission;

import java.time.Duration;

/**
 * How many searches one gateway or hub may have open. Each reply says how long it stood in a queue.
 * The limit starts small, grows while they hardly wait, and shrinks while they all do, so the
 * gateways share the nodes without knowing of each other.
 */
final class SearchLimit {
  // Fewer long waits in a row, or within a shorter time, are a pause of one node and no queue.
  private static final int LONG_WAITS_OF_A_QUEUE = 3;
  private static final long TIME_OF_A_QUEUE_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * Only a queue that lasts so long takes the limit below its rest. A node that is slow for a
   * moment would otherwise leave gateways too few turns for their usual searches, long after it.
   */
  private static final long TIME_OF_AN_OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

  // At rest, all gateways together allow about what a fleet answers in a tenth of a second, so a
  // sudden flood builds no long queue on the nodes before the limits have come down.
  private static final double AT_REST_IN_ALL = 512;
  private static final double LEAST_AT_REST = 2;
  private static final double MOST_AT_REST = 32;

  /** A limit that no search waits for says nothing of the nodes any more. */
  private static final double UNUSED_DECAY = 0.002;

  // So few keep three nodes' query threads busy. Whatever makes those wait, fewer would not cure
  // it.
  private static final double LEAST_IN_ALL = 24;
  private static final double LEAST_FOR_FEW = 8;

  private static final double MOST = 1024;

  private final long targetNanos;
  private double atRest = MOST_AT_REST;
  private double least = LEAST_FOR_FEW;
  private double limit = MOST_AT_REST;
  private int longWaits;
  private long firstLongWaitNanos;
  private long lastLongWaitNanos;

  /**
   * @param targetWait long enough to keep the nodes busy, and short beside a viewer's patience
   */
  SearchLimit(Duration targetWait) {
    targetNanos = targetWait.toNanos();
  }

  double value() {
    return limit;
  }

  void shareAmong(int peers) {
    boolean unproved = limit == atRest;
    atRest = Math.clamp(AT_REST_IN_ALL / Math.max(1, peers), LEAST_AT_REST, MOST_AT_REST);
    least = Math.clamp(LEAST_IN_ALL / Math.max(1, peers), 1, LEAST_FOR_FEW);
    limit = unproved ? atRest : limit;
  }

  /** Whether it shares the nodes with so many that it rests lower than a lone one. */
  boolean isOneOfMany() {
    return atRest < MOST_AT_REST;
  }

  /** Whether the nodes seem to have a queue. */
  boolean isQueueing() {
    return longWaits >= LONG_WAITS_OF_A_QUEUE
        && lastLongWaitNanos - firstLongWaitNanos >= TIME_OF_A_QUEUE_NANOS;
  }

  /**
   * @param limitThen the limit when the search began. Cuts start from it, so that all the searches
   *     that met one queue cut only once.
   * @param wanted whether other searches are waiting for the limit
   */
  void answered(long waitedNanos, double limitThen, boolean wanted, long nowNanos) {
    if (waitedNanos > targetNanos) {
      if (longWaits++ == 0) {
        firstLongWaitNanos = nowNanos;
      }
      lastLongWaitNanos = nowNanos;
      if (isQueueing()) {
        double cut = limitThen * Math.sqrt((double) targetNanos / waitedNanos);
        boolean lasts = nowNanos - firstLongWaitNanos >= TIME_OF_AN_OVERLOAD_NANOS;
        limit = Math.min(limit, lasts ? cut : Math.max(cut, atRest));
      }
    } else {
      longWaits = 0;
      if (waitedNanos < targetNanos / 2 && (wanted || limit < atRest)) {
        limit += wanted ? 0.5 : 1 / limit;
      } else if (wanted) {
        limit += 0.25 / limit;
      }
    }
    if (!wanted && limit > atRest) {
      limit -= UNUSED_DECAY;
    }
    limit = Math.clamp(limit, least, MOST);
  }
}
