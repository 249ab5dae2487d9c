package io.freshet.server.backup.folder;

import io.freshet.control.ClusterMap;

/** The unsigned item hashes of a shard, both ends included. */
public record Hashes(long first, long last) {
  public static Hashes of(ClusterMap map, int shard) {
    return new Hashes(
        Integer.toUnsignedLong(map.placement(shard).firstHash()),
        Integer.toUnsignedLong(map.lastHash(shard)));
  }

  public boolean holds(Hashes other) {
    return first <= other.first && other.last <= last;
  }

  public boolean overlaps(Hashes other) {
    return first <= other.last && other.first <= last;
  }

  /** The share of all hashes that lie in this range, up to one. */
  public double shareThrough(long hash) {
    return Math.clamp(hash - first + 1, 0L, last - first + 1) / 0x1p32;
  }
}
