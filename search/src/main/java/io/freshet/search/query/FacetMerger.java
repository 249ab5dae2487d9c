package io.freshet.search.query;

import com.google.common.collect.Lists;
import io.freshet.search.query.SearchResult.Bucket;
import io.freshet.search.query.SearchResult.Facet;
import io.freshet.search.query.execute.count.Counts;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Adds up the facet counts of several nodes. */
final class FacetMerger {
  private FacetMerger() {}

  static List<Facet> merge(List<FacetRequest> requests, List<QueryReply> replies) {
    List<FacetCounts> sums = sum(replies);
    List<Facet> facets = new ArrayList<>();
    for (FacetRequest request : requests) {
      FacetCounts sum = sums.isEmpty() ? FacetCounts.getDefaultInstance() : sums.get(facets.size());
      List<Bucket> buckets =
          switch (request.field().spec().type()) {
            case KEYWORD ->
                mostFrequent(sum, request.size()).stream()
                    .map(count -> new Bucket(count.getKey(), null, null, count.getValue()))
                    .toList();
            case BOOLEAN ->
                List.of(
                    new Bucket(false, null, null, countAt(sum, 0)),
                    new Bucket(true, null, null, countAt(sum, 1)));
            default -> ranges(sum, request.edges());
          };
      facets.add(new Facet(request.field(), buckets, !sum.getIsInexact()));
    }
    return facets;
  }

  /**
   * The replies' counts as one reply's. Any grouping gives the same facets in the end.
   *
   * @param replies each with all of one search's facets
   */
  static List<FacetCounts> sum(List<QueryReply> replies) {
    if (replies.size() <= 1) {
      return replies.isEmpty() ? List.of() : replies.getFirst().getFacetsList();
    }
    return IntStream.range(0, replies.getFirst().getFacetsCount())
        .mapToObj(index -> sumOf(Lists.transform(replies, reply -> reply.getFacets(index))))
        .toList();
  }

  /** Leaves only so many keywords. It must be the sum of all nodes. */
  static FacetCounts trim(FacetCounts sum, int keywords) {
    if (sum.getKeywordsCount() <= keywords) {
      return sum;
    }
    FacetCounts.Builder kept = sum.toBuilder().clearKeywords().clearCounts().setTruncated(true);
    mostFrequent(sum, keywords)
        .forEach(count -> kept.addKeywords(count.getKey()).addCounts(count.getValue()));
    return kept.build();
  }

  private static FacetCounts sumOf(List<FacetCounts> parts) {
    FacetCounts.Builder sum = FacetCounts.newBuilder();
    Map<String, Integer> places = new HashMap<>();
    for (FacetCounts part : parts) {
      boolean leftOut = sum.getTruncated() || part.getTruncated();
      sum.setTruncated(leftOut).setIsInexact(leftOut).setTotal(sum.getTotal() + part.getTotal());
      for (int at = 0; at < part.getCountsCount(); at++) {
        int place = at;
        if (part.getKeywordsCount() > 0) {
          place = places.computeIfAbsent(part.getKeywords(at), _ -> places.size());
          if (place == sum.getKeywordsCount()) {
            sum.addKeywords(part.getKeywords(at));
          }
        }
        if (place == sum.getCountsCount()) {
          sum.addCounts(part.getCounts(at));
        } else {
          sum.setCounts(place, sum.getCounts(place) + part.getCounts(at));
        }
      }
    }
    return sum.build();
  }

  private static List<Map.Entry<String, Long>> mostFrequent(FacetCounts sum, int size) {
    Map<String, Long> counts = HashMap.newHashMap(sum.getKeywordsCount());
    for (int at = 0; at < sum.getKeywordsCount(); at++) {
      counts.put(sum.getKeywords(at), sum.getCounts(at));
    }
    return Counts.mostFrequent(counts, size);
  }

  private static List<Bucket> ranges(FacetCounts sum, List<Object> edges) {
    List<Bucket> buckets = new ArrayList<>();
    for (int i = 0; i <= edges.size(); i++) {
      Object from = i == 0 ? null : edges.get(i - 1);
      Object to = i == edges.size() ? null : edges.get(i);
      buckets.add(new Bucket(null, from, to, countAt(sum, i)));
    }
    return buckets;
  }

  /** A partial answer may have no node's counts. */
  private static long countAt(FacetCounts sum, int place) {
    return place < sum.getCountsCount() ? sum.getCounts(place) : 0;
  }
}
