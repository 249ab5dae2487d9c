package io.freshet.search.query.execute;

import com.google.common.hash.Hashing;
import io.freshet.search.query.wire.Search;
import java.util.Set;

/**
 * Remembers what the last hit of each recent search scored. When the search comes again, nearly
 * that much is asked of its docs from the start. The bar is only a guess: a ranking that fills its
 * page above it is exact, and any other is done again without it. So threads may race here,
 * searches may collide, and nothing is ever stale.
 */
final class RecentBars {
  /** Hits change, and ranking twice costs far more than a lower bar does. */
  private static final float MARGIN = 0.96f;

  /** A search's print, followed by a score. A later search takes the slot over. */
  private final long[] slots;

  /**
   * @param searches how many it has room for, at eight bytes each; at least 1
   */
  RecentBars(int searches) {
    slots = new long[searches];
  }

  /** One search's place in the table. */
  final class Entry {
    private final int slot;
    private final int print;

    Entry(Search search, Set<Integer> shards) {
      long hash =
          Hashing.farmHashFingerprint64().hashBytes(search.toByteArray()).asLong()
              + shards.hashCode();
      slot = Math.floorMod((int) hash, slots.length);
      print = (int) (hash >>> Integer.SIZE);
    }

    /** Negative infinity if the search is not known. */
    float guess() {
      long held = slots[slot];
      return (int) (held >>> Integer.SIZE) == print
          ? MARGIN * Float.intBitsToFloat((int) held)
          : Float.NEGATIVE_INFINITY;
    }

    void remember(float lastScore) {
      slots[slot] =
          (long) print << Integer.SIZE | Integer.toUnsignedLong(Float.floatToRawIntBits(lastScore));
    }
  }
}
