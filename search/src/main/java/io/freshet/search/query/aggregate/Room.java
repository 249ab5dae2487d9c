package io.freshet.search.query.aggregate;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Counts the heap that one search's aggregations hold on a node. */
final class Room {
  /** What one bucket or one set of figures takes as a message. */
  static final int MESSAGE_BYTES = 96;

  private final Matches search;
  private long answered;
  private long working;

  Room(Matches search) {
    this.search = search;
  }

  /** For what is needed until {@link #endWork}. A negative number gives bytes back. */
  void take(long bytes) {
    working += bytes;
    search.holds(answered + working);
  }

  /** For a part of the reply. */
  void takeForAnswer(long bytes) {
    answered += bytes;
    take(0);
  }

  void checkTime() {
    search.checkTime();
  }

  void endWork() {
    working = 0;
  }

  long[] grow(long[] array, int length) {
    if (length <= array.length) {
      return array;
    }
    int larger = ArrayUtil.oversize(length, Long.BYTES);
    take((long) Long.BYTES * (larger - array.length));
    return Arrays.copyOf(array, larger);
  }

  int[] grow(int[] array, int length) {
    if (length <= array.length) {
      return array;
    }
    int larger = ArrayUtil.oversize(length, Integer.BYTES);
    take((long) Integer.BYTES * (larger - array.length));
    return Arrays.copyOf(array, larger);
  }
}
