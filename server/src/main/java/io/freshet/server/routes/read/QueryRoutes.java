package io.freshet.server.routes.read;

import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.request.Sight;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.routes.Staleness;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** What viewers see: get-by-id and the cut. */
public final class QueryRoutes {

  private static final String MAX_LAG = SearchRoutes.MAX_LAG;

  private final Backend backend;

  public QueryRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/items/{id}", this::item)
            .allow(Permission.SEARCH)
            .taking("wait_for", MAX_LAG, "include_hidden")
            .provided(backend::requireOpenToViewers),
        Route.get("/v1/cut", this::cut).allowAnyKey().taking("wait_for", "timeout_ms"));
  }

  private CompletableFuture<Reply> item(Call call) {
    return backend.sightOf(call).thenCompose(sight -> item(call, sight));
  }

  private CompletableFuture<Reply> item(Call call, Sight sight) {
    Staleness staleness = backend.staleness();
    if (call.parameter(MAX_LAG) != null) {
      staleness.requireWithin(call.number(MAX_LAG, 1, 1, Integer.MAX_VALUE));
    }
    Consumer<JsonGenerator> marks =
        out -> {
          SearchResult.writeLagging(out, staleness.shards());
          staleness.until(backend.map()).writeSources(out);
        };
    String id = call.path("id");
    return call.whileClientWaits(
            backend
                .queries()
                .get(
                    ItemId.of(id),
                    awaited(call),
                    sight,
                    call.flag("include_hidden"),
                    call.memory()))
        .thenCompose(backend::ifStillOpenToViewers)
        .thenApply(found -> {
          ItemRecord record = found.record();
          if (record == null) {
            return new Refusal(
                    ErrorCode.NOT_FOUND,
                    "the item " + Names.quote(id) + " is absent, deleted or hidden")
                .toReply(marks);
          }
          Configuration shown = sight.narrow(backend.configuration());
          return Reply.object(out -> {
            RecordWriter.writeRecordProperties(out, shown, record.returned(shown));
            SearchResult.writeHidden(out, record);
            marks.accept(out);
          });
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
