package io.freshet.search.query.execute;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.Numbers;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Counts a query's matches and their facets. It is a pass of its own, so ranking still prunes. */
public final class Counts {
  /** The highest counts, and among equal ones the lowest keywords. */
  static final Comparator<Map.Entry<String, Long>> MOST_FREQUENT_FIRST =
      Map.Entry.<String, Long>comparingByValue()
          .reversed()
          .thenComparing(Map.Entry.comparingByKey());

  interface Tally {
    MatchCollector in(Segment segment) throws IOException;

    FacetCounts result(Deadline deadline) throws IOException;
  }

  private final List<Tally> tallies = new ArrayList<>();
  private long total;

  Counts(List<Facet> facets) {
    for (Facet facet : facets) {
      tallies.add(facet.getEdgesCount() == 0 ? new KeywordTally(facet) : new RangeTally(facet));
    }
  }

  public static List<Map.Entry<String, Long>> mostFrequent(Map<String, Long> counts, int most) {
    return counts.entrySet().stream().collect(Comparators.least(most, MOST_FREQUENT_FIRST));
  }

  MatchCollector in(Segment segment) throws IOException {
    MatchCollector[] facets = new MatchCollector[tallies.size()];
    for (int i = 0; i < facets.length; i++) {
      facets[i] = tallies.get(i).in(segment);
    }
    return new MatchCollector() {
      @Override
      public void collect(int[] docs, int count) throws IOException {
        total += count;
        for (MatchCollector facet : facets) {
          facet.collect(docs, count);
        }
      }

      @Override
      public void takeWhole(long[] window) {
        for (int i = 0; facets.length == 0 && i < window.length; i++) {
          total += Long.bitCount(window[i]);
          window[i] = 0;
        }
      }
    };
  }

  void addTo(QueryReply.Builder reply, Deadline deadline) throws IOException {
    reply.setTotal(total);
    for (Tally tally : tallies) {
      reply.addFacets(tally.result(deadline));
    }
  }

  private static final class RangeTally implements Tally {
    private final FieldRef field;
    private final long[] edges;
    private final long[] counts;
    private final int[] ordinals = new int[MatchCollector.BATCH];
    private final long[] numbers = new long[MatchCollector.BATCH];

    RangeTally(Facet facet) {
      this.field = Segment.ref(facet.getField());
      this.edges = Longs.toArray(facet.getEdgesList());
      this.counts = new long[edges.length + 1];
    }

    @Override
    public MatchCollector in(Segment segment) throws IOException {
      Numbers values = segment.view().numbers(field);
      return (docs, count) -> {
        segment.ordinals(docs, count, ordinals);
        values.get(ordinals, count, numbers);
        for (int i = 0; i < count; i++) {
          if (values.isValue(ordinals[i], numbers[i])) {
            int at = Arrays.binarySearch(edges, numbers[i]);
            counts[at >= 0 ? at + 1 : -at - 1]++;
          }
        }
      };
    }

    @Override
    public FacetCounts result(Deadline deadline) {
      return FacetCounts.newBuilder().addAllCounts(Longs.asList(counts)).build();
    }
  }
}
