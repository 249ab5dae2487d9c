package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.DiskSegment.INT;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Postings as a list of entries, in a file or on the heap. */
public final class ListPostings extends Postings {
  private static final int ENTRIES_PER_LINE = 16;
  private static final int LEAST_INTERPOLATED = 8 * ENTRIES_PER_LINE;

  private final @Nullable MemorySegment file;
  private final long offset;
  private final PostingList heap;

  /** Where the last search ended. It is only a hint, so threads may race for it. */
  private int hint;

  ListPostings(MemorySegment file, long offset, int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
    this.file = file;
    this.offset = offset;
    this.heap = PostingList.EMPTY;
  }

  ListPostings(PostingList heap, int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
    this.file = null;
    this.offset = 0;
    this.heap = heap;
  }

  private int entry(int index) {
    return file != null ? file.get(INT, offset + (long) Integer.BYTES * index) : heap.entry(index);
  }

  /** The first index from {@code from} on whose doc is not below this one, or the count. */
  private int seek(int doc, int from) {
    long target = (long) doc << CODE_BITS;
    int low = from;
    int step = 1;
    while (low + step <= count && entry(low + step - 1) < target) {
      low += step;
      step *= 2;
    }
    for (int length = Math.min(count, low + step - 1) - low; length > 0; length >>>= 1) {
      low += entry(low + (length >>> 1)) < target ? length - (length >>> 1) : 0;
    }
    return low;
  }

  /** The index of its first doc that is not below this one, or its size. */
  public int seek(int doc) {
    int from = hint;
    int index = seek(doc, from == 0 || entry(from - 1) >>> CODE_BITS >= doc ? startFor(doc) : from);
    hint = index;
    return index;
  }

  /** An index with only lower docs before it, close to the doc's own if docs are spread evenly. */
  private int startFor(int doc) {
    if (count < LEAST_INTERPOLATED) {
      return 0;
    }
    int start = (int) Math.min(count, (long) count * doc / ((entry(count - 1) >>> CODE_BITS) + 1));
    for (int step = ENTRIES_PER_LINE;
        start > 0 && entry(start - 1) >>> CODE_BITS >= doc;
        step *= 2) {
      start = Math.max(0, start - step);
    }
    return start;
  }

  @Override
  int indexOf(int doc) {
    int index = seek(doc);
    return index < count && entry(index) >>> CODE_BITS == doc ? index : -1;
  }

  @Override
  int read(int first, int previousDoc, int[] entries) {
    int read = Math.min(entries.length, count - first);
    if (file != null) {
      MemorySegment.copy(file, INT, offset + (long) Integer.BYTES * first, entries, 0, read);
      return read;
    }
    for (int i = 0; i < read; i++) {
      entries[i] = entry(first + i);
    }
    return read;
  }

  /**
   * Appends the docs of the entries in [first, end) that have at least a code, and returns where
   * they end.
   */
  public int appendDocs(int first, int end, int leastCode, int[] docs, int at) {
    int next = at;
    for (int index = first; index < end; index++) {
      int entry = entry(index);
      docs[next] = entry >>> CODE_BITS;
      next += (leastCode - 1 - (entry & CODE_MASK)) >>> (Integer.SIZE - 1);
    }
    return next;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    int first = seek(base);
    int end = seek(base + WINDOW, first);
    for (int index = first; index < end; index++) {
      int doc = entry(index) >>> CODE_BITS;
      window[(doc - base) >>> 6] |= 1L << doc;
    }
    return end > first;
  }

  @Override
  public void codes(int[] docs, int length, int[] codes) {
    for (int i = 0; i < length; i++) {
      int index = indexOf(docs[i]);
      codes[i] = index < 0 ? 0 : entry(index) & CODE_MASK;
    }
  }

  @Override
  public List<Tier> tiers() {
    return file == null ? List.of() : tiersAt(file, offset + (long) Integer.BYTES * count);
  }

  @Override
  public void addBlockBounds(int base, float scale, float[] bounds) {
    int first = seek(base);
    int end = seek(base + WINDOW, first);
    for (int index = first, block = -1, highest = 0; index < end; index++) {
      int entry = entry(index);
      int own = ((entry >>> CODE_BITS) - base) >>> 6;
      int before = own == block ? highest : 0;
      highest = Math.max(before, entry & CODE_MASK);
      bounds[own] += scale * (highest - before);
      block = own;
    }
  }

  @Override
  public long walkCost() {
    return count;
  }
}
