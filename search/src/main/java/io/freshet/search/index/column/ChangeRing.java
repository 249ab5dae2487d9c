package io.freshet.search.index.column;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The ordinals of one column's latest changes, so that what was derived from it can catch up. */
final class ChangeRing {
  private static final int SIZE = 8192;

  private int[] ordinals = {};
  private long count;

  long count() {
    return count;
  }

  void add(int ordinal) {
    if (count == 0) {
      ordinals = new int[SIZE];
    }
    count++;
    VarHandle.storeStoreFence();
    ordinals[(int) (count % SIZE)] = ordinal;
  }

  /** The changes after one count up to another, for any thread; null if some were overwritten. */
  int @Nullable [] between(long from, long to) {
    if (to - from > SIZE) {
      return null;
    }
    int[] changed = new int[(int) (to - from)];
    Arrays.setAll(changed, i -> ordinals[(int) ((from + 1 + i) % SIZE)]);
    VarHandle.loadLoadFence();
    return to == from || count - from <= SIZE ? changed : null;
  }
}
