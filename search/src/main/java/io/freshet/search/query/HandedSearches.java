package io.freshet.search.query;

import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.Futures;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.Page;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which searches go to a hub, and in what form. */
final class HandedSearches {
  private static final int MOST_HITS = 100;

  /** A page arrives unannounced, so its gateway cannot reserve room for it. */
  private static final int MOST_PAGE_BYTES = 256 << 10;

  private HandedSearches() {}

  static boolean suits(SearchRequest request) {
    return request.limit() <= MOST_HITS
        && SearchBatches.suits(request)
        && request.waitFor().sequences().isEmpty();
  }

  /** What a hub replies with. */
  static Page reply(Page found, long nanosInLine) {
    return found.getSerializedSize() <= MOST_PAGE_BYTES
        ? found.toBuilder().setHubLineMicros((int) (nanosInLine / 1000)).build()
        : declined(Page.Declined.UNSUITED);
  }

  /** The gateway's own run shows what is wrong with a search, but would add to an overload. */
  static Page failed(Throwable failure) {
    boolean busy = Futures.cause(failure) instanceof OverloadedException;
    return declined(busy ? Page.Declined.BUSY : Page.Declined.UNSUITED);
  }

  static Page declined(Page.Declined why) {
    return Page.newBuilder().setDeclined(why).build();
  }

  static HandedSearch write(SearchRequest request, int kind, Duration remaining) {
    HandedSearch.Builder search =
        HandedSearch.newBuilder()
            .setConfiguration(request.configuration().version())
            .setSearch(request.search())
            .setKind(kind)
            .setOffset(request.offset())
            .setLimit(request.limit())
            .setTimeoutMillis((int) Math.max(1, remaining.toMillis()));
    return (request.fetch() == null ? search : search.setFetch(request.fetch())).build();
  }

  /**
   * It has no facet requests, since the gateway makes the buckets from the page's counts. Null for
   * a probe, and if the hub has another configuration.
   */
  static @Nullable SearchRequest read(HandedSearch search, @Nullable Configuration known) {
    if (!search.hasSearch() || known == null || known.version() != search.getConfiguration()) {
      return null;
    }
    return new SearchRequest(
        known,
        search.getSearch(),
        search.hasFetch() ? search.getFetch() : null,
        search.getOffset(),
        search.getLimit(),
        List.of(),
        Fence.NONE,
        Duration.ofMillis(search.getTimeoutMillis()),
        /* partial= */ false);
  }
}
