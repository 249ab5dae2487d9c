package io.freshet.server.routes.admin;

import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.Permission;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.Sources;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Connectors and their dead letters. */
public final class SourceRoutes {
  private final Backend backend;
  private final Sources sources;

  public SourceRoutes(Backend backend) {
    this.backend = backend;
    this.sources = backend.sources();
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/sources", _ -> named("sources", backend.sourceStatuses()))
            .allow(Permission.MONITOR),
        Route.post(
            "/v1/sources/{source}/resume",
            call -> named("resumed", sources.resume(call.path("source")).thenApply(_ -> true))),
        Route.post("/v1/sources/{source}/accept-gap", this::acceptGap),
        Route.get("/v1/sources/{source}/dead-letters", this::list).taking("after", "limit"),
        Route.delete(
                "/v1/sources/{source}/dead-letters",
                call ->
                    sources.discard(call.path("source"), selection(call)).thenApply(Reply::value))
            .taking("position", "after", "limit"),
        Route.post(
                "/v1/sources/{source}/dead-letters/replay",
                call ->
                    sources
                        .replay(call.path("source"), selection(call), call.flag("as_new"))
                        .thenApply(Reply::value))
            .taking("position", "after", "limit", "as_new"));
  }

  private CompletableFuture<Reply> acceptGap(Call call) {
    return named(
        "accepted",
        sources
            .acceptGaps(call.path("source"))
            .thenCompose(count -> backend.admin().catchUp().thenApply(_ -> count)));
  }

  private CompletableFuture<Reply> list(Call call) {
    String after = Objects.requireNonNullElse(call.parameter("after"), "");
    return named(
        "dead_letters",
        sources.deadLetters(call.path("source"), after, call.number("limit", 100, 1, 1000)));
  }

  private static DeadLetter.Selection selection(Call call) {
    return new DeadLetter.Selection(
        call.parameter("position"),
        Objects.requireNonNullElse(call.parameter("after"), ""),
        call.number("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE),
        call.seenAt());
  }

  private static <T> CompletableFuture<Reply> named(String name, CompletableFuture<T> value) {
    return value.thenApply(present -> Reply.value(Map.of(name, present)));
  }
}
