package io.freshet.search.query;

import com.google.common.primitives.Floats;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.ItemId;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.NearVector;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.vector.VectorScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Leaves a vector search's exact cosines to its fetch. An exact cosine needs a record, which on a
 * full node lies on the disk, and a batch would wait for the slowest disk of all shards. So shards
 * rank by their codes. The fetch takes the page's hits and those that rounding may have kept from
 * it, and the gateway shows the nearest of them. See journal/late-cosines.md.
 */
public final class LateCosines {
  /** With fewer shards or nodes, a node's own hits are mostly those that are fetched anyway. */
  private static final int LEAST_SHARDS_AND_NODES = 6;

  private static final int MOST_HITS = 50;

  /** The merged ranking is twice the page and so many more. */
  private static final int SPARE_HITS = 4;

  /** As shards order their hits. */
  private static final Comparator<FetchedItem> NEAREST_FIRST =
      Comparator.comparing(FetchedItem::getCosine, Comparator.reverseOrder())
          .thenComparing(
              item -> ItemId.fromUtf8(item.getId().toByteArray()).hash(), Integer::compareUnsigned)
          .thenComparing(FetchedItem::getId, ByteString.unsignedLexicographicalComparator());

  private LateCosines() {}

  static SearchRequest applyTo(SearchRequest request, ClusterMap map) {
    boolean isWide = Math.min(map.shards().size(), map.nodes().size()) >= LEAST_SHARDS_AND_NODES;
    return isWide && map.isSince07() ? applyTo(request) : request;
  }

  /** The same request, unless it is a first page by a vector alone that fetches its records. */
  public static SearchRequest applyTo(SearchRequest request) {
    Search search = request.search();
    Fetch fetch = request.fetch();
    if (search.getVector().getValuesCount() == 0 || fetch == null || !isPlain(request)) {
      return request;
    }
    return request
        .with(
            search.toBuilder()
                .setDepth(2 * request.limit() + SPARE_HITS)
                .setVector(search.getVector().toBuilder().setByCodes(true))
                .build())
        .with(fetch.toBuilder().setNear(search.getVector()).build());
  }

  private static boolean isPlain(SearchRequest request) {
    Search search = request.search();
    return request.offset() == 0
        && request.limit() > 0
        && request.limit() <= MOST_HITS
        && !request.isHybrid()
        && search.getBoostsCount() + search.getFilterBoostsCount() + search.getPinsCount() == 0
        && !search.hasQuery()
        && !search.hasRerank()
        && !search.hasCollapse()
        && !search.getExplain()
        && !search.getShowsKeys();
  }

  static boolean areFor(SearchRequest request) {
    return request.search().getVector().getByCodes();
  }

  /** How many of the merged hits may belong on the page. */
  static int contenders(SearchRequest request, List<RankedItem> merged) {
    int end = Math.min(merged.size(), request.limit());
    if (end == merged.size()) {
      return end;
    }
    NearVector near = request.search().getVector();
    float least =
        merged.get(end - 1).getScore() - VectorScan.rounding(Floats.toArray(near.getValuesList()));
    while (end < merged.size() && merged.get(end).getScore() >= least) {
      end++;
    }
    return end;
  }

  /** For a page among so many near duplicates that codes cannot find its hits. */
  static SearchRequest byExactCosines(SearchRequest request) {
    Search.Builder search = request.search().toBuilder().setDepth(request.limit());
    search.getVectorBuilder().clearByCodes();
    return request.with(search.build());
  }

  /** Orders a fetched page by its exact cosines, and ends it at the limit. */
  static Page finish(SearchRequest request, Page page) {
    if (!areFor(request)) {
      return page;
    }
    List<FetchedItem> records = new ArrayList<>(page.getRecordsList());
    records.sort(NEAREST_FIRST);
    Page.Builder exact = page.toBuilder().clearRecords().clearScores();
    for (FetchedItem record : records.subList(0, Math.min(records.size(), request.limit()))) {
      exact.addRecords(record).addScores(record.getCosine());
    }
    return exact.build();
  }
}
