package io.freshet.search.query;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.freshet.search.query.SearchResult.Bucket;
import io.freshet.search.query.SearchResult.Facet;
import io.freshet.search.query.execute.count.KeywordOrder;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.util.ArrayList;
import java.util.Comparator;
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
                    .map(at ->
                        new Bucket(
                            sum.getKeywords(at).toStringUtf8(), null, null, sum.getCounts(at)))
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
        .forEach(at -> kept.addKeywords(sum.getKeywords(at)).addCounts(sum.getCounts(at)));
    return kept.build();
  }

  private static FacetCounts sumOf(List<FacetCounts> parts) {
    FacetCounts.Builder sum = FacetCounts.newBuilder();
    long[] counts = new long[parts.stream().mapToInt(FacetCounts::getCountsCount).sum()];
    Map<ByteString, Integer> places = HashMap.newHashMap(counts.length / 2);
    int used = 0;
    for (FacetCounts part : parts) {
      boolean leftOut = sum.getTruncated() || part.getTruncated();
      sum.setTruncated(leftOut).setIsInexact(leftOut).setTotal(sum.getTotal() + part.getTotal());
      boolean hasKeywords = part.getKeywordsCount() > 0;
      for (int at = 0; at < part.getCountsCount(); at++) {
        int place = hasKeywords ? placeOf(part.getKeywords(at), places, sum) : at;
        counts[place] += part.getCounts(at);
        used = Math.max(used, place + 1);
      }
    }
    for (int place = 0; place < used; place++) {
      sum.addCounts(counts[place]);
    }
    return sum.build();
  }

  /** Adds the keyword to the sum if it is new. */
  private static int placeOf(
      ByteString keyword, Map<ByteString, Integer> places, FacetCounts.Builder sum) {
    Integer known = places.get(keyword);
    if (known != null) {
      return known;
    }
    sum.addKeywords(keyword);
    places.put(keyword, places.size());
    return places.size() - 1;
  }

  /** The places of the highest counts, and among equal ones of the lowest keywords. */
  private static List<Integer> mostFrequent(FacetCounts sum, int size) {
    Comparator<Integer> order =
        (one, other) ->
            sum.getCounts(one) != sum.getCounts(other)
                ? Long.compare(sum.getCounts(other), sum.getCounts(one))
                : KeywordOrder.compare(sum.getKeywords(one), sum.getKeywords(other));
    return IntStream.range(0, sum.getKeywordsCount())
        .boxed()
        .collect(Comparators.least(size, order));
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
