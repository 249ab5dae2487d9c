package io.freshet.search.query.execute;

import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import java.util.List;

/**
 * Counts a facet of few buckets 64 matches at a time, by the bit sets that filters for those
 * buckets have. It reads no column, so it pays once the matches are many.
 */
final class BitTally {
  /** Each takes one of a shard's bit sets. */
  static final int MOST_BUCKETS = 32;

  /** Reading one match's column costs as much as a bucket's bits of so many docs. */
  private static final int BITS_PER_MATCH = 32_768;

  private final List<Condition> buckets;
  private final long[] counts;

  BitTally(List<ItemFilter> buckets, long[] counts, Deadline deadline) {
    this.buckets = buckets.stream().map(at -> FilterConditions.passing(at, deadline)).toList();
    this.counts = counts;
  }

  /**
   * Counts the segment's matches and says so, unless that would not pay or a bit set is missing.
   */
  boolean count(Segment segment, DocBits matches) {
    if (buckets.size() > MOST_BUCKETS
        || matches.size() * BITS_PER_MATCH < (long) segment.maxDoc() * buckets.size()) {
      return false;
    }
    List<DocSet> sets = buckets.stream().map(bucket -> bucket.in(segment)).toList();
    if (!sets.stream().allMatch(DocBits.class::isInstance)) {
      return false;
    }
    for (int bucket = 0; bucket < sets.size(); bucket++) {
      counts[bucket] += matches.countShared((DocBits) sets.get(bucket));
    }
    return true;
  }
}
