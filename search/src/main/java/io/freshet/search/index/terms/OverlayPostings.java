package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;

/** Walks one term's postings in an overlay. */
final class OverlayPostings extends PlainPostings {
  private final PostingList postings;
  private final boolean hasFrequencies;
  private final boolean hasPositions;
  private final int[] repeats;
  private int index = -1;
  private int doc = -1;

  /** The positions of one doc, last first. */
  private int[] positions = IntsRef.EMPTY_INTS;

  private int positionCount;
  private int positionsLeft;
  private int positionsDoc = -1;

  OverlayPostings(PostingList postings, TermField field, int[] repeats) {
    this.postings = postings;
    this.hasFrequencies = field.hasFrequencies();
    this.hasPositions = field.hasPositions();
    this.repeats = repeats;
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

  @Override
  public void intoBitSet(int upTo, FixedBitSet docs, int offset) {
    int end = postings.firstAtOrAfter(upTo, index);
    for (int at = index; at < end; at++) {
      docs.set(postings.doc(at) - offset);
    }
    moveTo(end);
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
    if (frequency < PostingPool.MAX_FREQUENCY || !hasPositions) {
      return frequency;
    }
    loadPositions();
    return positionCount;
  }

  @Override
  public int nextPosition() {
    if (!hasPositions) {
      return -1;
    }
    loadPositions();
    return positions[--positionsLeft];
  }

  private void loadPositions() {
    if (positionsDoc != doc) {
      positionsDoc = doc;
      positionCount = 0;
      int link = postings.positions(index);
      for (; link < 0; link = repeats[~link + 1]) {
        push(repeats[~link]);
      }
      push(link);
      positionsLeft = positionCount;
    }
  }

  private void push(int position) {
    positions = ArrayUtil.grow(positions, positionCount + 1);
    positions[positionCount++] = position;
  }
}
