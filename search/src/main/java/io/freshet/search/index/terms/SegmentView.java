package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocBits;
import java.util.LinkedHashMap;
import java.util.Map;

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

  /**
   * Each stored dictionary that has some of its terms, with the share of its docs that count here.
   */
  public Map<Dictionary, Double> shares() {
    Map<Dictionary, Double> shares = new LinkedHashMap<>();
    shares.put(
        dictionary instanceof JoinedTerms joined ? joined.sources[0] : dictionary,
        (double) docs.size() / maxDoc);
    if (dictionary instanceof JoinedTerms joined) {
      joined.addShares(docs.size(), shares);
    }
    return shares;
  }

  SegmentView withDictionary(Dictionary other) {
    return new SegmentView(id, maxDoc, other, ordinals, docs, hidden);
  }

  /** The same, in which exactly these docs count. */
  public SegmentView withDocs(DocBits counting) {
    return new SegmentView(
        id, maxDoc, dictionary, ordinals, counting, new DocBits.Builder().freeze());
  }
}
