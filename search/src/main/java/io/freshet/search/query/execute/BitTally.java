package io.freshet.search.query.execute;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts a facet of few buckets in one segment, by the bit sets that filters for those buckets
 * have. It reads no column and keeps no match.
 */
final class BitTally {
  /** Each takes one of a shard's bit sets. */
  static final int MOST_BUCKETS = 32;

  private final DocBits[] buckets;
  private final long[] counts;

  private BitTally(DocBits[] buckets, long[] counts) {
    this.buckets = buckets;
    this.counts = counts;
  }

  /**
   * Null if a bit set is missing. Asking for it has it made for later views.
   *
   * @param counts by bucket, to which it adds
   */
  static @Nullable BitTally of(long[] counts, IntFunction<@Nullable DocSet> docsOfBucket) {
    if (counts.length == 0 || counts.length > MOST_BUCKETS) {
      return null;
    }
    DocBits[] buckets = new DocBits[counts.length];
    int found = 0;
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (docsOfBucket.apply(bucket) instanceof DocBits docs) {
        buckets[found++] = docs;
      }
    }
    return found == counts.length ? new BitTally(buckets, counts) : null;
  }

  void count(int[] docs, int count) {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      counts[bucket] += buckets[bucket].countAmong(docs, count);
    }
  }

  void count(long[] window, int base, int docs) {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      counts[bucket] += buckets[bucket].countAmong(window, base, docs);
    }
  }
}
