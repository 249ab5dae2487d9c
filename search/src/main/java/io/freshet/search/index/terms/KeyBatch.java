package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;

/** Keywords that wait to be looked up together. */
final class KeyBatch {
  static final int SIZE = 128;

  final int[] starts = new int[SIZE];
  final int[] hashes = new int[SIZE];

  /** A number of the caller's for each. */
  final int[] tags = new int[SIZE];

  long[] keys = {};
  int count;
  private int used;

  /** Returns whether the batch is full now. */
  boolean add(byte[] bytes, int from, int to, int tag) {
    int end = used + Keys.size(to - from);
    if (end > keys.length) {
      keys = ArrayUtil.grow(keys, end);
    }
    Keys.write(bytes, from, to, keys, used);
    starts[count] = used;
    hashes[count] = Keys.hash(keys, used);
    tags[count] = tag;
    used = end;
    return ++count == SIZE;
  }

  void clear() {
    count = 0;
    used = 0;
  }
}
