package io.freshet.search.index.terms;

import java.io.IOException;
import org.apache.lucene.util.IntsRefBuilder;

/** One term's postings in a {@link PostingPool}, and the gaps between its positions. */
final class PostingList extends NumberLists {

  private final int[] pool;

  /** By slice, where the posting of index 0 would be if the slice reached back to it. */
  private final int[] origins;

  private final int stride;
  private final int entryMask;
  private final byte[] repeats;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  private PostingList(int[] pool, int[] origins, int stride, int entryMask, byte[] repeats) {
    this.pool = pool;
    this.origins = origins;
    this.stride = stride;
    this.entryMask = entryMask;
    this.repeats = repeats;
  }

  static PostingList of(int[] pool, int firstSlice, int stride, int count, byte[] repeats) {
    int[] origins = new int[sliceOf(count - 1) + 1];
    origins[0] = firstSlice;
    for (int slice = 1; slice < origins.length; slice++) {
      int before = ((PostingPool.FIRST << slice) - PostingPool.FIRST) * stride;
      origins[slice] = pool[origins[slice - 1] + before] - before;
    }
    return new PostingList(pool, origins, stride, PostingPool.ENTRY_MASK, repeats);
  }

  /** Bare entries, in one array. */
  static PostingList ofEntries(int[] entries) {
    return new PostingList(entries, new int[sliceOf(entries.length) + 1], 1, -1, new byte[0]);
  }

  /**
   * The first so many postings of text by their docs' sections, for one who only reads them
   * through. Taking each from its place in turn would miss the cache every time.
   *
   * @param moves by doc, as {@link DocOrder} has them
   * @param room for two ints a posting; the result lies in it
   */
  PostingList bySection(int count, int[] moves, int[] room) {
    int[] next = new int[DocOrder.SECTIONS];
    for (int i = 0; i < count; i++) {
      next[DocOrder.sectionOf(moves[entry(i) >>> Postings.CODE_BITS])] += stride;
    }
    for (int section = 0, start = 0; section < next.length; section++) {
      int size = next[section];
      next[section] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      int section = DocOrder.sectionOf(moves[entry(i) >>> Postings.CODE_BITS]);
      int to = next[section];
      next[section] = to + stride;
      room[to] = entry(i);
      room[to + 1] = pool[address(i) + 1];
    }
    return new PostingList(room, new int[origins.length], stride, -1, repeats);
  }

  private static int sliceOf(int index) {
    return Integer.numberOfLeadingZeros(PostingPool.FIRST)
        - Integer.numberOfLeadingZeros(index + PostingPool.FIRST);
  }

  private int address(int index) {
    return origins[sliceOf(index)] + index * stride;
  }

  int entry(int index) {
    return pool[address(index)] & entryMask;
  }

  /** Copies the entries in [first, end), a slice at a time. */
  void copyEntries(int first, int end, int[] into, int at) {
    for (int from = first, to; from < end; from = to) {
      int slice = sliceOf(from);
      to = Math.min(end, (PostingPool.FIRST << (slice + 1)) - PostingPool.FIRST);
      for (int index = from, origin = origins[slice]; index < to; index++) {
        into[at + index - first] = pool[origin + index * stride] & entryMask;
      }
    }
  }

  @Override
  void copy(int first, int[] newDocs, int count, ListsWriter out) throws IOException {
    int sum = 0;
    for (int i = 0; i < count && repeats.length > 0; i++) {
      // Without a branch, which would keep the cache misses from overlapping.
      int held = pool[address(first + i) + 1];
      sum += repeats[~held & (held >> 31)];
    }
    touched = sum;
    for (int i = 0; i < count; i++) {
      int held = pool[address(first + i) + 1];
      if (newDocs[i] < 0) {
        continue;
      }
      if (Positions.isOne(held)) {
        out.addOne(held);
      } else if (held < 0 && Repeats.older(repeats, ~held) == Positions.NONE) {
        out.addEncoded(repeats, Repeats.startOfGaps(repeats, ~held));
      } else {
        read(first + i, out.numbers);
        out.addNumbers();
      }
    }
  }

  @Override
  void read(int index, IntsRefBuilder into) {
    int newest = pool[address(index) + 1];
    if (Positions.isOne(newest)) {
      into.clear();
      into.append(newest);
      return;
    }
    Positions.readGaps(newest, repeats, into);
  }
}
