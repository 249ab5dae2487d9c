package io.freshet.server.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns clients away while a node starts. It knows the cluster's map from its disk, but would hold
 * their requests for seconds while it connects and finds the leaders; another gateway would not.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String STARTING =
      "this node is still starting; use another gateway, or try again";
  private static final Duration PROMPT = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Past it, a part of the cluster is taken to be down, and the node serves what it can. */
  private static final Duration LIMIT = Duration.ofSeconds(15);

  /** Past this it probes one shard, or a mass start would connect every node to every other. */
  private static final int MOST_PROBED_SHARDS = 64;

  private final Backend backend;
  private volatile boolean over;

  public WarmUp(Backend backend) {
    this.backend = backend;
  }

  /** Probes until the control group, every shard and a search all answer promptly. */
  public void start() {
    Futures.guard(
        backend.environment().loop(),
        backend.pause(LIMIT).thenRun(() -> end("although a part of the cluster does not answer")));
    probe();
  }

  public List<String> problems() {
    return over ? List.of() : List.of(STARTING);
  }

  void requireOver() {
    if (!over) {
      throw new UnavailableException(STARTING);
    }
  }

  private void probe() {
    if (over) {
      return;
    }
    ClusterMap map = backend.view().map();
    boolean large = map != null && map.shards().size() > MOST_PROBED_SHARDS;
    ItemId any = ItemId.of(backend.environment().self().address());
    CompletableFuture<?> staging = large ? backend.staging().read(any) : backend.staging().fence();
    CompletableFuture<?> search =
        map == null || map.configuration() == null
            ? completedFuture(true)
            : large
                ? backend.queries().get(any, Fence.NONE)
                : backend.queries().search(Json.MAPPER.createObjectNode().put("limit", 1));
    CompletableFuture.allOf(search, staging, backend.metadata().count("warm-up/"))
        .orTimeout(PROMPT.toMillis(), TimeUnit.MILLISECONDS)
        .thenRun(() -> end("and the cluster answers"))
        .exceptionallyCompose(_ -> backend.pause(PAUSE).thenRun(this::probe));
  }

  private synchronized void end(String how) {
    if (!over) {
      over = true;
      LOG.info("This node takes requests now, {}", how);
    }
  }
}
