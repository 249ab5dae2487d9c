package io.freshet.server;

import io.freshet.assembly.Assemblers;
import io.freshet.assembly.Rebuilds;
import io.freshet.assembly.audit.Auditor;
import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterView;
import io.freshet.control.CollectionId;
import io.freshet.control.Control;
import io.freshet.model.Fence;
import io.freshet.runtime.Environment;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.query.QueryCoordinator;
import io.freshet.search.query.QueryServer;
import io.freshet.search.query.Ranker;
import io.freshet.search.query.RecentWaits;
import io.freshet.search.replica.Loading;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.server.erasure.Erasure;
import io.freshet.server.erasure.Purger;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.KeyRing;
import io.freshet.sources.Sources;
import io.freshet.staging.Staging;
import io.freshet.staging.StagingService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What a node runs for one collection. Each part sees one configuration and one cut, and knows of
 * no other collection. Every node has them for every collection, whether or not it holds a copy.
 */
public final class CollectionServices {
  private static final Duration TIME_TO_MOVE_CUT = Duration.ofSeconds(30);

  private final Environment env;
  private final Consensus consensus;
  private final Control control;
  private final StagingService shards;
  private final Staging staging;
  private final SearchReplicas search;
  private final QueryCoordinator queries;
  private final Rebuilds rebuilds;
  private final RecentWaits waits;

  /** Starts them. Call it on the loop. */
  CollectionServices(
      Consensus consensus, Control control, ShardIndex.Factory indexes, Ranker ranker) {
    this.consensus = consensus;
    this.control = control;
    env = control.environment();
    ClusterView view = control.view();
    shards = new StagingService(env, view, control::hostShards);
    staging = shards.client();
    control.recoverCutFrom(shards::head);
    search = new SearchReplicas(env, view, indexes, control::searchReady);
    Assemblers.start(env, view, control.cuts());
    rebuilds = new Rebuilds(env, view, control.admin(), staging, this::moveCut);
    new Auditor(env, view, staging, search);
    QueryServer server = new QueryServer(env, search, ranker);
    waits = server.waits();
    queries = new QueryCoordinator(env, view, control.cuts(), control.metadata(), staging::settle);
    queries.sharesCoresWith(server);
    queries
        .rankings()
        .settleBy(present ->
            env.self().equals(control.admin().status().leader())
                ? control.admin().install(present).thenCompose(_ -> moveCut())
                : null);
  }

  private CompletableFuture<Fence> moveCut() {
    return shards.makeEmptyChange().thenCompose(fence -> queries.await(fence, TIME_TO_MOVE_CUT));
  }

  public CollectionId id() {
    return control.collection();
  }

  public Control control() {
    return control;
  }

  public Staging staging() {
    return staging;
  }

  public StagingService shards() {
    return shards;
  }

  public Rebuilds rebuilds() {
    return rebuilds;
  }

  public Views views() {
    return search;
  }

  /** Any thread may call. */
  public Loading loading() {
    return search.loading();
  }

  /** See {@link SearchReplicas#warmOnce}. */
  void warmOnce(BooleanSupplier test) {
    search.warmOnce(test);
  }

  public QueryCoordinator queries() {
    return queries;
  }

  RecentWaits waits() {
    return waits;
  }

  /** The parts that routes call, with sources that are not started yet. */
  public Backend backend() {
    Sources sources = new Sources(env, staging, control.metadata(), control.view());
    control.watermarks().proveSourcesBy(sources::wholeAsOfNanos);
    return new Backend(
        id(),
        env,
        consensus,
        control.view(),
        control.admin(),
        rebuilds,
        control.metadata(),
        KeyRing.of(control.clusterMetadata(), id(), control.idInCluster()),
        staging,
        shards.backups(),
        queries,
        sources,
        control.watermarks(),
        new Erasure(
            env, control, shards, new Purger(env, control, consensus, shards, search, queries)),
        control.recovery());
  }

  CompletableFuture<Void> closeIndexes() {
    return search.close();
  }
}
