package io.freshet.search.query.execute;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.freshet.search.index.SearchView.KeywordValues;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.NumericDocValues;

/** Counts a query's matches and their facets. It is a pass of its own, so ranking still prunes. */
public final class Counts {
  private interface Tally {
    MatchCollector in(Segment segment) throws IOException;

    FacetCounts result();
  }

  private final List<Tally> tallies = new ArrayList<>();
  private long total;

  Counts(List<Facet> facets) {
    for (Facet facet : facets) {
      tallies.add(facet.getEdgesCount() == 0 ? new KeywordTally(facet) : new RangeTally(facet));
    }
  }

  /** The highest counts, and among equal ones the lowest keywords. */
  public static List<Map.Entry<String, Long>> mostFrequent(Map<String, Long> counts, int most) {
    Comparator<Map.Entry<String, Long>> order =
        Map.Entry.<String, Long>comparingByValue()
            .reversed()
            .thenComparing(Map.Entry.comparingByKey());
    return counts.entrySet().stream().collect(Comparators.least(most, order));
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

  void addTo(QueryReply.Builder reply) {
    reply.setTotal(total);
    tallies.forEach(tally -> reply.addFacets(tally.result()));
  }

  private static final class KeywordTally implements Tally {
    private final Facet facet;
    private final Map<String, long[]> counts = new HashMap<>();

    KeywordTally(Facet facet) {
      this.facet = facet;
    }

    @Override
    public MatchCollector in(Segment segment) throws IOException {
      KeywordValues values = segment.keywords(facet.getField());
      return (docs, count) -> {
        for (int i = 0; i < count; i++) {
          for (String keyword : values.of(docs[i])) {
            counts.computeIfAbsent(keyword, _ -> new long[1])[0]++;
          }
        }
      };
    }

    @Override
    public FacetCounts result() {
      FacetCounts.Builder result = FacetCounts.newBuilder();
      mostFrequent(Maps.transformValues(counts, count -> count[0]), facet.getDepth())
          .forEach(count -> result.addKeywords(count.getKey()).addCounts(count.getValue()));
      return result.setTruncated(counts.size() > facet.getDepth()).build();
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
      return (docs, count) -> {
        for (int i = 0; i < count; i++) {
          if (values.advanceExact(docs[i])) {
            int at = Arrays.binarySearch(edges, values.longValue());
            counts[at >= 0 ? at + 1 : -at - 1]++;
          }
        }
      };
    }

    @Override
    public FacetCounts result() {
      return FacetCounts.newBuilder().addAllCounts(Longs.asList(counts)).build();
    }
  }
}
