package io.freshet.control.layout;

import io.freshet.control.wire.Shard;
import java.util.Comparator;
import java.util.List;

/** How many hashes each shard has, or will have once the splits under way have ended. */
final class Widths {
  static final long HASHES = 1L << Integer.SIZE;

  private Widths() {}

  /** By the shards' numbers. */
  static long[] of(List<Shard> shards) {
    long[] widths = new long[shards.size()];
    long end = HASHES;
    for (Shard shard :
        shards.stream()
            .sorted(Comparator.comparing(Shard::getFirstHash, Integer::compareUnsigned).reversed())
            .toList()) {
      widths[shard.getNumber()] = end - Integer.toUnsignedLong(shard.getFirstHash());
      end -= widths[shard.getNumber()];
    }
    return widths;
  }
}
