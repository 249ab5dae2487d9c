package io.freshet.search.query.execute.count;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.Oddities;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FieldId;
import java.util.Arrays;
import java.util.List;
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
  private final int[][] sizesByWindow;
  private final long[] counts;
  private final Shelf shelf;

  /** By bucket, from the first window on; none if they are not kept. */
  private Oddities @Nullable [] oddities;

  /**
   * Where searches share the buckets' {@link Oddities}.
   *
   * @param facet names the buckets
   */
  record Shelf(SegmentCache cache, Segment segment, Facet facet) {
    private record Buckets(FieldId field, List<Long> edges) {}

    /** Listing them costs about as much as two counts. */
    private static final double SHARE_OF_A_COUNT = 0.5;

    Oddities[] of(DocBits[] buckets) {
      Object identity = segment.contents().dictionary().identity();
      @Nullable Oddities[] kept =
          identity == null
              ? null
              : cache.onceItPays(
                  identity,
                  new Buckets(facet.getField(), facet.getEdgesList()),
                  SHARE_OF_A_COUNT,
                  () -> new Oddities[MOST_BUCKETS],
                  _ -> Arrays.stream(buckets).mapToLong(Oddities::bytes).sum());
      if (kept == null) {
        return new Oddities[0];
      }
      // Any of them gives right counts for any set, so threads may race.
      Oddities[] own = new Oddities[buckets.length];
      for (int i = 0; i < own.length; i++) {
        Oddities known = kept[i];
        own[i] = known == null || known.isOutdatedBy(buckets[i]) ? new Oddities(buckets[i]) : known;
        kept[i] = own[i];
      }
      return own;
    }
  }

  private BitTally(DocBits[] buckets, long[] counts, Shelf shelf) {
    this.shelf = shelf;
    this.buckets = buckets;
    this.counts = counts;
    sizesByWindow = new int[buckets.length][];
    Arrays.setAll(sizesByWindow, bucket -> buckets[bucket].sizesByWindow());
  }

  /**
   * Null if a bit set is missing. Asking for it has it made for later views.
   *
   * @param counts by bucket, to which it adds
   */
  static @Nullable BitTally of(
      long[] counts, Shelf shelf, IntFunction<@Nullable DocSet> docsOfBucket) {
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
    return found == counts.length ? new BitTally(buckets, counts, shelf) : null;
  }

  void count(int[] docs, int count) {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      counts[bucket] += buckets[bucket].countAmong(docs, count);
    }
  }

  void count(long[] window, int base, int docs) {
    if (oddities == null) {
      oddities = shelf.of(buckets);
    }
    int number = base >>> DocSet.WINDOW_BITS;
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      int[] sizes = sizesByWindow[bucket];
      if (number < sizes.length && sizes[number] > 0) {
        counts[bucket] +=
            oddities.length == 0
                ? buckets[bucket].countAmong(window, base, docs)
                : oddities[bucket].countAmong(buckets[bucket], window, base, docs);
      }
    }
  }
}
