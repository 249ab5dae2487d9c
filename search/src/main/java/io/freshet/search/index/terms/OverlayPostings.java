package io.freshet.search.index.terms;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Walks one term's postings in an overlay. */
final class OverlayPostings extends PostingsEnum {
  private final PostingList postings;
  private final boolean hasFrequencies;
  private final boolean hasPositions;
  private final int[] occurrences;
  private int index = -1;
  private int doc = -1;

  /** The positions of one doc that are still to be read, last first. */
  private int[] positions = IntsRef.EMPTY_INTS;

  private int positionsLeft;
  private int positionsDoc = -1;

  OverlayPostings(PostingList postings, TermField field, int[] occurrences) {
    this.postings = postings;
    this.hasFrequencies = field.hasFrequencies();
    this.hasPositions = field.hasPositions();
    this.occurrences = occurrences;
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int nextDoc() {
    return moveTo(index + 1);
  }

  @Override
  public int advance(int target) {
    return moveTo(postings.firstAtOrAfter(target, index + 1));
  }

  private int moveTo(int newIndex) {
    index = newIndex;
    doc = index < postings.count() ? postings.doc(index) : NO_MORE_DOCS;
    return doc;
  }

  @Override
  public long cost() {
    return postings.count();
  }

  @Override
  public int freq() {
    int frequency = hasFrequencies ? postings.frequency(index) : 1;
    if (frequency < TermTable.COUNT_MASK || !hasPositions) {
      return frequency;
    }
    int counted = 0;
    for (int at = postings.lastOccurrence(index); at != TermTable.NO_OCCURRENCE; at = before(at)) {
      counted++;
    }
    return counted;
  }

  @Override
  public int nextPosition() {
    if (!hasPositions) {
      return -1;
    }
    if (positionsDoc != doc) {
      positionsDoc = doc;
      positionsLeft = 0;
      for (int at = postings.lastOccurrence(index);
          at != TermTable.NO_OCCURRENCE;
          at = before(at)) {
        positions = ArrayUtil.grow(positions, positionsLeft + 1);
        positions[positionsLeft++] = occurrences[2 * at];
      }
    }
    return positions[--positionsLeft];
  }

  private int before(int occurrence) {
    return occurrences[2 * occurrence + 1];
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
