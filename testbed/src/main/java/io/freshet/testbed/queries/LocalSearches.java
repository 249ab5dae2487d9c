package io.freshet.testbed.queries;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.IndexView;
import io.freshet.search.query.LateCosines;
import io.freshet.search.query.Shares;
import io.freshet.search.query.execute.NodeSearch;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.statistics.WordTable;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** All that a node does for a search, on the calling thread and without messages. */
public final class LocalSearches {
  private final Configuration configuration;
  private final SegmentCache cache = new SegmentCache(Runtime.getRuntime().maxMemory());
  private final SearchMemory memory =
      new SearchMemory(new MemoryBudget(Runtime.getRuntime().maxMemory(), System::nanoTime));
  private @Nullable WordTable table;

  public LocalSearches(Configuration configuration) {
    this.configuration = configuration;
  }

  /** Parses and ranks, and reads the hits' records. The first search counts the words too. */
  public List<RankedItem> run(JsonNode body, SortedMap<Integer, IndexView> views)
      throws IOException {
    SearchRequest request = parse(body);
    Deadline deadline = deadline();
    Search search = scored(request.search(), views);
    QueryReply.Builder reply = answer(search, views);
    List<RankedItem> hits = search.hasVector() ? reply.getNeighboursList() : reply.getHitsList();
    if (request.fetch() != null) {
      RecordFetcher fetcher = new RecordFetcher(request.fetch(), deadline);
      for (RankedItem hit : hits.subList(0, Math.min(hits.size(), request.limit()))) {
        verify(fetcher.fetch(requireNonNull(views.get(hit.getShard())), hit.getId()).isPresent());
      }
    }
    return hits;
  }

  /** What a gateway would first ask of a node that has this share of the items. */
  Search callFor(JsonNode body, double share, SortedMap<Integer, IndexView> views)
      throws IOException {
    SearchRequest request = share < 1 ? LateCosines.applyTo(parse(body)) : parse(body);
    return Shares.narrow(scored(request.search(), views), share);
  }

  private SearchRequest parse(JsonNode body) {
    return RequestParser.parse(body, configuration, System.currentTimeMillis());
  }

  private Search scored(Search search, SortedMap<Integer, IndexView> views) throws IOException {
    if (table == null) {
      Search count = Search.newBuilder().setCountWords(true).build();
      table = new WordTable(answer(count, views).getWordCounts());
    }
    return WordTable.isNeededBy(search) ? table.applyTo(search) : search;
  }

  QueryReply.Builder answer(Search search, SortedMap<Integer, IndexView> views) throws IOException {
    QueryReply.Builder reply = QueryReply.newBuilder();
    try (SearchMemory.Claim claim = memory.open()) {
      new NodeSearch(search, views, cache, claim, deadline()).answer(reply);
    }
    return reply;
  }

  private static Deadline deadline() {
    return new Deadline(System::nanoTime, Duration.ofMinutes(1));
  }
}
