package io.freshet.search.index.terms;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Walks one term's postings in an overlay. */
final class OverlayPostings extends PostingsEnum {
  private final TermPostings.Slice postings;
  private final boolean hasFrequencies;
  private final boolean hasPositions;
  private int index = -1;
  private int doc = -1;
  private int positionsRead;

  OverlayPostings(TermPostings.Slice postings, TermField field) {
    this.postings = postings;
    this.hasFrequencies = field.hasFrequencies();
    this.hasPositions = field.hasPositions();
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
    positionsRead = 0;
    doc = index < postings.count() ? postings.doc(index) : NO_MORE_DOCS;
    return doc;
  }

  @Override
  public long cost() {
    return postings.count();
  }

  @Override
  public int freq() {
    return hasFrequencies
        ? postings.occurrencesBefore(index + 1) - postings.occurrencesBefore(index)
        : 1;
  }

  @Override
  public int nextPosition() {
    return hasPositions
        ? postings.positions()[postings.occurrencesBefore(index) + positionsRead++]
        : -1;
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
