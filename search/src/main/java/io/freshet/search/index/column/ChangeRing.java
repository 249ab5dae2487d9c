package io.freshet.search.index.column;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The ordinals of one column's latest changes, so that what was derived from it can catch up. It
 * takes no memory until somebody wants them.
 */
final class ChangeRing {
  private static final int SIZE = 8192;

  private int[] ordinals = {};
  private long count;
  private volatile boolean wanted;

  /** The changes after this count have been kept. */
  private volatile long keptAfter = Long.MAX_VALUE;

  void want() {
    if (!wanted) {
      wanted = true;
    }
  }

  long count() {
    return count;
  }

  void add(int ordinal) {
    if (ordinals.length == 0) {
      if (!wanted) {
        count++;
        return;
      }
      ordinals = new int[SIZE];
      keptAfter = count;
    }
    count++;
    VarHandle.storeStoreFence();
    ordinals[(int) (count % SIZE)] = ordinal;
  }

  /** The changes after one count up to another, for any thread; null if some were not kept. */
  int @Nullable [] between(long from, long to) {
    want();
    if (to - from > SIZE || (to != from && from < keptAfter)) {
      return null;
    }
    int[] changed = new int[(int) (to - from)];
    Arrays.setAll(changed, i -> ordinals[(int) ((from + 1 + i) % SIZE)]);
    VarHandle.loadLoadFence();
    return to == from || count - from <= SIZE ? changed : null;
  }
}
