package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Waits for this node to hear of a split that a shard has already made. */
final class Switches {
  private static final Duration POLL = Duration.ofMillis(4);
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private final Loop loop;
  private final ClusterView cluster;

  Switches(Loop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Gives a map in which the shard has more than so many children. Call it on the loop. */
  CompletableFuture<ClusterMap> after(int shard, int splits) {
    return after(shard, splits, loop.nanoTime() + PATIENCE.toNanos());
  }

  private CompletableFuture<ClusterMap> after(int shard, int splits, long deadlineNanos) {
    ClusterMap map = requireNonNull(cluster.map());
    if (map.sharding().splitsOf(shard) > splits) {
      return completedFuture(map);
    }
    return loop.nanoTime() - deadlineNanos > 0
        ? failedFuture(
            new UnavailableException(
                "shard " + shard + " is being split, and this node has not heard of its end"))
        : Futures.delay(loop, POLL).thenCompose(_ -> after(shard, splits, deadlineNanos));
  }
}
