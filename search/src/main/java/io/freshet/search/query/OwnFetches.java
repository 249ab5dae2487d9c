package io.freshet.search.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.Cut;
import io.freshet.model.ItemId;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.StepTimes.Step;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.ShardsUnansweredException;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.ShardItem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A gateway's fetches of the hits that a hub has ranked. In a very large cluster, a batch's hits
 * lie on most nodes, so a hub would need a second wide round for them. One search's hits lie on
 * about ten, which its gateway asks directly, at the hub's cut. On the loop only.
 */
final class OwnFetches {
  /**
   * Such fetches cost about 20 packets a search, however large the cluster is. With fewer nodes to
   * ask, that is far more than a hub's batch costs, and fewer machines share it.
   */
  private static final int LEAST_NODES = 96;

  /** More hits than these take more calls than their share of a hub's batch would. */
  private static final int MOST_HITS = 24;

  /** After a slower search, replicas may have let go of their views before the gateway asks. */
  private static final Duration SLOW_SEARCH = Duration.ofMillis(300);

  /** For so long after a fetch has failed, or might have, the hubs fetch. They lease the views. */
  private static final Duration WARY_FOR = Duration.ofSeconds(2);

  private final Environment environment;
  private final Loop loop;
  private final ReplicaChooser replicas;
  private final StepTimes times;
  private boolean isConnected;
  private long waryUntilNanos;

  OwnFetches(Environment environment, ReplicaChooser replicas, StepTimes times) {
    this.environment = environment;
    this.loop = environment.loop();
    this.replicas = replicas;
    this.times = times;
    this.waryUntilNanos = loop.nanoTime();
  }

  /** Call it about once a second. No search should wait while its gateway connects to a node. */
  void keepInTouch(ClusterMap map) {
    isConnected = replicas.width(map) >= LEAST_NODES && replicas.keepInTouch(map);
  }

  /** Whether the hub should leave this search's fetch to its gateway. */
  boolean suit(SearchRequest request, ClusterMap map) {
    return isConnected
        && replicas.width(map) >= LEAST_NODES
        && loop.nanoTime() - waryUntilNanos >= 0
        && request.fetch() != null
        && request.limit() <= MOST_HITS
        // Only the hub knows the time of the cut, by which hidden records are told from others.
        && !request.search().getIncludeHidden();
  }

  /**
   * The page with its records, or nothing if they cannot be had at its cut.
   *
   * @param ranked a hub's page, which has only the hits' ids
   * @param map the one under which the search was handed over
   */
  CompletableFuture<Optional<Page>> complete(
      Page ranked, SearchRequest request, ClusterMap map, OpenQuery<?> query, Reservation memory) {
    if (ranked.getRankMicros() > TimeUnit.MICROSECONDS.convert(SLOW_SEARCH)) {
      beWary();
    }
    if (ranked.getCutCount() != map.shards().size()) {
      // A split came between, so the two maps disagree about who has the hits.
      return completedFuture(Optional.empty());
    }
    long began = loop.nanoTime();
    Attempt attempt = query.attemptAt(map, Cut.of(ranked.getCutList()));
    List<ShardItem> hits =
        Lists.transform(ranked.getRecordsList(), hit -> itemOf(hit.getId(), map));
    return times
        .time(
            Step.FETCH,
            new PageFetch(replicas, null, attempt, memory, () -> 0)
                .fetch(requireNonNull(request.fetch()), hits))
        .thenApply(fetched -> withRecords(ranked, fetched, map, began))
        .exceptionallyCompose(failure -> {
          if (!(Futures.cause(failure) instanceof ShardsUnansweredException)) {
            return CompletableFuture.failedFuture(failure);
          }
          beWary();
          return completedFuture(Optional.empty());
        });
  }

  private Optional<Page> withRecords(Page ranked, PageFetch fetched, ClusterMap map, long began) {
    Page.Builder page = ranked.toBuilder().clearRecords();
    for (FetchedItem hit : ranked.getRecordsList()) {
      FetchedItem record = fetched.get(hit.getId());
      if (record == null || environment.hasShutOut(map.recovery())) {
        return Optional.empty();
      }
      page.addRecords(record);
    }
    page.setFetchMicros((int) TimeUnit.NANOSECONDS.toMicros(loop.nanoTime() - began));
    return Optional.of(page.build());
  }

  private void beWary() {
    waryUntilNanos = loop.nanoTime() + WARY_FOR.toNanos();
  }

  private static ShardItem itemOf(ByteString id, ClusterMap map) {
    int shard = map.shardOf(ItemId.fromUtf8(id.toByteArray()));
    return ShardItem.newBuilder().setShard(shard).setId(id).build();
  }
}
