package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** One field of an overlay. The writer gives it the terms of the newest document. */
public final class OverlayField {
  /** Terms are added this many at a time, for {@link TermTable#prefetch}. */
  private static final int BATCH = 64;

  final TermField field;
  private final TermTable table;
  private final TermOrder order;
  private byte[] norms = {};

  /**
   * Positions of terms that a doc has more than once. Each pair is a position and what {@link
   * PostingList#positions} gave before it was added.
   */
  private int[] repeats = {};

  private int repeatsUsed;
  private int occurrenceCount;
  private int docCount;

  private int doc;
  private int position;
  private int length;

  private final int[] hashes = new int[BATCH];
  private final int[] positions = new int[BATCH];
  private int[] keys = {};
  private int keysUsed;
  private int waiting;

  OverlayField(TermField field, @Nullable OverlayField previous) {
    this.field = field;
    table = new TermTable(field.hasPositions(), previous == null ? null : previous.table);
    order = new TermOrder(table);
  }

  void start(int newDoc) {
    doc = newDoc;
    position = -1;
    length = 0;
  }

  /**
   * @param step how far the term is from the one before; 0 puts it at the same position
   */
  public void add(byte[] term, int from, int to, int step) {
    int size = TermKeys.size(to - from);
    keys = ArrayUtil.grow(keys, keysUsed + size);
    TermKeys.write(term, from, to, keys, keysUsed);
    position += step;
    length += Integer.signum(step);
    hashes[waiting] = TermKeys.hash(keys, keysUsed);
    positions[waiting] = position;
    keysUsed += size;
    if (++waiting == BATCH) {
      addWaiting();
    }
  }

  private void addWaiting() {
    table.prefetch(hashes, waiting);
    boolean hasPositions = field.hasPositions();
    for (int i = 0, at = 0; i < waiting; i++, at += TermKeys.size(keys[at])) {
      int posting = table.add(keys, at, hashes[i], doc, positions[i]);
      if (posting != 0 && hasPositions) {
        addRepeat(table.pool(), posting + 1, positions[i]);
      }
    }
    occurrenceCount += waiting;
    waiting = 0;
    keysUsed = 0;
  }

  private void addRepeat(int[] pool, int link, int repeatAt) {
    repeats = ArrayUtil.grow(repeats, repeatsUsed + 2);
    repeats[repeatsUsed] = repeatAt;
    repeats[repeatsUsed + 1] = pool[link];
    pool[link] = ~repeatsUsed;
    repeatsUsed += 2;
  }

  void finish() {
    addWaiting();
    if (position >= 0) {
      docCount++;
      norms = ArrayUtil.grow(norms, doc + 1);
      norms[doc] = SmallFloat.intToByte4(length);
    }
  }

  long bytes() {
    return table.bytes() + norms.length + (long) Integer.BYTES * repeats.length;
  }

  /** The field as it is now, for any thread; null if it has no terms. */
  @Nullable OverlayTerms freeze(int maxDoc) {
    if (docCount == 0) {
      return null;
    }
    long total = field.hasFrequencies() ? occurrenceCount : table.postings();
    return new OverlayTerms(
        field,
        table,
        order,
        new OverlayTerms.Extent(
            maxDoc, table.listing(), norms, repeats, docCount, table.postings(), total));
  }
}
