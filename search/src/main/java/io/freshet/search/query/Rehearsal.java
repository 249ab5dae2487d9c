package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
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
 * Runs made-up searches until this node has answered a few thousand, whoever sent them. Until the
 * JVM has compiled the query code a search costs several times as much, and on a large index
 * viewers would overload a node that later serves them with ease. A small index needs none. On the
 * loop only.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final int LEAST_ITEMS = 200_000;
  private static final int SEARCHES = 3000;
  private static final int SEARCHES_A_SAMPLE = 500;
  private static final int SAMPLE_RECORDS = 16;
  private static final Duration LOOK_PERIOD = Duration.ofSeconds(3);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private final Loop loop;
  private final ClusterView cluster;
  private final QueryServer server;
  private final QueryCoordinator queries;
  private final LongSupplier items;
  private int sent;

  /** Searches of a small index warm little, so they do not count. */
  private long searchesWhileSmall;

  /**
   * @param items how many this node's search replicas hold
   */
  public Rehearsal(
      Loop loop,
      ClusterView cluster,
      QueryServer server,
      QueryCoordinator queries,
      LongSupplier items) {
    this.loop = loop;
    this.cluster = cluster;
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
        .search(Json.MAPPER.createObjectNode().put("limit", SAMPLE_RECORDS))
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
      long began = loop.nanoTime();
      queries
          .search(searches.next())
          .whenCompleteAsync(
              (_, _) -> loop.schedule(pauseAfter(began), () -> rehearse(searches)), loop);
    }
  }

  /** A search visits many nodes, so all nodes' searches together leave each one mostly free. */
  private Duration pauseAfter(long beganNanos) {
    ClusterMap map = requireNonNull(cluster.map());
    int visited = Math.ceilDiv(map.nodes().size(), map.placement(0).search().size());
    return Comparators.min(
        Duration.ofNanos((loop.nanoTime() - beganNanos) * visited / 2), LONGEST_PAUSE);
  }

  private boolean isOver() {
    return Math.max(server.searches() - searchesWhileSmall, sent) >= SEARCHES;
  }
}
