package io.freshet.search.index.terms;

import static com.google.common.base.Verify.verify;
import static io.freshet.search.index.terms.Gains.EIGHTHS;
import static io.freshet.search.index.terms.Gains.MOST_OCCURRENCES;
import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The postings of an overlay, by term id, in flat arrays that cost the collector nothing. One
 * thread adds. Others read the documents that were complete when their view was opened, whose
 * postings never change.
 *
 * <p>A term's postings lie in a chain of slices, each twice as long as the one before and followed
 * by the address of the next, so none is ever moved. A posting is an int that ends with an entry of
 * {@link Postings}. In text a second int is its {@link Positions}.
 */
final class PostingPool {
  private static final int DOC_BITS = 17;
  static final int MAX_DOCS = 1 << DOC_BITS;
  static final int ENTRY_MASK = (1 << (DOC_BITS + CODE_BITS)) - 1;

  // Above the entry: by how many eighths its code was rounded up, and its occurrences in the field.
  private static final int EXCESS_SHIFT = DOC_BITS + CODE_BITS;
  private static final int OCCURRENCES_SHIFT = EXCESS_SHIFT + 3;

  /** Postings in a term's first slice. Slice k starts at index {@code (FIRST << k) - FIRST}. */
  static final int FIRST = 4;

  /** In a shorter text, few terms come twice. */
  private static final int OCCURRENCES_OF_A_LONG_TEXT = 128;

  private static final int MOST_PREFETCHED = 64;
  private static final int COUNT_SHIFT = DOC_BITS;
  private static final int END_SHIFT = COUNT_SHIFT + DOC_BITS + 1;
  private static final int MAX_INTS = 1 << (Long.SIZE - END_SHIFT);

  /**
   * One field of one doc.
   *
   * @param start its first position
   * @param gains as {@link Gains#of} gives them
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Text(int doc, int start, int[] gains) {}

  /**
   * How far the pool had come.
   *
   * @param termIds the first {@code termCount} are the terms of the docs below {@code maxDoc}
   */
  record Extent(int maxDoc, int[] termIds, int termCount, byte[] repeats, int ceiling) {}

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
  private int ceiling;

  private final Repeats repeats = new Repeats();
  private final TextTerms longText = new TextTerms();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param room about how many ints it will use
   */
  PostingPool(boolean positions, int room) {
    stride = positions ? 2 : 1;
    pool = new int[64 + room + room / 16];
  }

  static boolean isLong(int occurrences) {
    return occurrences >= OCCURRENCES_OF_A_LONG_TEXT;
  }

  /**
   * Call it with the terms that are about to be added, which need not include a long text's. Every
   * id is below {@code termLimit}.
   */
  void prepare(int[] ids, int count, int termLimit) {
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
  }

  /** How many docs have a term of some view. That may include docs that came after the view. */
  int docsSoFar(int id) {
    return countOf(states[id]);
  }

  /** Docs come in their order. */
  void addKeyword(int id, int doc) {
    long[] known = states;
    if (!isLast(known[id], doc)) {
      append(known, id, doc, doc << CODE_BITS, 0);
    }
  }

  /** Adds the occurrences in [from, to). Texts come in their order. */
  void addText(Text text, int[] ids, int[] positions, int from, int to) {
    if (isLong(to - from)) {
      addByTerm(text, positions, longText.chain(ids, from, to, states.length));
      return;
    }
    long[] known = states;
    int first = posting(text.doc, text.gains[0], 1);
    for (int i = from; i < to; i++) {
      long state = known[ids[i]];
      if (isLast(state, text.doc)) {
        repeat(text, endOf(state) - stride, positions[i]);
      } else {
        append(known, ids[i], text.doc, first, positions[i]);
      }
    }
  }

  private void addByTerm(Text text, int[] positions, int termCount) {
    int[] ids = longText.ids();
    prepare(ids, termCount, 0);
    long[] known = states;
    int once = posting(text.doc, text.gains[0], 1);
    for (int i = 0; i < termCount; i++) {
      int first = longText.takeFirst(ids[i]);
      if (longText.after(first) == TextTerms.NONE && !isLast(known[ids[i]], text.doc)) {
        append(known, ids[i], text.doc, once, positions[first]);
      } else {
        addRun(text, ids[i], positions, first);
      }
    }
  }

