package io.freshet.search.vector;

import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The items of one shard that a search's filter accepts. A few are only listed, so that they cost
 * nothing for the shard's other items.
 */
final class Accepted {
  private final int words;
  private int[] listed = {};
  private long @Nullable [] bits;
  private int size;

  /** Once it is true, only the bits have them all. */
  private boolean areMany;

  /** The next word of the bits if they are many, and otherwise the next of the list. */
  private int next;

  Accepted(int ordinalLimit) {
    words = Math.ceilDiv(ordinalLimit, Long.SIZE);
  }

  /** Each is added once, and before any other call. */
  void add(int ordinal) {
    if (size < words) {
      listed = ArrayUtil.grow(listed, size + 1);
      listed[size] = ordinal;
    } else {
      bits()[ordinal / Long.SIZE] |= 1L << ordinal;
      areMany = true;
    }
    size++;
  }

  int size() {
    return size;
  }

  long[] bits() {
    if (bits == null) {
      bits = new long[words];
      for (int i = 0; i < size; i++) {
        bits[listed[i] / Long.SIZE] |= 1L << listed[i];
      }
    }
    return bits;
  }

  /** Gives some that it has not given yet, and says how many. That is 0 only at the end. */
  int take(int[] into) {
    int count = 0;
    if (!areMany) {
      count = Math.min(into.length, size - next);
      System.arraycopy(listed, next, into, 0, count);
      next += count;
      return count;
    }
    long[] all = bits();
    for (; next < all.length && count <= into.length - Long.SIZE; next++) {
      for (long word = all[next]; word != 0; word &= word - 1) {
        into[count++] = next * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    return count;
  }
}
