package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocSet;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.IntsRef;

/** Postings as a list of entries, which a search can walk. */
public abstract sealed class ListPostings extends Postings permits HeapPostings, PackedPostings {
  private static final ThreadLocal<IntsRef> WINDOW_ENTRIES =
      ThreadLocal.withInitial(() -> new IntsRef(WINDOW));

  ListPostings(int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
  }

  /** Copies the entries in [first, end). It is quickest just after a seek to the first. */
  abstract void copy(int first, int end, int[] entries, int at);

  @Override
  final void copy(int first, int end, int previousDoc, int[] entries) {
    copy(first, end, entries, 0);
  }

  /**
   * Appends the docs of the entries in [first, end) that have at least a code, and returns where
   * they end.
   */
  public final int appendDocs(int first, int end, int leastCode, int[] docs, int at) {
    copy(first, end, docs, at);
    int next = at;
    for (int i = at; i < at + end - first; i++) {
      int entry = docs[i];
      docs[next] = entry >>> CODE_BITS;
      next += (leastCode - 1 - (entry & CODE_MASK)) >>> (Integer.SIZE - 1);
    }
    return next;
  }

  /** As {@link #inBatches(ObjIntConsumer)} for the docs in [from, to). It must ask for no more. */
  final void inBatches(int from, int to, ObjIntConsumer<int[]> each) {
    int[] entries = WINDOW_ENTRIES.get().ints;
    for (int first = seek(from), end = seekOnward(to); first < end; first += entries.length) {
      int length = Math.min(entries.length, end - first);
      copy(first, first + length, entries, 0);
      each.accept(entries, length);
    }
  }

  /** As {@link #codes}, by passing over its entries from the first of the docs to the last. */
  final void mergeCodes(int[] docs, int length, int[] codes) {
    Arrays.fill(codes, 0, length, 0);
    int[] entries = WINDOW_ENTRIES.get().ints;
    int first = seek(docs[0]);
    int end = seekOnward(docs[length - 1] + 1);
    for (int at = 0; first < end; first += entries.length) {
      int read = Math.min(entries.length, end - first);
      copy(first, first + read, entries, 0);
      for (int i = 0; i < read && at < length; ) {
        int order = docs[at] - (entries[i] >>> CODE_BITS);
        codes[at] |= entries[i] & CODE_MASK & ~((order | -order) >> (Integer.SIZE - 1));
        at += (order - 1) >>> (Integer.SIZE - 1);
        i += -order >>> (Integer.SIZE - 1);
      }
    }
  }

  /** Its entries in a window, in an array that holds until this thread asks again. */
  private IntsRef entriesFrom(int base) {
    IntsRef entries = WINDOW_ENTRIES.get();
    int first = seek(base);
    int end = seekOnward(base + WINDOW);
    copy(first, end, entries.ints, 0);
    entries.length = end - first;
    return entries;
  }

  @Override
  public final boolean addTo(long[] window, int base) {
    IntsRef entries = entriesFrom(base);
    for (int i = 0; i < entries.length; i++) {
      int doc = entries.ints[i] >>> CODE_BITS;
      window[(doc - base) >>> 6] |= 1L << doc;
    }
    return entries.length > 0;
  }

  @Override
  public final void addBlockBounds(int base, float scale, float[] bounds) {
    IntsRef entries = entriesFrom(base);
    for (int i = 0, block = -1, highest = 0; i < entries.length; i++) {
      int entry = entries.ints[i];
      int own = ((entry >>> CODE_BITS) - base) >>> 6;
      int before = own == block ? highest : 0;
      highest = Math.max(before, entry & CODE_MASK);
      bounds[own] += scale * (highest - before);
      block = own;
    }
  }

  @Override
  public final DocSet forWalking() {
    return new ListWalk(this);
  }

  @Override
  public final long walkCost() {
    return count;
  }
}
