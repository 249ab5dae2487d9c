package io.freshet.search.index;

import java.util.function.IntConsumer;

/**
 * The items whose values in one field may differ among the views that share this set. The writer
 * marks an item before any view has its change, and never clears a mark. Any thread may read.
 */
public final class ChangedItems {
  /** It is replaced once it has heard of one change for so many items. */
  private static final int ITEMS_PER_CHANGE = 32;

  private final Object identity = new Object();

  /** The last word is full, and stands for all items that are newer than the set. */
  private final long[] words;

  private int changes;
  private IntConsumer watch = _ -> {};

  ChangedItems(int items) {
    words = new long[Math.ceilDiv(items, Long.SIZE) + 1];
    words[words.length - 1] = -1;
  }

  void mark(int ordinal) {
    words[Math.min(ordinal >>> 6, words.length - 1)] |= 1L << ordinal;
    changes++;
    watch.accept(ordinal);
  }

  /** Replaces who hears of each mark. */
  void watch(IntConsumer wanted) {
    watch = wanted;
  }

  boolean isWorn() {
    return changes > words.length * (Long.SIZE / ITEMS_PER_CHANGE);
  }

  public boolean has(int ordinal) {
    return (words[Math.min(ordinal >>> 6, words.length - 1)] >>> ordinal & 1) != 0;
  }

  /** Names it in a cache, without keeping its bits. */
  Object identity() {
    return identity;
  }
}
