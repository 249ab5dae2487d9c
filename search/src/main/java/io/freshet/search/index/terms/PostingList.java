package io.freshet.search.index.terms;

/**
 * The first {@code count} postings of one term of a {@link PostingPool}.
 *
 * @param origins by slice, where the posting of index 0 would be if the slice reached back to it
 */
record PostingList(int[] pool, int[] origins, int stride, int count) {
  static PostingList of(int[] pool, int firstSlice, int stride, int count) {
    int[] origins = new int[sliceOf(count - 1) + 1];
    origins[0] = firstSlice;
    for (int slice = 1; slice < origins.length; slice++) {
      int before = ((PostingPool.FIRST << slice) - PostingPool.FIRST) * stride;
      origins[slice] = pool[origins[slice - 1] + before] - before;
    }
    return new PostingList(pool, origins, stride, count);
  }

  private static int sliceOf(int index) {
    return Integer.numberOfLeadingZeros(PostingPool.FIRST)
        - Integer.numberOfLeadingZeros(index + PostingPool.FIRST);
  }

  private int address(int index) {
    return origins[sliceOf(index)] + index * stride;
  }

  PostingList first(int fewer) {
    return fewer == count ? this : new PostingList(pool, origins, stride, fewer);
  }

  int doc(int index) {
    return pool[address(index)] >>> PostingPool.FREQUENCY_BITS;
  }

  /** It stops at {@link PostingPool#MAX_FREQUENCY}. */
  int frequency(int index) {
    return pool[address(index)] & PostingPool.MAX_FREQUENCY;
  }

  /** The only position, or the complement of an index into the pool's repeats. */
  int positions(int index) {
    return pool[address(index) + 1];
  }

  /** The first index from {@code from} on whose doc is not below the target, or {@code count}. */
  int firstAtOrAfter(int target, int from) {
    int low = from;
    int step = 1;
    while (low + step <= count && doc(low + step - 1) < target) {
      low += step;
      step *= 2;
    }
    for (int high = Math.min(count, low + step - 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (doc(middle) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
