package io.freshet.server.routes.read;

import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.query.SearchResult;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What viewers see: search, get-by-id and the cut. */
public final class QueryRoutes {
  /** A thousand records take 20 ms to write out, and every other request would wait for them. */
  private static final int MOST_HITS_ON_THE_EVENT_LOOP = 64;

  private final Backend backend;

  public QueryRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/search", this::search).allow(Permission.SEARCH),
        Route.get("/v1/items/{id}", this::item).allow(Permission.SEARCH).taking("wait_for"),
        Route.get("/v1/cut", this::cut).allowAnyKey().taking("wait_for", "timeout_ms"));
  }

  private CompletableFuture<Reply> search(Call call) {
    return call.body()
        .thenApply(Json::readTree)
        .thenCompose(query ->
            backend
                .queries()
                .search(query.isMissingNode() ? Json.MAPPER.createObjectNode() : query))
        .thenCompose(this::reply);
  }

  private CompletableFuture<Reply> reply(SearchResult result) {
    Reply reply =
        Reply.json(out ->
            result.writeTo(
                out,
                record -> RecordWriter.writeRecordProperties(out, result.configuration(), record)));
    return result.hits().size() <= MOST_HITS_ON_THE_EVENT_LOOP
        ? CompletableFuture.completedFuture(reply)
        : CompletableFuture.supplyAsync(reply.body(), backend.environment().workers().queries())
            .thenApply(body -> Reply.of(reply.contentType(), () -> body));
  }

  private CompletableFuture<Reply> item(Call call) {
    String id = call.path("id");
    return backend
        .queries()
        .get(ItemId.of(id), Fences.read(backend.map(), call.parameter("wait_for")))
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
    return backend
        .queries()
        .await(Fences.read(backend.map(), call.parameter("wait_for")), timeout)
        .thenApply(cut -> Reply.value(Map.of("cut", Fences.write(backend.map(), cut))));
  }
}
