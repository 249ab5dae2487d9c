package io.freshet.search.query;

import io.freshet.search.query.SearchResult.Bucket;
import io.freshet.search.query.SearchResult.Facet;
import io.freshet.search.query.execute.Counts;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds up the facet counts of several nodes. */
final class FacetMerger {
  private FacetMerger() {}

  static List<Facet> merge(List<FacetRequest> requests, List<QueryReply> replies) {
    List<Facet> facets = new ArrayList<>();
    for (FacetRequest request : requests) {
      int index = facets.size();
      List<FacetCounts> parts = replies.stream().map(reply -> reply.getFacets(index)).toList();
      boolean exact = parts.size() == 1 || parts.stream().noneMatch(FacetCounts::getTruncated);
      List<Bucket> buckets =
          switch (request.field().spec().type()) {
            case KEYWORD -> keywords(parts, request.size());
            case BOOLEAN ->
                List.of(
                    new Bucket(false, null, null, sum(parts, 0)),
                    new Bucket(true, null, null, sum(parts, 1)));
            default -> ranges(parts, request.edges());
          };
      facets.add(new Facet(request.field(), buckets, exact));
    }
    return facets;
  }

  private static List<Bucket> keywords(List<FacetCounts> parts, int size) {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (FacetCounts part : parts) {
      for (int i = 0; i < part.getKeywordsCount(); i++) {
        counts.merge(part.getKeywords(i), part.getCounts(i), Long::sum);
      }
    }
    return Counts.mostFrequent(counts, size).stream()
        .map(count -> new Bucket(count.getKey(), null, null, count.getValue()))
        .toList();
  }

  private static List<Bucket> ranges(List<FacetCounts> parts, List<Object> edges) {
    List<Bucket> buckets = new ArrayList<>();
    for (int i = 0; i <= edges.size(); i++) {
      Object from = i == 0 ? null : edges.get(i - 1);
      Object to = i == edges.size() ? null : edges.get(i);
      buckets.add(new Bucket(null, from, to, sum(parts, i)));
    }
    return buckets;
  }

  private static long sum(List<FacetCounts> parts, int range) {
    return parts.stream().mapToLong(part -> part.getCounts(range)).sum();
  }
}
