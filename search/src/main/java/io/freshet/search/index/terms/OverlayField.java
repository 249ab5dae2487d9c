package io.freshet.search.index.terms;

import java.util.Arrays;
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

  /** If the field has positions: for each occurrence, its position and the one before it. */
  private int[] occurrences = {};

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
    if (hasPositions && occurrences.length < 2 * (occurrenceCount + waiting)) {
      occurrences = Arrays.copyOf(occurrences, 4 * (occurrenceCount + waiting));
    }
    for (int i = 0, at = 0; i < waiting; i++, at += TermKeys.size(keys[at])) {
      int previous = table.add(keys, at, hashes[i], doc, occurrenceCount);
      if (hasPositions) {
        occurrences[2 * occurrenceCount] = positions[i];
        occurrences[2 * occurrenceCount + 1] = previous;
      }
      occurrenceCount++;
    }
    waiting = 0;
    keysUsed = 0;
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
    return table.bytes() + norms.length + (long) Integer.BYTES * occurrences.length;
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
            maxDoc, table.listing(), norms, occurrences, docCount, table.postings(), total));
  }
}
