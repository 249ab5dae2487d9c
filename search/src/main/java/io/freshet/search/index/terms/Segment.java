package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocBits;
import java.util.OptionalLong;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The writer's account of an overlay or a stored segment: whose each doc is, and if it counts. */
final class Segment {
  /** Where the postings are. */
  sealed interface Contents permits Overlay, DiskSegment {
    Dictionary dictionary(int maxDoc);
  }

  final int id;
  final Contents contents;
  private int[] ordinals;
  private int maxDoc;

  /** Docs that no later one has replaced, and those of them that queries see. */
  private FixedBitSet current;

  private final DocBits.Builder shown = new DocBits.Builder();
  private final DocBits.Builder hidden = new DocBits.Builder();
  private int currentCount;
  private @Nullable SegmentView view;

  private OptionalLong firstSeenNanos = OptionalLong.empty();

  /** A segment in which no doc counts yet. */
  Segment(int id, Contents contents, int[] ordinals) {
    this.id = id;
    this.contents = contents;
    this.ordinals = ordinals;
    maxDoc = ordinals.length;
    current = new FixedBitSet(maxDoc);
  }

  int maxDoc() {
    return maxDoc;
  }

  void seenAt(long nowNanos) {
    if (firstSeenNanos.isEmpty()) {
      firstSeenNanos = OptionalLong.of(nowNanos);
    }
  }

  long ageNanos(long nowNanos) {
    return nowNanos - firstSeenNanos.orElse(nowNanos);
  }

  int ordinal(int doc) {
    return ordinals[doc];
  }

  /**
   * Gives each doc that no item has claimed the ordinal of the doc before it. It then passes the
   * filters that its section does, whose windows stay full or empty.
   */
  void fillVacancies(int docOfOrdinalZero) {
    for (int doc = 1; doc < maxDoc; doc++) {
      if (ordinals[doc] == 0 && doc != docOfOrdinalZero) {
        ordinals[doc] = ordinals[doc - 1];
      }
    }
  }

  int currentCount() {
    return currentCount;
  }

  /** About what its current docs take on the disk; 0 for an overlay. */
  long currentBytes() {
    return contents instanceof DiskSegment stored
        ? stored.bytes() * currentCount / Math.max(1, maxDoc)
        : 0;
  }

  /** Makes room for one more doc in an overlay, and returns its id. */
  int addDoc() {
    ordinals = ArrayUtil.grow(ordinals, maxDoc + 1);
    current = FixedBitSet.ensureCapacity(current, maxDoc);
    return maxDoc++;
  }

  /** Makes a doc its item's current one. */
  void assign(int doc, int ordinal, Audience audience) {
    ordinals[doc] = ordinal;
    current.set(doc);
    currentCount++;
    show(doc, audience);
  }

  /** As {@link #assign}, while the segment is opened. {@link #showAllClaimed} must follow. */
  void claim(int doc, int ordinal) {
    ordinals[doc] = ordinal;
    current.set(doc);
  }

  void showAllClaimed() {
    currentCount = current.cardinality();
    for (int doc = 0; doc < maxDoc; doc += Long.SIZE) {
      shown.setWord(doc, current.getBits()[doc / Long.SIZE]);
    }
  }

  void discard(int doc) {
    current.clear(doc);
    currentCount--;
    show(doc, Audience.NONE);
  }

  void show(int doc, Audience audience) {
    shown.set(doc, audience == Audience.ALL);
    hidden.set(doc, audience == Audience.PRIVILEGED);
    view = null;
  }

  Audience audience(int doc) {
    return shown.get(doc) ? Audience.ALL : hidden.get(doc) ? Audience.PRIVILEGED : Audience.NONE;
  }

  /** Some of the items whose current documents are here. */
  int[] currentItems(int most) {
    int[] items = new int[Math.min(most, currentCount)];
    for (int i = 0, doc = -1; i < items.length; i++) {
      doc = current.nextSetBit(doc + 1);
      items[i] = ordinals[doc];
    }
    return items;
  }

  /** The docs that queries see now. */
  SegmentView view() {
    if (view == null) {
      view = freeze(shown.freeze());
    }
    return view;
  }

  /** The docs that a drain or a merge must keep. */
  SegmentView currentDocs() {
    DocBits.Builder docs = new DocBits.Builder();
    for (int doc = 0; doc < maxDoc; doc += Long.SIZE) {
      docs.setWord(doc, current.getBits()[doc / Long.SIZE]);
    }
    return freeze(docs.freeze());
  }

  private SegmentView freeze(DocBits docs) {
    return new SegmentView(
        id, maxDoc, contents.dictionary(maxDoc), ordinals, docs, hidden.freeze());
  }
}
