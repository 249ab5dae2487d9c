package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** One field of an overlay. The writer gives it the terms of the newest document. */
public final class OverlayField {
  /** With the slack of arrays that double. */
  private static final int BYTES_PER_POSTING = 12;

  private static final int BYTES_PER_POSITION = 6;

  private final TermField field;
  private final boolean hasPositions;
  private final TermTable table = new TermTable();
  private byte[] norms = {};
  private int docCount;
  private long postings;
  private long occurrences;
  private int doc;
  private int position;
  private int length;

  OverlayField(TermField field) {
    this.field = field;
    this.hasPositions = field.hasPositions();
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
    TermPostings held = table.getOrAdd(term, from, to);
    if (held.add(doc)) {
      postings++;
    }
    occurrences++;
    position += step;
    if (hasPositions) {
      held.addPosition(position);
    }
    length += Integer.signum(step);
  }

  void finish() {
    if (position >= 0) {
      docCount++;
      norms = ArrayUtil.grow(norms, doc + 1);
      norms[doc] = SmallFloat.intToByte4(length);
    }
  }

  long bytes() {
    return table.bytes()
        + postings * BYTES_PER_POSTING
        + (hasPositions ? occurrences * BYTES_PER_POSITION : 0);
  }

  /** The field as it is now, for any thread; null if it has no terms. */
  @Nullable OverlayTerms freeze(int maxDoc) {
    if (docCount == 0) {
      return null;
    }
    long total = field.hasFrequencies() ? occurrences : postings;
    return new OverlayTerms(
        field, table, maxDoc, norms, new OverlayTerms.Totals(docCount, postings, total));
  }
}
