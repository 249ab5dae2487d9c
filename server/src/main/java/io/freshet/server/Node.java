package io.freshet.server;

import io.freshet.assembly.Assemblers;
import io.freshet.assembly.Rebuilds;
import io.freshet.assembly.audit.Auditor;
import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterSettings;
import io.freshet.control.ClusterView;
import io.freshet.control.Control;
import io.freshet.control.NodeSettings;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.query.IndexRanker;
import io.freshet.search.query.QueryCoordinator;
import io.freshet.search.query.QueryServer;
import io.freshet.search.query.Ranker;
import io.freshet.search.query.RecentWaits;
import io.freshet.search.replica.Loading;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.server.erasure.Erasure;
import io.freshet.server.erasure.Purger;
import io.freshet.server.routes.Backend;
import io.freshet.sources.Sources;
import io.freshet.staging.Staging;
import io.freshet.staging.StagingService;
import io.freshet.staging.leader.Crowding;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One node's parts, wired together. It takes all that it needs of the world from its {@link
 * Environment}, so the same node runs in production and under the simulator.
 *
 * <p>Every node can serve every role, and placement gives it work only for those that it offers.
 */
public final class Node {
  /** In a period of {@link Crowding}. A node makes far fewer for practice. */
  private static final int CALLS_OF_REAL_TRAFFIC = 60;

  private volatile boolean isSearched;
  private static final Duration TIME_TO_MOVE_CUT = Duration.ofSeconds(30);

  private final Loop loop;
  private final Consensus consensus;
  private final Control control;
  private final StagingService shards;
  private final Staging staging;
  private final SearchReplicas search;
  private final QueryCoordinator queries;
  private final Rebuilds rebuilds;

  /**
   * Starts the node. Call it on the loop.
   *
   * @param validator checks the sources' settings of a configuration before it is applied
   */
  public Node(
      Environment env,
      NodeSettings node,
      ClusterSettings cluster,
      Consumer<Configuration> validator,
      ShardIndex.Factory indexes) {
    this(env, node, cluster, validator, indexes, new IndexRanker(env.memory()));
  }

  /** As above, with another kind of index, and the ranker that reads its views. */
  public Node(
      Environment env,
      NodeSettings node,
      ClusterSettings cluster,
      Consumer<Configuration> validator,
      ShardIndex.Factory indexes,
      Ranker ranker) {
    loop = env.loop();
    consensus = new Consensus(env);
    control = new Control(env, consensus, node, cluster, validator);
    ClusterView view = control.view();
    shards = new StagingService(env, view, control::hostShards);
    staging = shards.client();
    control.recoverCutFrom(shards::head);
    search = new SearchReplicas(env, view, indexes, control::searchReady);
    Assemblers.start(env, view, control.cuts());
    rebuilds = new Rebuilds(env, view, control.admin(), staging, this::moveCut);
    new Auditor(env, view, staging, search);
    RecentWaits waits = new QueryServer(env, search, ranker).waits();
    env.loop()
        .repeat(
            Crowding.PERIOD,
            () -> {
              RecentWaits.Period period = waits.take();
              shards.crowding().report(period.calls(), period.waited());
              isSearched = period.calls() > CALLS_OF_REAL_TRAFFIC;
              env.disk().giveWayToSearches(isSearched);
            });
    queries = new QueryCoordinator(env, view, control.cuts(), control.metadata(), staging::settle);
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

  public Consensus consensus() {
    return consensus;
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

  /** Whether its search replicas have real traffic. Any thread may call. */
  boolean isSearched() {
    return isSearched;
  }

  public QueryCoordinator queries() {
    return queries;
  }

  /** The parts that routes call, with sources that are not started yet. */
  public Backend backend(Environment env) {
    Sources sources = new Sources(env, staging, control.metadata(), control.view());
    control.watermarks().proveSourcesBy(sources::wholeAsOfNanos);
    return new Backend(
        env,
        consensus,
        control.view(),
        control.admin(),
        rebuilds,
        control.metadata(),
        staging,
        shards.backups(),
        queries,
        sources,
        control.watermarks(),
        new Erasure(
            env, control, shards, new Purger(env, control, consensus, shards, search, queries)),
        control.recovery());
  }

  /** Hands leadership over, then closes the log and the indexes. Any thread may call. */
  public CompletableFuture<Void> stop() {
    return Futures.onLoop(
        loop,
        () -> control.leave().thenCompose(_ -> consensus.close()).thenCompose(_ -> search.close()));
  }
}
