package io.freshet.search.index.terms;

import static com.google.common.base.Verify.verify;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one field of an overlay, by term id, in flat arrays that cost the collector
 * nothing. One thread adds. Others read the documents that were complete when their view was
 * opened, whose postings never change.
 *
 * <p>A term's postings lie in a chain of slices, each twice as long as the one before and followed
 * by the address of the next, so none is ever moved. A posting is one int, the doc followed by the
 * frequency, and one more if the field has positions.
 */
final class PostingPool {
  private static final int DOC_BITS = 17;
  static final int MAX_DOCS = 1 << DOC_BITS;
  static final int FREQUENCY_BITS = Integer.SIZE - DOC_BITS;
  static final int MAX_FREQUENCY = (1 << FREQUENCY_BITS) - 1;

  /** Postings in a term's first slice. Slice k starts at index {@code (FIRST << k) - FIRST}. */
  static final int FIRST = 4;

  private static final int MOST_PREFETCHED = 64;
  private static final int COUNT_SHIFT = DOC_BITS;
  private static final int END_SHIFT = COUNT_SHIFT + DOC_BITS + 1;
  private static final int MAX_INTS = 1 << (Long.SIZE - END_SHIFT);

  /** Ints in a posting. */
  final int stride;

  /** By term: the address after its last posting, its count of postings, and its last doc. */
  private volatile long[] states = {};

  private volatile int[] firstSlices = {};
  private volatile int[] pool;
  private int used;

  /** The ids of the terms, in the order in which they came. */
  private int[] listing = {};

  private int terms;
  private long postings;

  /**
   * Positions of terms that a doc has more than once. Each pair is a position and what {@link
   * PostingList#positions} gave before it was added.
   */
  private int[] repeats = {};

  private int repeatsUsed;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** Starts at the size that the same field reached in the previous overlay. */
  PostingPool(boolean positions, @Nullable PostingPool previous) {
    stride = positions ? 2 : 1;
    pool = new int[64 + (previous == null ? 0 : previous.used + previous.used / 16)];
  }

  /** Adds occurrences, in the order of their docs. Every id is below {@code termLimit}. */
  void add(int[] ids, int[] docs, int[] positions, int count, int termLimit) {
    if (termLimit > states.length) {
      firstSlices = ArrayUtil.grow(firstSlices, termLimit);
      states = Arrays.copyOf(states, firstSlices.length);
    }
    long[] known = states;
    int[] ints = pool;
    // Read in loops of their own, the cache misses overlap.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += known[ids[i]];
    }
    for (int i = 0; i < count; i++) {
      sum += ints[endOf(known[ids[i]])];
    }
    touched = sum;
    for (int i = 0; i < count; i++) {
      long state = known[ids[i]];
      int end = endOf(state);
      int held = countOf(state);
      if (lastDocOf(state) == docs[i] && held > 0) {
        repeat(ints, end - stride, positions[i]);
        continue;
      }
      if (Integer.bitCount(held + FIRST) == 1) {
        end = addSlice(ids[i], end, held);
        ints = pool;
      }
      ints[end] = (docs[i] << FREQUENCY_BITS) | 1;
      if (stride == 2) {
        ints[end + 1] = positions[i];
      }
      postings++;
      VarHandle.storeStoreFence();
      known[ids[i]] =
          ((long) (end + stride) << END_SHIFT) | ((long) (held + 1) << COUNT_SHIFT) | docs[i];
    }
  }

  private void repeat(int[] ints, int posting, int position) {
    ints[posting] += (ints[posting] & MAX_FREQUENCY) < MAX_FREQUENCY ? 1 : 0;
    if (stride == 2) {
      repeats = ArrayUtil.grow(repeats, repeatsUsed + 2);
      repeats[repeatsUsed] = position;
      repeats[repeatsUsed + 1] = ints[posting + 1];
      ints[posting + 1] = ~repeatsUsed;
      repeatsUsed += 2;
    }
  }

  private int addSlice(int id, int link, int held) {
    int slice = used;
    used += (held + FIRST) * stride + 1;
    verify(used < MAX_INTS, "an overlay's field is too large");
    if (used > pool.length) {
      pool = Arrays.copyOf(pool, used + slice / 2);
    }
    if (held == 0) {
      firstSlices[id] = slice;
      listing = ArrayUtil.grow(listing, terms + 1);
      listing[terms++] = id;
    } else {
      pool[link] = slice;
    }
    return slice;
  }

  /** The term's postings below a doc, for any thread; null if it has none. */
  @Nullable PostingList find(int id, int maxDoc) {
    long[] known = states;
    long state = id >= 0 && id < known.length ? known[id] : 0;
    if (state == 0) {
      return null;
    }
    VarHandle.loadLoadFence();
    PostingList all = PostingList.of(pool, firstSlices[id], stride, countOf(state));
    int count = lastDocOf(state) < maxDoc ? all.count() : all.firstAtOrAfter(maxDoc, 0);
    return count == 0 ? null : all.first(count);
  }

  /**
   * Brings the first slices of some terms into the cache, a level at a time so that the misses
   * overlap, and returns a sum that means nothing. Any thread may call.
   */
  int prefetch(int[] ids) {
    long[] known = states;
    int[] left = new int[ids.length];
    for (int i = 0; i < left.length; i++) {
      left[i] = ids[i] < known.length ? countOf(known[ids[i]]) : 0;
    }
    VarHandle.loadLoadFence();
    int[] firsts = firstSlices;
    int[] ints = pool;
    int[] slices = new int[left.length];
    for (int i = 0; i < left.length; i++) {
      slices[i] = left[i] > 0 ? firsts[ids[i]] : 0;
    }
    int sum = 0;
    for (int room = FIRST; room <= MOST_PREFETCHED; room *= 2) {
      for (int i = 0; i < left.length; i++) {
        sum += ints[slices[i]];
        left[i] -= room;
        slices[i] = left[i] > 0 ? ints[slices[i] + room * stride] : 0;
      }
    }
    return sum;
  }

  private static int endOf(long state) {
    return (int) (state >>> END_SHIFT);
  }

  private static int countOf(long state) {
    return (int) (state >>> COUNT_SHIFT) & (2 * MAX_DOCS - 1);
  }

  private static int lastDocOf(long state) {
    return (int) state & (MAX_DOCS - 1);
  }

  int[] repeats() {
    return repeats;
  }

  int[] listing() {
    return listing;
  }

  int terms() {
    return terms;
  }

  long postings() {
    return postings;
  }

  long bytes() {
    return (long) Integer.BYTES * (used + repeatsUsed + 2L * terms + 3L * states.length);
  }
}
