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

  private Connecting() {}

  /** Says whether the control group, every shard and a search came to answer promptly. */
  static boolean await(Backend backend) throws InterruptedException {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (System.nanoTime() - deadline < 0) {
      try {
        probe(backend).get(PROMPT.toMillis(), TimeUnit.MILLISECONDS);
        return true;
      } catch (ExecutionException | TimeoutException e) {
        Thread.sleep(PAUSE);
      }
    }
    return false;
  }

  static CompletableFuture<?> probe(Backend backend) {
    ClusterMap map = backend.view().map();
    boolean large =
        map != null
            && (map.shards().size() > MOST_PROBED_SHARDS
                || map.nodes().size() > MOST_PROBING_NODES);
    ItemId any = ItemId.of(backend.environment().self().address());
    CompletableFuture<?> staging = large ? backend.staging().read(any) : backend.staging().fence();
    CompletableFuture<?> search =
        map == null || map.configuration() == null
            ? completedFuture(true)
            : large
                ? backend.queries().get(any, Fence.NONE)
                : backend.queries().search(Json.MAPPER.createObjectNode().put("limit", 1));
    return CompletableFuture.allOf(search, staging, backend.metadata().count("warm-up/"));
  }
}
