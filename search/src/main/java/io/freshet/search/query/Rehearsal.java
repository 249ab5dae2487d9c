package io.freshet.search.query;

import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs made-up searches of its own shards, one at a time, until this node has answered a few
 * thousand searches, whoever sent them. Until the JVM has compiled the query code a search costs
 * several times as much, and on a large index viewers would overload a node that later serves them
 * with ease. A small index needs none. On the loop only.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final int LEAST_ITEMS = 200_000;
  private static final int SEARCHES = 5000;
  private static final int SEARCHES_A_SAMPLE = 500;
  private static final int SAMPLE_RECORDS = 48;
  private static final Duration LOOK_PERIOD = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(2);

  private final Loop loop;

  private final QueryServer server;
  private final QueryCoordinator queries;
  private final LongSupplier items;
  private int sent;

  /** Searches of a small index warm little, so they do not count. */
  private long searchesWhileSmall;

  /**
   * @param items how many this node's search replicas hold
   */
  public Rehearsal(Loop loop, QueryServer server, QueryCoordinator queries, LongSupplier items) {

    this.loop = loop;

    this.server = server;
    this.queries = queries;
    this.items = items;
  }

  public void start() {
    loop.schedule(LOOK_PERIOD, this::takeSample);
  }

  private void takeSample() {
    if (items.getAsLong() < LEAST_ITEMS) {
      searchesWhileSmall = server.searches();
      start();
    } else if (!isOver()) {
      Futures.guard(loop, sampleAndRehearse());
    }
  }

  private CompletableFuture<Boolean> sampleAndRehearse() {
    return queries
        .searchOwnShards(Json.MAPPER.createObjectNode().put("limit", SAMPLE_RECORDS))
        .handleAsync(
            (page, failure) -> {
              if (failure != null) {
                start();
              } else {
                List<ItemRecord> records =
                    page.hits().stream().map(SearchResult.Hit::record).toList();
                rehearse(new SampleSearches(page.configuration(), records, loop.random()));
              }
              return true;
            },
            loop);
  }

  private void rehearse(SampleSearches searches) {
    if (isOver()) {
      LOG.info("The query code is warm, after {} made-up searches from this node", sent);
    } else if (++sent % SEARCHES_A_SAMPLE == 0) {
      takeSample();
    } else {

      queries
          .searchOwnShards(searches.next())
          .whenCompleteAsync((_, _) -> loop.schedule(PAUSE, () -> rehearse(searches)), loop);
    }
  }

  private boolean isOver() {
    return Math.max(server.searches() - searchesWhileSmall, sent) >= SEARCHES;
  }
}