  /** Adds all of a term's occurrences in a long text. An earlier field may have had it too. */
  private void addRun(Text text, int id, int[] positions, int first) {
    long[] known = states;
    if (!isLast(known[id], text.doc)) {
      append(known, id, text.doc, text.doc << CODE_BITS, Positions.NONE);
    }
    int[] ints = pool;
    int address = endOf(known[id]) - stride;
    int eighths = eighthsOf(ints[address]);
    int counted = 0;
    repeats.start(ints[address + 1]);
    for (int at = first; at != TextTerms.NONE; at = longText.after(at)) {
      repeats.add(positions[at]);
      if (counted < MOST_OCCURRENCES) {
        eighths += text.gains[counted++];
      }
    }
    ints[address] = posting(text.doc, eighths, counted);
    ints[address + 1] = repeats.finish();
  }

  private static int eighthsOf(int posting) {
    return EIGHTHS * (posting & CODE_MASK) - (posting >>> EXCESS_SHIFT & (EIGHTHS - 1));
  }

  void addMarker(int id, Text text, int code) {
    long[] known = states;
    if (isLast(known[id], text.doc)) {
      int address = endOf(known[id]) - stride;
      pool[address] |= WholeFields.ANY_PRINT;
      addPosition(pool, address, text.start);
    } else {
      append(known, id, text.doc, text.doc << CODE_BITS | code, text.start);
    }
  }

  private static boolean isLast(long state, int doc) {
    return lastDocOf(state) == doc && state != 0;
  }

  private int posting(int doc, int eighths, int occurrences) {
    int bounded = Math.min(eighths, EIGHTHS * Yardstick.TOP_CODE);
    int code = Math.ceilDiv(bounded, EIGHTHS);
    ceiling = Math.max(ceiling, code);
    return occurrences << OCCURRENCES_SHIFT
        | (EIGHTHS * code - bounded) << EXCESS_SHIFT
        | doc << CODE_BITS
        | code;
  }

  private void append(long[] known, int id, int doc, int posting, int position) {
    int end = endOf(known[id]);
    int held = countOf(known[id]);
    if (Integer.bitCount(held + FIRST) == 1) {
      end = addSlice(id, end, held);
    }
    int[] ints = pool;
    ints[end] = posting;
    if (stride == 2) {
      ints[end + 1] = position;
    }
    VarHandle.storeStoreFence();
    known[id] = ((long) (end + stride) << END_SHIFT) | ((long) (held + 1) << COUNT_SHIFT) | doc;
  }

  private void repeat(Text text, int address, int position) {
    int[] ints = pool;
    int posting = ints[address];
    int before =
        Positions.newest(ints[address + 1], repeats.bytes()) < text.start
            ? 0
            : posting >>> OCCURRENCES_SHIFT;
    if (before < MOST_OCCURRENCES) {
      ints[address] = posting(text.doc, eighthsOf(posting) + text.gains[before], before + 1);
    }
    addPosition(ints, address, position);
  }

  private void addPosition(int[] ints, int address, int position) {
    int packed = Positions.with(ints[address + 1], position);
    if (packed != Positions.NO_ROOM) {
      ints[address + 1] = packed;
      return;
    }
    repeats.start(ints[address + 1]);
    repeats.add(position);
    ints[address + 1] = repeats.finish();
  }

  private int addSlice(int id, int link, int held) {
    int slice = used;
    used += (held + FIRST) * stride + 1;
    verify(used < MAX_INTS, "an overlay is too large");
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

  Extent extent(int maxDoc) {
    return new Extent(maxDoc, listing, terms, repeats.bytes(), ceiling);
  }

  /** The term's postings as they were, for any thread; null if it had none. */
  @Nullable Postings find(int id, Extent extent) {
    long[] known = states;
    long state = id >= 0 && id < known.length ? known[id] : 0;
    if (state == 0) {
      return null;
    }
    VarHandle.loadLoadFence();
    PostingList list =
        PostingList.of(pool, firstSlices[id], stride, countOf(state), extent.repeats);
    ListPostings all = new HeapPostings(list, countOf(state), extent.ceiling, list);
    if (lastDocOf(state) < extent.maxDoc) {
      return all;
    }
    int count = all.seek(extent.maxDoc);
    return count == 0 ? null : new HeapPostings(list, count, extent.ceiling, list);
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

  int used() {
    return used;
  }

  long bytes() {
    return (long) Integer.BYTES * (used + 2L * terms + 3L * states.length)
        + repeats.bytes().length
        + longText.bytes();
  }
}
