package io.freshet.server.routes.read;

import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.routes.MapProof;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** What viewers see: search, get-by-id and the cut. */
public final class QueryRoutes {

  private final Backend backend;

  public QueryRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/search", this::search)
            .allow(Permission.SEARCH)
            .provided(backend::requireOpen),
        Route.get("/v1/items/{id}", this::item)
            .allow(Permission.SEARCH)
            .taking("wait_for")
            .provided(backend::requireOpen),
        Route.get("/v1/cut", this::cut).allowAnyKey().taking("wait_for", "timeout_ms"));
  }

  private CompletableFuture<Reply> search(Call call) {
    return call.body()
        .thenApply(Json::readTree)
        .thenCompose(backend.sources()::spellFilter)
        .thenCompose(
            query -> search(call, query.isMissingNode() ? Json.MAPPER.createObjectNode() : query));
  }

  private CompletableFuture<Reply> search(Call call, JsonNode query) {
    return new MapProof(backend.view(), backend.admin())
        .guard(() -> call.whileClientWaits(backend.queries().search(query, call.memory())))
        .thenApply(backend::ifStillOpen)
        .handle((result, failure) ->
            failure == null
                ? Reply.list("hits", result.hits(), result::writeHit, result::writeRest)
                : Refusal.replyTo(failure));
  }

  private CompletableFuture<Reply> item(Call call) {
    String id = call.path("id");
    return call.whileClientWaits(backend.queries().get(ItemId.of(id), awaited(call), call.memory()))
        .thenApply(backend::ifStillOpen)
        .thenApply(found -> {
          ItemRecord record = found.record();
          if (record == null) {
            throw new Refusal(
                ErrorCode.NOT_FOUND,
                "the item " + Names.quote(id) + " is absent, deleted or hidden");
          }
          return Reply.json(out -> RecordWriter.writeRecord(out, backend.configuration(), record));
        });
  }

  private CompletableFuture<Reply> cut(Call call) {
    Duration timeout = Duration.ofMillis(call.number("timeout_ms", 5_000, 1, 60_000));
    return call.whileClientWaits(backend.queries().await(awaited(call), timeout))
        .thenApply(cut -> Reply.value(Map.of("cut", Fences.write(backend.map(), cut))));
  }

  private Fence awaited(Call call) {
    return Fences.read(backend.map(), call.parameter("wait_for"));
  }
}
