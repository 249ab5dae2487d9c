package io.freshet.search.index.terms;

import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;

/**
 * A segment at one moment, for any thread.
 *
 * @param postings has every doc that was ever added, whether it counts or not
 * @param ordinals by doc; for a doc that does not count, some valid ordinal
 * @param docs the docs that count
 */
public record SegmentView(int id, LeafReader postings, int[] ordinals, FixedBitSet docs) {
  public int maxDoc() {
    return docs.length();
  }
}
