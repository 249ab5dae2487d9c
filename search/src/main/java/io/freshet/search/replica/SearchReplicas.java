package io.freshet.search.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's search role: it holds the replicas that placement gives the node. Made on the loop. */
public final class SearchReplicas implements Views {
  /** Hears when a replica has caught up with the cut, and when it has lost its index. */
  public interface Readiness {
    void searchReady(int shard, boolean ready);
  }

  private final Environment env;
  private final ClusterView cluster;
  private final ShardIndex.Factory indexes;
  private final Readiness readiness;
  private final Map<Integer, SearchReplica> replicas =
      new java.util.concurrent.ConcurrentSkipListMap<>();

  /** A shard keeps its worker, so that removing its index comes before opening it again. */
  private final Map<Integer, Executor> workers = new HashMap<>();

  private final Set<Integer> ready = new HashSet<>();
  private boolean closed;

  public SearchReplicas(
      Environment env, ClusterView cluster, ShardIndex.Factory indexes, Readiness readiness) {
    this.env = env;
    this.cluster = cluster;
    this.indexes = indexes;
    this.readiness = readiness;
    env.rpc().serve(ReplicaMethods.PUBLISH, (_, publication) -> receive(publication));
    env.rpc().serve(ReplicaMethods.PUBLISH_PIECE, (_, publication) -> receive(publication));
    cluster.watch(this::follow);
  }

  @Override
  public @Nullable IndexView acquire(int shard, long sequence) {
    SearchReplica replica = replicas.get(shard);
    if (replica == null) {
      return null;
    }
    return replica.views.acquire(
        env.has(Defence.EXACT_CUT) ? sequence : Math.max(sequence, replica.views.newest()));
  }

  /** Makes every index durable and closes it. */
  public CompletableFuture<Void> close() {
    closed = true;
    return CompletableFuture.allOf(
        replicas.values().stream().map(SearchReplica::close).toArray(CompletableFuture[]::new));
  }

  private void follow(ClusterMap map) {
    Configuration configuration = map.configuration();
    if (closed || configuration == null) {
      return;
    }
    for (Placement placement : map.shards()) {
      int shard = placement.shard();
      boolean wanted = placement.search().contains(env.self());
      if (wanted && !replicas.containsKey(shard)) {
        SearchReplica replica =
            new SearchReplica(
                env.loop(),
                shard,
                indexes,
                workers.computeIfAbsent(shard, _ -> env.workers().serial("index-" + shard)));
        replicas.put(shard, replica);
        // Opens the index now, so that it can serve the cut even while no assembler runs.
        Futures.guard(env.loop(), replica.receive(Publication.getDefaultInstance(), configuration));
      } else if (!wanted && replicas.containsKey(shard)) {
        requireNonNull(replicas.remove(shard)).delete();
        report(shard, false);
      }
    }
  }

  private CompletableFuture<ReplicaState> receive(Publication publication) {
    int shard = publication.getShard();
    SearchReplica replica = replicas.get(shard);
    ClusterMap map = cluster.map();
    if (closed || replica == null || map == null || map.configuration() == null) {
      return failedFuture(
          new UnavailableException(env.self() + " has no search replica of shard " + shard));
    }
    return replica
        .receive(publication, map.configuration())
        .whenComplete((state, failure) -> {
          if (failure != null) {
            report(shard, false);
          } else if (publication.getCut() > 0
              && state.getViewsCount() > 0
              && replica.equals(replicas.get(shard))) {
            report(shard, true);
          }
        });
  }

  private void report(int shard, boolean isReady) {
    if (isReady ? ready.add(shard) : ready.remove(shard)) {
      readiness.searchReady(shard, isReady);
    }
  }
}
