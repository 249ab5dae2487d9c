package io.freshet.search.index.terms;

/** A list of whole entries on the heap: an overlay's, or one that a search has worked out. */
final class HeapPostings extends ListPostings {
  private static final int ENTRIES_PER_LINE = 16;
  private static final int LEAST_INTERPOLATED = 8 * ENTRIES_PER_LINE;

  private final PostingList entries;

  /** Where the last search ended. It is only a hint, so threads may race for it. */
  private int hint;

  HeapPostings(PostingList entries, int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
    this.entries = entries;
  }

  /** The first so many entries of an array, without positions. */
  HeapPostings(int[] entries, int count, int ceiling) {
    this(PostingList.ofEntries(entries), count, ceiling, NumberLists.NONE);
  }

  private int docAt(int index) {
    return entries.entry(index) >>> CODE_BITS;
  }

  /** The first index from {@code from} on whose doc is not below this one, or the count. */
  private int seek(int doc, int from) {
    int low = from;
    int step = 1;
    while (low + step <= count && docAt(low + step - 1) < doc) {
      low += step;
      step *= 2;
    }
    for (int length = Math.min(count, low + step - 1) - low; length > 0; length >>>= 1) {
      low += docAt(low + (length >>> 1)) < doc ? length - (length >>> 1) : 0;
    }
    return low;
  }

  @Override
  public int seek(int doc) {
    int from = hint;
    int index = seek(doc, from == 0 || docAt(from - 1) >= doc ? startFor(doc) : from);
    hint = index;
    return index;
  }

  /** An index with only lower docs before it, close to the doc's own if docs are spread evenly. */
  private int startFor(int doc) {
    if (count < LEAST_INTERPOLATED) {
      return 0;
    }
    int start = (int) Math.min(count, (long) count * doc / (docAt(count - 1) + 1));
    for (int step = ENTRIES_PER_LINE; start > 0 && docAt(start - 1) >= doc; step *= 2) {
      start = Math.max(0, start - step);
    }
    return start;
  }

  @Override
  public int indexOf(int doc) {
    int index = seek(doc);
    return index < count && docAt(index) == doc ? index : -1;
  }

  @Override
  void copy(int first, int end, int[] into, int at) {
    entries.copyEntries(first, end, into, at);
  }

  @Override
  public void codes(int[] docs, int length, int[] codes) {
    if (length > count) {
      mergeCodes(docs, length, codes);
      return;
    }
    for (int i = 0; i < length; i++) {
      int index = indexOf(docs[i]);
      codes[i] = index < 0 ? 0 : entries.entry(index) & CODE_MASK;
    }
  }
}
