package io.freshet.server.routes.status;

import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.TimeLeft;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.WarmUp;
import io.freshet.server.security.Permission;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The health of the whole cluster. It answers within seconds, also when much of it is down. */
public final class StatusRoutes {
  private final Backend backend;
  private final WarmUp warmUp;
  private final TimeLeft splitsLeft = new TimeLeft();

  public StatusRoutes(Backend backend, WarmUp warmUp) {
    this.backend = backend;
    this.warmUp = warmUp;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/status", this::status).allow(Permission.MONITOR).forRecovery(),
        Route.get("/v1/status/sizes", _ -> Sizes.read(backend).thenApply(Reply::value))
            .allow(Permission.MONITOR));
  }

  private CompletableFuture<Reply> status(Call call) {
    ClusterMap map = backend.view().map();
    Usage self = Usage.of(backend.environment());
    ControlStatus control = backend.admin().status();
    var own =
        backend
            .askConsensus(Consensus::problems)
            .thenApply(found -> found.orElse(List.of("node " + self.id() + " is stalled")));
    if (map == null) {
      return own.thenApply(
          problems -> Reply.value(ClusterStatus.notJoined(self, control, problems)));
    }
    List<String> closed = backend.isClosed() ? List.of(Backend.CLOSED) : List.of();
    var causes =
        RollCall.problems(backend.environment().rpc(), backend.recovery(), map, control)
            .thenCombine(
                own, (absent, here) -> Stream.concat(here.stream(), absent.stream()).toList());
    var shards = backend.shardStatuses(map);
    var splitting = Splitting.of(backend, map, control, splitsLeft, shards);
    var sources = backend.attempt(backend.sourceStatuses());
    var audits = backend.attempt(backend.sources().audits());
    var copies =
        backend
            .admin()
            .missingCopies()
            .exceptionally(_ -> List.of("the state of the copies cannot be read"))
            .thenCombine(
                backend.audits().problems(),
                (missing, damaged) ->
                    Stream.of(closed, warmUp.problems(), missing, damaged)
                        .flatMap(List::stream)
                        .toList());
    var erasure = backend.attempt(backend.erasure().problems());
    var warnings = backend.attempt(backend.admin().warnings());
    return CompletableFuture.allOf(
            warnings, erasure, causes, splitting, copies, shards, sources, audits)
        .thenApplyAsync(
            _ ->
                Reply.value(
                    ClusterStatus.of(
                        self,
                        map,
                        backend.staleness(),
                        control,
                        backend.admin().upgrade(),
                        splitting.join(),
                        causes.join(),
                        Stream.concat(
                                Stream.concat(
                                    copies.join().stream(),
                                    erasure.join().orElse(List.of()).stream()),
                                OversizedGroups.problems(map, shards.join(), call.grant()))
                            .toList(),
                        warnings.join().orElse(List.of()),
                        shards.join(),
                        sources.join().orElse(null),
                        audits.join().orElse(List.of()))),
            call.eventLoop());
  }
}
