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

  /** It has every item from this one on. */
  public int firstOfTheNewer() {
    return (words.length - 1) * Long.SIZE;
  }

  public void forEachBelow(int limit, IntConsumer ordinal) {
    for (int first = 0; first < limit; first += Long.SIZE) {
      long word = words[Math.min(first >>> 6, words.length - 1)];
      for (word &= -1L >>> Math.max(0, first + Long.SIZE - limit); word != 0; word &= word - 1) {
        ordinal.accept(first + Long.numberOfTrailingZeros(word));
      }
    }
  }

  /** Names it in a cache, without keeping its bits. */
  public Object identity() {
    return identity;
  }
}
