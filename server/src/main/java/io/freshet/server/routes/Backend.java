package io.freshet.server.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.Rebuilds;
import io.freshet.assembly.audit.Audits;
import io.freshet.consensus.Consensus;
import io.freshet.control.Admin;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.control.Watermarks;
import io.freshet.control.cut.CutClock;
import io.freshet.control.node.WatermarkExchange;
import io.freshet.control.recovery.Recovery;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.QueryCoordinator;
import io.freshet.search.query.request.Sight;
import io.freshet.server.erasure.Erasure;
import io.freshet.server.http.Call;
import io.freshet.server.security.Grant;
import io.freshet.server.security.KeyRing;
import io.freshet.sources.SourceStatus;
import io.freshet.sources.Sources;
import io.freshet.staging.ShardBackups;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The parts of a node that routes call, for one collection. */
public record Backend(
    CollectionId collection,
    Environment environment,
    Consensus consensus,
    ClusterView view,
    Admin admin,
    Rebuilds rebuilds,
    Metadata metadata,
    KeyRing keyRing,
    Staging staging,
    ShardBackups backups,
    QueryCoordinator queries,
    Sources sources,
    WatermarkExchange watermarks,
    Erasure erasure,
    Recovery recovery) {

  public static final String CLOSED =
      "the cluster is closed for a restore, and answers no query until `freshet restore` has ended";

  public static final String CLOSED_FOR_A_LOAD =
      "the cluster is closed for a load, and serves no viewer until `freshet load finish` has ended";

  public static final String CLOSED_BY_GAP = "searches and gets are closed";
  private static final String UNCONFIGURED =
      "the cluster has no configuration yet for the collection default; run `freshet config apply`, or name another collection";

  public boolean isReachedBy(Grant grant) {
    return grant.reaches(keyRing);
  }

  /** The node's newest map. */
  public ClusterMap map() {
    ClusterMap map = view.map();
    if (map == null) {
      throw new UnavailableException(
          collection.isDefault()
              ? "this node has not joined its cluster yet"
              : "the collection is still being made");
    }
    return map;
  }

  /** The newest configuration that this node has heard of. */
  public Configuration configuration() {
    Configuration configuration = map().configuration();
    if (configuration == null) {
      throw new InvalidInputException(UNCONFIGURED);
    }
    return configuration;
  }

  /** What is said while this collection is being restored. */
  public String closed() {
    return collection.isDefault()
        ? CLOSED
        : CLOSED.replace("the cluster", "the collection " + collection.name());
  }

  public boolean isConfigured() {
    ClusterMap map = view.map();
    return map != null && map.configuration() != null;
  }

  public boolean isClosed() {
    ClusterMap map = view.map();
    Configuration configuration = map == null ? null : map.configuration();
    return configuration != null && configuration.restoring().isRestore();
  }

  public boolean isInAClosedLoad() {
    ClusterMap map = view.map();
    Configuration configuration = map == null ? null : map.configuration();
    return configuration != null && configuration.restoring().isClosedLoad();
  }

  /** A cluster that is being restored may hold an item without its takedown. */
  public void requireOpen() {
    if (isClosed()) {
      throw new UnavailableException(closed());
    }
  }

  /**
   * Passes on what was read. Replicas give restored rows only to a node that knows of the restore,
   * but it may have learnt of it since the request began.
   */
  public <T> T ifStillOpen(T read) {
    requireOpen();
    return read;
  }

  /** Refuses a viewer while a takedown or a delete may be missing: in a restore, or for a gap. */
  public void requireOpenToViewers() {
    requireOpen();
    if (isInAClosedLoad()) {
      throw new UnavailableException(CLOSED_FOR_A_LOAD);
    }
    ClusterMap map = view.map();
    Gap gap = map == null ? null : map.closingGap();
    if (gap != null && !gap.kind().isFirstRead()) {
      throw new UnavailableException(closedBy(gap));
    }
  }

  /**
   * Passes on what was read for a viewer. Replicas answer a node that knows the cluster to be
   * closed, as this one may by now. A first read closes only a cluster that has an item, so that is
   * asked after the read.
   */
  public <T> CompletableFuture<T> ifStillOpenToViewers(T read) {
    requireOpenToViewers();
    Gap firstRead = map().closingGap();
    if (firstRead == null) {
      return CompletableFuture.completedFuture(read);
    }
    return Futures.all(map().shards().stream().map(at -> staging.status(at.shard())).toList())
        .thenApply(shards -> {
          if (shards.stream().anyMatch(shard -> shard.items() > 0)) {
            throw new UnavailableException(closedBy(firstRead));
          }
          return read;
        });
  }

  /** It leaves out the gap's reason, which is not for viewers. */
  public static String closedBy(Gap gap) {
    if (gap.kind().isFirstRead()) {
      return CLOSED_BY_GAP
          + (" if the cluster has an item, until source %s has read its takedowns. See `freshet"
                  + " status`, or serve without them by `freshet sources accept-gap %s`")
              .formatted(gap.source(), gap.source());
    }
    return CLOSED_BY_GAP
        + (", since source %s has a gap and may have missed a takedown"
                + " or a delete. Reload it, or serve without those changes by `freshet sources accept-gap %s`")
            .formatted(gap.source(), gap.source());
  }

  /** What a read that begins now may lack. */
  public Staleness staleness() {
    // The map is read second, so it has every gap that these watermarks have passed.
    Watermarks marks = watermarks.known();
    ClusterMap map = map();
    return new Staleness(map, marks, watermarks.now(), map);
  }

  /** Every connector, lookup and derivation of the cluster, with what replies say of it. */
  public CompletableFuture<List<SourceStatus>> sourceStatuses() {
    return sources
        .status()
        .thenApply(all -> all.stream().map(each -> staleness().complete(each)).toList());
  }

  public Audits audits() {
    return new Audits(environment.rpc(), map());
  }

  /** Completes after a delay, on the loop. Any thread may call. */
  public CompletableFuture<Void> pause(Duration delay) {
    Loop loop = environment.loop();
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    loop.execute(() -> loop.schedule(delay, () -> over.complete(true)));
    return over.thenRun(() -> {});
  }

  /** Each shard's status in the order of the shards; empty where no leader answers in time. */
  public CompletableFuture<List<Optional<Staging.ShardStatus>>> shardStatuses(ClusterMap map) {
    return Futures.all(
        map.shards().stream()
            .map(placement -> attempt(staging.status(placement.shard())))
            .toList());
  }

  /** Reads this node's consensus on its loop, as an {@link #attempt}. Any thread may call. */
  public <T> CompletableFuture<Optional<T>> askConsensus(Function<Consensus, T> question) {
    return attempt(
        CompletableFuture.supplyAsync(() -> question.apply(consensus), environment.loop()));
  }

  /** The result, or nothing if the future fails or takes over two seconds. */
  public <T> CompletableFuture<Optional<T>> attempt(CompletableFuture<T> future) {
    CompletableFuture<Optional<T>> result =
        future.thenApply(Optional::of).exceptionally(_ -> Optional.empty());
    return result.completeOnTimeout(Optional.empty(), 2, TimeUnit.SECONDS);
  }

  /**
   * Call it before a request's searches, so that a flood is refused before it fills the sockets.
   */
  public void countSearch(Call call) {
    if (call.showsAFlood()) {
      queries.shed();
    }
  }

  /**
   * What the caller's key may see, with its filter's values spelled as they are staged, and its
   * time fixed.
   */
  public CompletableFuture<Sight> sightOf(Call call) {
    Sight sight = call.grant().sight();
    JsonNode filter = sight.filter();
    return filter == null
        ? completedFuture(sight)
        : sources
            .spell(
                configuration(),
                spelling -> {
                  if (!call.grant().filterMeaning().holds(filter, spelling::hasEnded)) {
                    throw Sight.outdated();
                  }
                  return spelling.ofKey(filter);
                })
            .thenCompose(_ ->
                sight.needsTime()
                    ? queries()
                        .time(() -> CutClock.start(metadata()))
                        .thenApplyAsync(sight::at, call.eventLoop())
                    : completedFuture(sight));
  }
}
