package io.freshet.server.warm;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.server.routes.Backend;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Waits while a node connects and finds the leaders. It knows the cluster's map from its disk, but
 * would hold its clients' requests for seconds; another gateway would not.
 */
final class Connecting {
  private static final Duration PROMPT = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Past it, a part of the cluster is taken to be down, and the node serves what it can. */
  private static final Duration LIMIT = Duration.ofSeconds(15);

  /** Past this it probes one shard, or a mass start would connect every node to every other. */
  private static final int MOST_PROBED_SHARDS = 64;

  /** Past this too, or each shard's leader would have to meet the whole fleet. */
  private static final int MOST_PROBING_NODES = 128;

  private final Backend backend;
  private final long deadline = System.nanoTime() + LIMIT.toNanos();

  Connecting(Backend backend) {
    this.backend = backend;
  }

  void awaitStaging() throws InterruptedException {
    await(() -> probeStaging(backend));
  }

  /** Says whether the control group, every shard and a search came to answer promptly. */
  boolean awaitAll() throws InterruptedException {
    return await(() -> probe(backend));
  }

  private boolean await(Supplier<CompletableFuture<?>> probe) throws InterruptedException {
    while (System.nanoTime() - deadline < 0) {
      try {
        probe.get().get(PROMPT.toMillis(), TimeUnit.MILLISECONDS);
        return true;
      } catch (ExecutionException | TimeoutException e) {
        Thread.sleep(PAUSE);
      }
    }
    return false;
  }

  static CompletableFuture<?> probe(Backend backend) {
    ClusterMap map = backend.view().map();
    CompletableFuture<?> search =
        map == null || map.configuration() == null
            ? completedFuture(true)
            : isLarge(map)
                ? backend.queries().get(anyItem(backend), Fence.NONE)
                : backend.queries().search(Json.MAPPER.createObjectNode().put("limit", 1));
    return CompletableFuture.allOf(search, probeStaging(backend), backend.metadata().count("warm-up/"));
  }

  private static CompletableFuture<?> probeStaging(Backend backend) {
    ClusterMap map = backend.view().map();
    return map != null && isLarge(map) ? backend.staging().read(anyItem(backend)) : backend.staging().fence();
  }

  private static boolean isLarge(ClusterMap map) {
    return map.shards().size() > MOST_PROBED_SHARDS || map.nodes().size() > MOST_PROBING_NODES;
  }

  private static ItemId anyItem(Backend backend) {
    return ItemId.of(backend.environment().self().address());
  }
}
