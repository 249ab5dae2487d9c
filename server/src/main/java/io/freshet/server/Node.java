package io.freshet.server;

import io.freshet.assembly.Rebuilds;
import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterSettings;
import io.freshet.control.Control;
import io.freshet.control.NodeSettings;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.query.IndexRanker;
import io.freshet.search.query.QueryCoordinator;
import io.freshet.search.query.Ranker;
import io.freshet.search.query.RecentWaits;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Staging;
import io.freshet.staging.StagingService;
import io.freshet.staging.leader.Crowding;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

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

  private final Environment env;
  private final Consensus consensus;
  private final Control control;
  private final Ranker ranker;
  private final CollectionServices first;
  private final List<CollectionServices> collections = new CopyOnWriteArrayList<>();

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
    this.env = env;
    this.ranker = ranker;
    consensus = new Consensus(env);
    control = new Control(env, consensus, node, cluster, validator);
    first = new CollectionServices(consensus, control, indexes, ranker);
    collections.add(first);
    env.loop()
        .repeat(
            Crowding.PERIOD,
            () -> {
              reportCrowding();
              shareCache();
            });
  }

  /**
   * Has the node serve the collections other than {@code default} too. Call it once, on the loop.
   *
   * @param indexes gives a collection's indexes, on its own folder
   * @param started hears of each collection, on the loop
   */
  public void serveCollections(
      Function<Control, ShardIndex.Factory> indexes, Consumer<CollectionServices> started) {
    control.startCollectionsBy(own -> {
      CollectionServices services =
          new CollectionServices(consensus, own, indexes.apply(own), ranker);
      collections.add(services);
      own.whenDropped(() -> {
        collections.remove(services);
        return services.closeIndexes();
      });
      started.accept(services);
    });
  }

  /** All collections share the cores, so bulk rows of one give way to the searches of any. */
  private void reportCrowding() {
    List<RecentWaits.Period> periods =
        collections.stream().map(each -> each.waits().take()).toList();
    long calls = periods.stream().mapToLong(RecentWaits.Period::calls).sum();
    boolean waited = periods.stream().anyMatch(RecentWaits.Period::waited);
    collections.forEach(each -> each.shards().crowding().report(calls, waited));
    isSearched = calls > CALLS_OF_REAL_TRAFFIC;
    env.disk().giveWayToSearches(isSearched);
  }

  private void shareCache() {
    double claims = collections.stream().mapToDouble(each -> each.shards().claimOnCache()).sum();
    collections.forEach(
        each -> each.shards().shareCacheWith(Math.max(0, claims - each.shards().claimOnCache())));
  }

  /** First {@code default}, whose parts the methods below give. Any thread may call. */
  public List<CollectionServices> collections() {
    return List.copyOf(collections);
  }

  public Consensus consensus() {
    return consensus;
  }

  public Control control() {
    return control;
  }

  public Staging staging() {
    return first.staging();
  }

  public StagingService shards() {
    return first.shards();
  }

  public Rebuilds rebuilds() {
    return first.rebuilds();
  }

  public Views views() {
    return first.views();
  }

  /** Any thread may call. */
  public Loading loading() {
    return first.loading();
  }

  /** Whether its search replicas have real traffic. Any thread may call. */
  boolean isSearched() {
    return isSearched;
  }

  public QueryCoordinator queries() {
    return first.queries();
  }

  /** The parts that routes call, with sources that are not started yet. */
  public Backend backend() {
    return first.backend();
  }

  /** Hands leadership over, then closes the log and the indexes. Any thread may call. */
  public CompletableFuture<Void> stop() {
    return Futures.onLoop(
        env.loop(),
        () ->
            control
                .leave()
                .thenCompose(_ -> consensus.close())
                .thenCompose(_ ->
                    CompletableFuture.allOf(
                        collections.stream()
                            .map(CollectionServices::closeIndexes)
                            .toArray(CompletableFuture[]::new))));
  }
}
