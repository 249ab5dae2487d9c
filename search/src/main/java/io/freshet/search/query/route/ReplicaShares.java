package io.freshet.search.query.route;

import io.freshet.search.query.wire.Load;
import java.util.List;

/**
 * Divides a shard's rankings among its replicas. The quickest takes as many as keep it partly busy,
 * then the next one does, and once all are that busy they share by their capacities.
 *
 * <p>Callers hear of a queue late, so if each chose the quickest, all would bury the same replica
 * and then the next. These shares overload none, even if every caller ranks the replicas
 * differently.
 */
final class ReplicaShares {
  /** Beyond this share of its time, a replica's queue costs more than asking a slower one. */
  private static final double BUSY_ENOUGH = 0.5;

  /** What a replica that has not ranked lately is taken to bear, against the best of the others. */
  private static final double UNTRIED = 0.5;

  private static final double FULL = 0.8;

  /** Many nodes may be full at once, and hubs and relays must lie somewhere. */
  private static final double OVERFULL = 0.93;

  private ReplicaShares() {}

  /** Whether a node has no time to rank a search that another is ranking too. */
  static boolean isFull(Load load) {
    return load.getCapacity() > 0 && load.getRate() > FULL * load.getCapacity();
  }

  /** Whether a node cannot even bear the work of a hub or a relay. */
  static boolean isOverfull(Load load) {
    return load.getCapacity() > 0 && load.getRate() > OVERFULL * load.getCapacity();
  }

  /**
   * @param loads of the replicas, the quickest first
   * @return their shares, which add up to 1
   */
  static double[] of(List<Load> loads) {
    double demand = 0;
    double most = 1;
    for (Load load : loads) {
      demand += load.getRate();
      most = Math.max(most, load.getCapacity());
    }
    double[] shares = new double[loads.size()];
    double capacity = 0;
    for (int at = 0; at < shares.length; at++) {
      int told = loads.get(at).getCapacity();
      shares[at] = told > 0 ? told : UNTRIED * most;
      capacity += shares[at];
    }
    double perCapacity = most == 1 ? 1 / UNTRIED : Math.max(BUSY_ENOUGH / demand, 1 / capacity);
    double left = 1;
    for (int at = 0; at < shares.length; at++) {
      shares[at] = Math.min(left, shares[at] * perCapacity);
      left -= shares[at];
    }
    return shares;
  }

  /** The place of the share that a lot falls into. */
  static int draw(double[] shares, int lot) {
    double point = Integer.toUnsignedLong(lot) / 0x1p32;
    int drawn = 0;
    for (int at = 0; at < shares.length && point >= 0; at++) {
      drawn = shares[at] > 0 ? at : drawn;
      point -= shares[at];
    }
    return drawn;
  }
}
