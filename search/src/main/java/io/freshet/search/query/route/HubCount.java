package io.freshet.search.query.route;

/**
 * How many hubs the cluster's searches need, as one gateway reckons from its own. A hub's batch
 * costs every node that it asks a packet, whatever it holds, so hubs should be few and busy.
 *
 * <p>Gateways need not agree. One with more than its share of the searches spreads over more hubs
 * than it has to, and those with less add little to the first ones.
 */
final class HubCount {
  /** Searches a second for one hub, which then has little more than half a core to spare. */
  private static final double TOO_MANY = 1000;

  /** Less than half of the above, so that noise does not move gateways to and fro. */
  private static final double TOO_FEW = 400;

  /**
   * Past so many shards, the hits of a batch seldom share a node. Their fetches are then a packet
   * each, and a hub bears only a quarter as many searches.
   */
  private static final double SHARDS_WITH_SHARED_FETCHES = 32;

  private static final double LEAST_CAPACITY = 0.25;

  private static final double NANOS_A_SECOND = 1e9;

  /** This gateway's searches, each fading over a second. */
  private double rate;

  private long lastNanos;
  private int count = Hubs.FEWEST;

  HubCount(long nowNanos) {
    lastNanos = nowNanos;
  }

  /** Notes a search, and gives the number of hubs to use, out of so many. */
  int searched(long nowNanos, int gateways, int shards, int hubs) {
    rate = 1 + rate * StrictMath.exp((lastNanos - nowNanos) / NANOS_A_SECOND);
    lastNanos = nowNanos;
    double load =
        rate * gateways / Math.clamp(SHARDS_WITH_SHARED_FETCHES / shards, LEAST_CAPACITY, 1);
    while (count < hubs && load > TOO_MANY * count) {
      count *= 2;
    }
    while (count > Hubs.FEWEST && load < TOO_FEW * count) {
      count /= 2;
    }
    return Math.min(count, hubs);
  }

  /** Whether this gateway has searches enough for batches of its own. */
  boolean isBusy() {
    return rate > TOO_FEW;
  }
}
