package io.freshet.search.vector;

import io.freshet.search.vector.ShardScan.Cluster;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;

/** The clusters of all shards with which a search begins, so that its threshold rises early. */
final class NearestClusters {
  private static final int MOST = 96;
  private static final Comparator<Cluster> BY_COSINE =
      (one, other) -> Float.compare(one.cosine(), other.cosine());

  private final PriorityQueue<Cluster> farthestFirst = new PriorityQueue<>(BY_COSINE);
  private float farthest = Float.NEGATIVE_INFINITY;

  boolean admits(float cosine) {
    return cosine > farthest;
  }

  void add(Cluster cluster) {
    farthestFirst.add(cluster);
    if (farthestFirst.size() > MOST) {
      farthest = farthestFirst.remove().cosine();
    }
  }

  Iterator<Cluster> nearestFirst() {
    return farthestFirst.stream().sorted(BY_COSINE.reversed()).toList().iterator();
  }
}
