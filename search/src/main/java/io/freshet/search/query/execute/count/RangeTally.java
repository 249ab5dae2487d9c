package io.freshet.search.query.execute.count;

import com.google.common.primitives.Longs;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the numbers below, between and from some edges. */
final class RangeTally implements Counts.Tally {
  private final FieldRef field;
  private final long[] edges;
  private final long[] counts;
  private final List<ItemFilter> buckets = new ArrayList<>();
  private final Map<Integer, List<DocSet[]>> inBucketsByShard = new HashMap<>();
  private final Facet facet;
  private final SegmentCache cache;
  private final Deadline deadline;
  private final int[] ordinals = new int[MatchCollector.BATCH];
  private final long[] numbers = new long[MatchCollector.BATCH];
  private int waiting;

  RangeTally(Facet facet, SegmentCache cache, Deadline deadline) {
    this.facet = facet;
    this.cache = cache;
    this.deadline = deadline;
    field = Segment.ref(facet.getField());
    edges = Longs.toArray(facet.getEdgesList());
    counts = new long[edges.length + 1];
    long from = Long.MIN_VALUE;
    for (long edge : edges) {
      buckets.add(
          edge == from
              ? ItemFilter.idIn(List.of())
              : ItemFilter.numberRange(field, from, edge - 1));
      from = edge;
    }
    buckets.add(ItemFilter.numberRange(field, from, Long.MAX_VALUE));
  }

  @Override
  public @Nullable BitTally byBits(Segment segment) {
    return BitTally.of(
        counts,
        new BitTally.Shelf(cache, segment, facet),
        bucket -> inBuckets(segment).get(bucket)[segment.leaf()]);
  }

  private List<DocSet[]> inBuckets(Segment segment) {
    return inBucketsByShard.computeIfAbsent(
        segment.shard(),
        _ -> buckets.stream().map(each -> segment.view().passing(each, deadline::check)).toList());
  }

  @Override
  public void add(Segment segment, DocBits matches) {
    if (segment.view().storedKeywords(field) != null) {
      countLists(segment, matches);
    } else {
      Numbers values = segment.view().numbers(field);
      matches.forEach(doc -> {
        ordinals[waiting++] = segment.ordinal(doc);
        if (waiting == ordinals.length) {
          count(values);
        }
      });
      count(values);
    }
  }

  /** An item counts once in each range that has one of its numbers. */
  private void countLists(Segment segment, DocBits matches) {
    List<DocSet[]> inBuckets = inBuckets(segment);
    for (int i = 0; i < counts.length; i++) {
      int bucket = i;
      DocSet within = inBuckets.get(i)[segment.leaf()];
      deadline.check();
      matches.forEach(doc -> counts[bucket] += within.contains(doc) ? 1 : 0);
    }
  }

  private void count(Numbers values) {
    deadline.check();
    values.get(ordinals, waiting, numbers);
    for (int i = 0; i < waiting; i++) {
      if (values.isValue(ordinals[i], numbers[i])) {
        int at = Arrays.binarySearch(edges, numbers[i]);
        counts[at >= 0 ? at + 1 : -at - 1]++;
      }
    }
    waiting = 0;
  }

  @Override
  public FacetCounts result() {
    return FacetCounts.newBuilder().addAllCounts(Longs.asList(counts)).build();
  }
}
