package io.freshet.search.index.terms;

/**
 * Brings some docs' layouts and positions into the cache, in loops so short that their misses
 * overlap. For one thread.
 */
public final class ReadAhead {
  private static final int MOST_LISTS = 32;

  private final NumberLists[] lists = new NumberLists[MOST_LISTS];
  private final int[] indexes = new int[MOST_LISTS];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private long touched;

  void add(NumberLists all, int index) {
    lists[count] = all;
    indexes[count++] = index;
    if (count == MOST_LISTS) {
      run();
    }
  }

  /** Reads those that were added since the last time. */
  public void run() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += lists[i] instanceof StoredLists stored ? stored.touch(indexes[i], 1) : 0;
    }
    for (int i = 0; i < count; i++) {
      // The test spares the common kind a call.
      sum +=
          lists[i] instanceof StoredLists stored
              ? stored.touch(indexes[i], 2)
              : lists[i].touch(indexes[i], 2);
    }
    touched = sum;
    count = 0;
  }
}
