package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocBits;

/**
 * A segment at one moment, for any thread.
 *
 * @param ordinals by doc; for a doc that does not count, some valid ordinal
 * @param docs the docs that count
 * @param hidden further docs, which count where hidden items are included
 */
public record SegmentView(
    int id, int maxDoc, Dictionary dictionary, int[] ordinals, DocBits docs, DocBits hidden) {
  /** The same, with its hidden docs among those that count. */
  public SegmentView withHidden() {
    return hidden.size() == 0 ? this : withDocs(docs.union(hidden));
  }

  /** The same, in which exactly these docs count. */
  public SegmentView withDocs(DocBits counting) {
    return new SegmentView(
        id, maxDoc, dictionary, ordinals, counting, new DocBits.Builder().freeze());
  }
}
