package io.freshet.server.routes.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.control.ControlStatus;
import io.freshet.runtime.Futures;
import io.freshet.server.history.HistoryRoutes;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.TimeLeft;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.WarmUp;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The health of the whole cluster. It answers within seconds, also when much of it is down. */
public final class StatusRoutes {
  private final Backend backend;
  private final Backends backends;
  private final WarmUp warmUp;
  private final TimeLeft splitsLeft = new TimeLeft();

  public StatusRoutes(Backend backend, Backends backends, WarmUp warmUp) {
    this.backends = backends;
    this.backend = backend;
    this.warmUp = warmUp;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/status", this::status).allow(Permission.MONITOR).forRecovery(),
        Route.get("/v1/status/sizes", _ -> Sizes.read(backend).thenApply(Reply::value))
            .allow(Permission.MONITOR),
        new HistoryRoutes(backend, backends).route());
  }

  /** What holds for every collection alike. */
  private record OfNodes(
      Usage self,
      CompletableFuture<List<String>> causes,
      CompletableFuture<List<String>> copies,
      CompletableFuture<Optional<List<String>>> warnings) {}

  /**
   * At its plain path it also has the problems of all other collections, so that no check overlooks
   * one.
   */
  private CompletableFuture<Reply> status(Call call) {
    ClusterMap map = backend.view().map();
    Usage self = Usage.of(backends.first().environment());
    ControlStatus control = backend.admin().status();
    var own =
        backend
            .askConsensus(Consensus::problems)
            .thenApply(found -> found.orElse(List.of("node " + self.id() + " is stalled")));
    if (map == null) {
      return own.thenApply(
          problems -> Reply.value(ClusterStatus.notJoined(self, control, problems)));
    }
    OfNodes nodes =
        new OfNodes(
            self,
            RollCall.problems(
                    backends.first().environment().rpc(), backend.recovery(), map, control)
                .thenCombine(
                    own, (absent, here) -> Stream.concat(here.stream(), absent.stream()).toList()),
            backend
                .admin()
                .missingCopies()
                .exceptionally(_ -> List.of("the state of the copies cannot be read")),
            backend.attempt(backend.admin().warnings()));
    List<Backend> others =
        call.wholePath().startsWith("/v1/status")
            ? backends.all().stream().filter(other -> !other.equals(backend)).toList()
            : List.of();
    return statusOf(backend, splitsLeft, nodes, call)
        .thenCombine(
            Futures.all(
                others.stream()
                    .map(other -> statusOf(other, new TimeLeft(), nodes, call))
                    .toList()),
            (status, found) ->
                Reply.value(
                    others.isEmpty()
                        ? status
                        : withOthers(
                            status, others, found, ofNodes(nodes, map, control), call.grant())));
  }

  /** The problems that every collection's status repeats. */
  private Set<String> ofNodes(OfNodes nodes, ClusterMap map, ControlStatus control) {
    return Stream.of(
            nodes.causes().join(),
            nodes.copies().join(),
            warmUp.problems(),
            ClusterStatus.nodeProblems(map),
            Stream.ofNullable(control.problem()).toList())
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private static ClusterStatus withOthers(
      ClusterStatus status,
      List<Backend> others,
      List<ClusterStatus> found,
      Set<String> ofNodes,
      Grant grant) {
    List<String> problems = new ArrayList<>();
    List<ClusterStatus.Other> listed = new ArrayList<>();
    Streams.forEachPair(
        others.stream(),
        found.stream(),
        (other, its) -> {
          CollectionId id = other.collection();

          List<String> own =
              its.problems().stream().filter(problem -> !ofNodes.contains(problem)).toList();
          if (other.isReachedBy(grant)) {
            own.forEach(problem -> problems.add(id.about(problem)));
            listed.add(
                new ClusterStatus.Other(
                    id.name(),
                    its.healthy(),
                    its.partial(),
                    its.items(),
                    its.shards().size(),
                    its.configuration()));
          } else if (!own.isEmpty()) {
            problems.add("a collection that this key does not reach has a problem");
          }
        });
    return status.withOthers(problems, listed);
  }

  private CompletableFuture<ClusterStatus> statusOf(
      Backend of, TimeLeft splits, OfNodes nodes, Call call) {
    ClusterMap map = of.view().map();
    ControlStatus control = of.admin().status();
    if (map == null) {
      return completedFuture(ClusterStatus.notJoined(nodes.self(), control, List.of()));
    }
    List<String> closed =
        of.isClosed()
            ? List.of(of.closed())
            : of.isInAClosedLoad() ? List.of(Backend.CLOSED_FOR_A_LOAD) : List.of();
    var shards = of.shardStatuses(map);
    var splitting = Splitting.of(of, map, control, splits, shards);
    var sources = of.attempt(of.sourceStatuses());
    var audits = of.attempt(of.sources().audits());
    var damaged = of.audits().problems();
    var erasure = of.attempt(of.erasure().problems());
    return CompletableFuture.allOf(
            nodes.warnings(),
            nodes.causes(),
            nodes.copies(),
            erasure,
            splitting,
            damaged,
            shards,
            sources,
            audits)
        .thenApplyAsync(
            _ ->
                ClusterStatus.of(
                    nodes.self(),
                    map,
                    of.staleness(),
                    control,
                    of.admin().upgrade(),
                    splitting.join(),
                    nodes.causes().join(),
                    Stream.of(
                            closed,
                            warmUp.problems(),
                            nodes.copies().join(),
                            damaged.join(),
                            erasure.join().orElse(List.of()),
                            OversizedGroups.problems(map, shards.join(), call.grant()).toList())
                        .flatMap(List::stream)
                        .toList(),
                    nodes.warnings().join().orElse(List.of()),
                    shards.join(),
                    sources.join().orElse(null),
                    audits.join().orElse(List.of())),
            call.eventLoop());
  }
}
