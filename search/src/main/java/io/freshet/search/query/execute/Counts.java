package io.freshet.search.query.execute;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.NumericDocValues;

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
    return (docs, count) -> {
      total += count;
      for (MatchCollector facet : facets) {
        facet.collect(docs, count);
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
    private final String field;
    private final long[] edges;
    private final long[] counts;

    RangeTally(Facet facet) {
      this.field = Segment.name(facet.getField());
      this.edges = Longs.toArray(facet.getEdgesList());
      this.counts = new long[edges.length + 1];
    }

    @Override
    public MatchCollector in(Segment segment) throws IOException {
      NumericDocValues values = segment.numbers(field);
      NumericDocValues presence = segment.numbers(field);
      long[] numbers = new long[MatchCollector.BATCH];
      return (docs, count) -> {
        values.longValues(count, docs, numbers, Long.MIN_VALUE);
        for (int i = 0; i < count; i++) {
          if (numbers[i] != Long.MIN_VALUE || presence.advanceExact(docs[i])) {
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
