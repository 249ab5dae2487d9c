package io.freshet.testbed.simulate;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.ItemId;

/**
 * The items that a shard's view at one sequence must hold, which splits change.
 *
 * @param lastHash above it, replicas may differ in what they have dropped; -1 if there is no such
 * @param endHash the highest hash that it must hold, unsigned; below {@code firstHash} if none
 */
record Duty(long firstHash, long endHash, int lastHash) {
  static Duty of(ClusterMap map, int shard, long sequence) {
    Placement own = map.placement(shard);
    Split origin = own.split();
    if (!own.serves() || (origin != null && sequence < origin.getOpenedAt())) {
      return new Duty(0, -1, -1);
    }
    long first = Integer.toUnsignedLong(own.firstHash());
    long end = (1L << Integer.SIZE) - 1;
    int lastHash = -1;
    for (Placement other : map.shards()) {
      Split split = other.split();
      long start = Integer.toUnsignedLong(other.firstHash());
      if (start > first && start <= end && isApart(map, other, shard, sequence)) {
        end = start - 1;
        lastHash = split != null && split.getParent() == shard ? (int) end : -1;
      }
    }
    return new Duty(first, end, lastHash);
  }

  /** Whether the other's items were outside the shard at that sequence. */
  private static boolean isApart(ClusterMap map, Placement other, int shard, long sequence) {
    Split split = other.split();
    return split == null
        || (split.getParent() == shard
            ? sequence > split.getSealedAt()
            : isApart(map, map.placement(split.getParent()), shard, sequence));
  }

  boolean covers(ItemId id) {
    long hash = Integer.toUnsignedLong(id.hash());
    return hash >= firstHash && hash <= endHash;
  }
}
