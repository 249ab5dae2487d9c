package io.freshet.server.routes.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.CollectionId;
import io.freshet.model.Fence;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.WarmUp;
import io.freshet.server.security.Permission;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What a node says about itself alone. */
public final class NodeRoutes {
  private final Backend backend;
  private final WarmUp warmUp;
  private final PrometheusMeterRegistry meters;
  private final Backends backends;
  private final Map<CollectionId, ClusterMeters> gauges = new ConcurrentHashMap<>();

  public NodeRoutes(Backends backends, WarmUp warmUp, PrometheusMeterRegistry meters) {
    this.backends = backends;
    backend = backends.first();
    this.warmUp = warmUp;
    this.meters = meters;
    backends.watchDrops(dropped -> gauges.remove(dropped.collection()));
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/health/live", _ -> live()).allowEveryone(),
        Route.get("/health/ready", _ -> ready()).allowEveryone().provided(this::requireAnyOpen),
        Route.get("/v1/node", _ -> completedFuture(Reply.value(Usage.of(backend.environment()))))
            .allow(Permission.MONITOR)
            .forRecovery(),
        Route.post("/v1/node/vouch", _ -> vouch()).forRecovery(),
        Route.get("/metrics", this::metrics).allow(Permission.MONITOR).forRecovery());
  }

  private CompletableFuture<Reply> metrics(Call call) {
    return CompletableFuture.allOf(
            backends.all().stream()
                .map(each ->
                    gauges
                        .computeIfAbsent(each.collection(), _ -> new ClusterMeters(each))
                        .refresh(call.eventLoop()))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ ->
            Reply.of(
                "text/plain; version=0.0.4; charset=utf-8", () -> meters.scrape().getBytes(UTF_8)));
  }

  private CompletableFuture<Reply> vouch() {
    return Futures.onLoop(
        backend.environment().loop(),
        () -> {
          backend.consensus().vouchForDisk();
          return completedFuture(
              Reply.value(Map.of("vouched", backend.environment().self().address())));
        });
  }

  /** The node lives if its loop still takes turns. */
  private CompletableFuture<Reply> live() {
    return require("live", backend.pause(Duration.ZERO).thenApply(_ -> true));
  }

  /** A load balancer must go on sending to the others while one collection is restored. */
  private void requireAnyOpen() {
    if (serving().isEmpty() && backends.all().stream().anyMatch(Backend::isClosed)) {
      throw new UnavailableException(Backend.CLOSED);
    }
  }

  private Optional<Backend> serving() {
    return Stream.concat(Stream.of(backend), backends.all().stream())
        .filter(each -> each.isConfigured() && !each.isClosed())
        .findFirst();
  }

  /** The node is ready if it has started and can read the cut, which every query needs. */
  private CompletableFuture<Reply> ready() {
    return require(
        "ready",
        backend.view().map() == null || !warmUp.problems().isEmpty()
            ? failedFuture(new UnavailableException("not started"))
            : serving().orElse(backend).queries().await(Fence.NONE, Duration.ofSeconds(1)));
  }

  /** These routes are public, so they give no reason. */
  private <T> CompletableFuture<Reply> require(String state, CompletableFuture<T> proof) {
    return backend
        .attempt(proof)
        .thenApply(result -> {
          if (result.isEmpty()) {
            throw new UnavailableException("this node is not " + state + "; /v1/status says why");
          }
          return Reply.value(Map.of(state, true));
        });
  }
}
