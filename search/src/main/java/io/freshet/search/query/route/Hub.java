package io.freshet.search.query.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.Page;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's way to its hub: the one of a few neighbouring gateways that runs the wide searches of
 * them all. Alone, each would have too few at a time to batch their calls. A hub holds no state, so
 * whatever it fails to answer the gateway simply runs itself. On the loop only.
 */
public final class Hub {
  public static final Rpc.Method<HandedSearch, Page> SEARCH =
      new Rpc.Method<>("query.hub", HandedSearch.parser(), Page.parser());

  /** With searches this close together, a gateway has batches of its own. */
  private static final double BUSY_GAP_NANOS = Duration.ofMillis(5).toNanos();

  /** With searches this far apart, a hub would have no batches either. */
  private static final double QUIET_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private static final double RECENCY = 1.0 / 16;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(20);
  private static final Duration QUIET_BEFORE_A_PROBE = Duration.ofMillis(60);

  private final Environment environment;
  private final Loop loop;
  private long mapVersion = Long.MIN_VALUE;

  /** Null if this node is its own hub. */
  private @Nullable SearchNode node;

  private double gapNanos = 2 * QUIET_GAP_NANOS;
  private long lastSearchNanos;

  public Hub(Environment environment) {
    this.environment = environment;
    this.loop = environment.loop();
    this.lastSearchNanos = loop.nanoTime();
  }

  /** The hub's page; empty if this gateway must run the search. Cancelling it stops the hub. */
  public CompletableFuture<Optional<Page>> offer(ClusterMap map, HandedSearch search) {
    long now = loop.nanoTime();
    gapNanos +=
        RECENCY * (Math.min((double) (now - lastSearchNanos), 2 * QUIET_GAP_NANOS) - gapNanos);
    lastSearchNanos = now;
    follow(map);
    SearchNode hub = node;
    if (hub == null || gapNanos < BUSY_GAP_NANOS || gapNanos > QUIET_GAP_NANOS) {
      return completedFuture(Optional.empty());
    }
    if (hub.isDown()) {
      hub.probeIfQuietFor(QUIET_BEFORE_A_PROBE);
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Page> call =
        hub.delegate(SEARCH, search, Duration.ofMillis(search.getTimeoutMillis()));
    watch(hub, call, QUIET_BEFORE_A_PROBE);
    return Futures.cancelling(call, call.handle((page, _) -> Optional.ofNullable(page)));
  }

  private void watch(SearchNode hub, CompletableFuture<Page> call, Duration after) {
    Loop.Timer timer =
        loop.schedule(
            after,
            () -> {
              if (hub.isDown()) {
                call.cancel(false);
              } else if (!call.isDone()) {
                hub.probeIfQuietFor(QUIET_BEFORE_A_PROBE);
                watch(hub, call, CHECK_PERIOD);
              }
            });
    call.thenRun(timer::cancel);
  }

  private void follow(ClusterMap map) {
    if (map.version() <= mapVersion) {
      return;
    }
    mapVersion = map.version();
    NodeId hub = Hubs.of(map).getOrDefault(environment.self(), environment.self());
    if (hub.equals(environment.self())) {
      node = null;
    } else if (node == null || !node.id().equals(hub)) {
      node = new SearchNode(hub, environment);
    }
  }
}
