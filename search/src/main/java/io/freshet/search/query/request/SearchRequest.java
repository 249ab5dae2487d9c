package io.freshet.search.query.request;

import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Search;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checked search.
 *
 * @param search what each replica ranks and counts
 * @param fetch what to read of the final hits; null if their ids are enough
 * @param facets in the order of the search's own
 * @param partial whether an answer that lacks some shards will do
 */
public record SearchRequest(
    Configuration configuration,
    Search search,
    @Nullable Fetch fetch,
    int offset,
    int limit,
    List<FacetRequest> facets,
    Fence waitFor,
    Duration timeout,
    boolean partial) {
  /** So many hits of each ranking of a hybrid search are fused, whatever page is asked for. */
  public static final int FUSION_DEPTH = 100;

  /** A clause of a few letters is several objects. */
  private static final long HEAP_PER_WIRE_BYTE = 10;

  private static final long SMALL_BYTES = 16 << 10;

  /**
   * @param size how many keywords to show
   * @param edges the values at which ranges meet, as the user gave them; empty for other facets
   * @param ignoresOwnFilter whether it counts as if nothing were asked of its field
   */
  public record FacetRequest(
      NamedField field, int size, List<Object> edges, boolean ignoresOwnFilter) {}

  public SearchRequest with(Search other) {
    return new SearchRequest(
        configuration, other, fetch, offset, limit, facets, waitFor, timeout, partial);
  }

  public SearchRequest with(Fetch other) {
    return new SearchRequest(
        configuration, search, other, offset, limit, facets, waitFor, timeout, partial);
  }

  /** The same among only the items that pass a further filter, which no facet ignores. */
  public SearchRequest within(Filter scope) {
    Search.Builder narrowed = search.toBuilder();
    restrict(narrowed, scope);
    if (search.getVector().hasSource()) {
      restrict(narrowed.getVectorBuilder().getSourceBuilder(), scope);
    }
    return with(narrowed.build());
  }

  static void restrict(Search.Builder search, Filter further) {
    Filter.Builder both = Filter.newBuilder();
    both.getAllBuilder().addFilters(search.getFilter()).addFilters(further);
    search.setFilter(both);
  }

  /**
   * The same search, whose pages are ranked from the start, ranked further.
   *
   * @throws InvalidInputException if it is at the limit
   */
  public SearchRequest deeper() {
    if (search.getDepth() >= Limits.PAGE_DEPTH) {
      throw new InvalidInputException(
          "after: with 'collapse' or 'rerank' the pages end after " + Limits.PAGE_DEPTH + " hits");
    }
    return with(
        search.toBuilder().setDepth(Math.min(Limits.PAGE_DEPTH, 2 * search.getDepth())).build());
  }

  /**
   * @throws InvalidInputException if a node at this level of the cluster may not understand it
   */
  public SearchRequest requireLevel(int level) {
    if (search.getLevel() > level) {
      throw new InvalidInputException(
          "query trees, aggregations, patterns, places and the new settings of sorts and highlights need release 0.7.0 on every node; run `freshet upgrade finish` first");
    }
    return this;
  }

  /** Whether a ranking by words and one by a vector are fused. */
  public boolean isHybrid() {
    return search.hasVector() && search.getWords().getWantedCount() > 0;
  }

  /**
   * Counts the heap that it takes. Small ones have a second share, so that large ones cannot crowd
   * them out.
   *
   * @throws OverloadedException if it does not fit
   */
  public SearchRequest heldIn(Reservation memory) {
    long bytes =
        HEAP_PER_WIRE_BYTE
            * (search.getSerializedSize() + (fetch == null ? 0 : fetch.getSerializedSize()));
    if (!memory.tryTake(HeapShare.PARSED_SEARCHES, bytes)
        && !(bytes <= SMALL_BYTES && memory.tryTake(HeapShare.REQUESTS, bytes))) {
      throw new OverloadedException(
          "this node's memory for open searches is in use; try again shortly");
    }
    return this;
  }
}
