package io.freshet.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ControlStatus;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.history.wire.ReadReply;
import io.freshet.server.history.wire.ReadRequest;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves the history, at the cost of one call while the control leader answers. */
public final class HistoryRoutes {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final int USUAL_SECONDS = 900;

  private final Backend backend;
  private final Backends backends;

  public HistoryRoutes(Backend backend, Backends backends) {
    this.backend = backend;
    this.backends = backends;
  }

  public Route route() {
    return Route.get("/v1/status/history", this::answer)
        .allow(Permission.MONITOR)
        .taking("seconds")
        .forRecovery();
  }

  private CompletableFuture<Reply> answer(Call call) {
    ReadRequest request =
        ReadRequest.newBuilder()
            .setCollection(backend.collection().number())
            .setSeconds(
                call.number("seconds", USUAL_SECONDS, 1, (int) Archive.LONGEST_READ.toSeconds()))
            .build();
    Map<Long, String> reached =
        backends.all().stream()
            .filter(each -> each.isReachedBy(call.grant()))
            .collect(
                Collectors.toMap(
                    each -> each.collection().number(), each -> each.collection().name()));
    ControlStatus control = backend.admin().status();
    NodeId leader = control.leader();
    CompletableFuture<Optional<ReadReply>> fromLeader =
        leader == null ? completedFuture(Optional.empty()) : ask(leader, request);
    return fromLeader
        .thenCompose(reply ->
            reply
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> askOthers(control, request)))
        .thenApplyAsync(
            reply -> Reply.value(HistoryReply.of(reply, request.getCollection(), reached)),
            call.eventLoop());
  }

  /** The longest past that a member of the control group has, with this node's own present. */
  private CompletableFuture<ReadReply> askOthers(ControlStatus control, ReadRequest request) {
    NodeId self = backend.environment().self();
    Stream<NodeId> others =
        control.controllers().stream()
            .filter(node -> !node.equals(self) && !node.equals(control.leader()));
    List<CompletableFuture<Optional<ReadReply>>> asked =
        Stream.concat(Stream.of(self), others).map(node -> ask(node, request)).toList();
    return Futures.all(asked)
        .thenApply(replies -> {
          ReadReply own =
              replies
                  .getFirst()
                  .orElseThrow(() -> new UnavailableException("no node gave the history in time"));
          ReadReply longest =
              replies.stream()
                  .flatMap(Optional::stream)
                  .max(Comparator.comparingInt(ReadReply::getPointsCount))
                  .orElse(own);
          return longest.toBuilder().setRecent(own.getRecent()).build();
        });
  }

  private CompletableFuture<Optional<ReadReply>> ask(NodeId node, ReadRequest request) {
    return backends
        .first()
        .environment()
        .rpc()
        .call(node, History.READ, request, TIMEOUT)
        .handle((reply, _) -> Optional.ofNullable(reply));
  }
}
