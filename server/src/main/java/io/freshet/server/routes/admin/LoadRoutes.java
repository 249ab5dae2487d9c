package io.freshet.server.routes.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Begins and finishes a closed load. Each request takes at most one step, so any may be sent again.
 * See journal/closed-loads.md.
 */
public final class LoadRoutes {
  private final Backend backend;

  public LoadRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/load/begin", _ -> backend.admin().configuration().thenCompose(this::begin)),
        Route.post(
            "/v1/load/finish", _ -> backend.admin().configuration().thenCompose(this::finish)));
  }

  private CompletableFuture<Reply> begin(Configuration present) {
    if (present.restoring() == Restoring.BUILDING_ONCE) {
      return completedFuture(reply(present.restoring(), List.of()));
    }
    ClusterMap map = backend.map();
    refuseIf(!map.isSince07(), "a load can be closed only after `freshet upgrade finish`");
    refuseIf(present.restoring().isRestore(), "the cluster is being restored");
    Gap gap = map.closingGap();
    boolean hasNeverServed = gap != null && gap.kind().isFirstRead() && present.version() == 1;
    return (hasNeverServed ? completedFuture(0L) : items(map))
        .thenCompose(items -> {
          refuseIf(
              items > 0,
              "only a first load can be closed, and the cluster has items already; load the rest while it is open");
          return enter(present, Restoring.BUILDING_ONCE);
        });
  }

  private CompletableFuture<Long> items(ClusterMap map) {
    return map.shards().stream()
        .map(shard -> backend.staging().status(shard.shard()).thenApply(status -> status.items()))
        .reduce(completedFuture(0L), (one, other) -> one.thenCombine(other, Long::sum));
  }

  private CompletableFuture<Reply> finish(Configuration present) {
    return switch (present.restoring()) {
      case BUILDING_ONCE -> enter(present, Restoring.SHIPPING);
      case SHIPPING ->
          backend
              .rebuilds()
              .shardsOnOneCopy()
              .thenCompose(shards ->
                  shards.isEmpty()
                      ? enter(present, Restoring.NO)
                      : completedFuture(reply(Restoring.SHIPPING, shards)));
      case NO, LOADING, CATCHING_UP -> {
        refuseIf(present.restoring().isRestore(), "the cluster is being restored");
        yield completedFuture(reply(Restoring.NO, List.of()));
      }
    };
  }

  private CompletableFuture<Reply> enter(Configuration present, Restoring step) {
    return backend.admin().install(present.restoring(step)).thenApply(_ -> reply(step, List.of()));
  }

  private static void refuseIf(boolean isRefused, String why) {
    if (isRefused) {
      throw new Refusal(ErrorCode.CONFLICT, why);
    }
  }

  private static Reply reply(Restoring step, List<Integer> awaitedShards) {
    String state =
        step == Restoring.BUILDING_ONCE
            ? "loading"
            : step == Restoring.SHIPPING ? "copying" : "open";
    return Reply.value(Map.of("state", state, "awaited_shards", awaitedShards));
  }
}
