package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.search.query.Profile;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.request.SearchGroup;
import io.freshet.search.query.request.Sight;
import io.freshet.server.http.Call;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.MapProof;
import io.freshet.server.routes.Staleness;
import io.freshet.server.security.CursorSeal;
import io.freshet.server.security.Permission;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** One search, or several at one cut. Both pass the same checks, here. */
public final class SearchRoutes {
  static final String MAX_LAG = "max_lag_ms";
  private static final String AFTER = "after";

  private enum Count {
    ONE,
    SEVERAL
  }

  /**
   * @param staleness as it was before the searches began
   */
  private record Found(List<SearchResult> results, Staleness staleness) {}

  private final Backend backend;
  private final @Nullable CursorSeal seal;
  private final SearchLog log = new SearchLog();

  /**
   * @param seal null on a node without credentials, whose callers may see everything
   */
  public SearchRoutes(Backend backend, @Nullable CursorSeal seal) {
    this.seal = seal;
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(route("/v1/search", Count.ONE), route("/v1/searches", Count.SEVERAL));
  }

  private Route route(String path, Count count) {
    return Route.post(path, call -> call.body().thenCompose(body -> answer(call, body, count)))
        .allow(Permission.SEARCH)
        .provided(backend::requireOpenToViewers);
  }

  private CompletableFuture<Reply> answer(Call call, byte[] body, Count count) {
    return completedFuture(body)
        .thenApply(Json::readTree)
        .thenApply(query -> query.isMissingNode() ? Json.MAPPER.createObjectNode() : query)
        .thenApply(query -> openCursors(query, count))
        .thenCompose(query -> spellFilters(query, count))
        .thenCompose(query -> search(call, query, count))
        .handle((found, failure) -> {
          if (failure == null) {
            log.answered(call, body, found.results());
            return reply(call, found, count);
          }
          Reply error = Refusal.replyTo(failure);
          log.failed(call, body, error.status(), failure);
          return error;
        });
  }

  private JsonNode openCursors(JsonNode query, Count count) {
    for (JsonNode search : count == Count.ONE ? List.of(query) : SearchGroup.bodies(query)) {
      if (seal != null && search.path(AFTER).isString()) {
        search.asObject().put(AFTER, seal.open(search.path(AFTER).asString()));
      }
    }
    return query;
  }

  private SearchResult sealed(SearchResult result) {
    return seal == null || result.next() == null || !backend.environment().level().isSince06()
        ? result
        : result.withNext(seal.seal(result.next()));
  }

  private CompletableFuture<JsonNode> spellFilters(JsonNode query, Count count) {
    return count == Count.ONE
        ? backend.sources().spellFilter(query)
        : Futures.all(
                SearchGroup.bodies(query).stream().map(backend.sources()::spellFilter).toList())
            .thenApply(_ -> query);
  }

  private CompletableFuture<Found> search(Call call, JsonNode query, Count count) {
    Staleness staleness = backend.staleness();
    requireFreshEnough(query, staleness);
    if (count == Count.SEVERAL) {
      SearchGroup.bodies(query).forEach(one -> requireFreshEnough(one, staleness));
    }
    return new MapProof(backend.view(), backend.admin())
        .guard(() -> backend.sightOf(call).thenCompose(sight -> run(call, query, sight, count)))
        .thenCompose(backend::ifStillOpenToViewers)
        .thenApply(results ->
            new Found(results.stream().map(this::sealed).toList(), staleness.until(backend.map())));
  }

  private CompletableFuture<List<SearchResult>> run(
      Call call, JsonNode query, Sight sight, Count count) {
    return count == Count.ONE
        ? call.whileClientWaits(backend.queries().search(query, sight, call.memory()))
            .thenApply(List::of)
        : call.whileClientWaits(backend.queries().searchAll(query, sight, call.memory()));
  }

  private static void requireFreshEnough(JsonNode query, Staleness staleness) {
    if (query.hasNonNull(MAX_LAG)) {
      JsonNode most = query.path(MAX_LAG);
      if (!most.isInt() || most.intValue() < 1) {
        throw new InvalidInputException(
            MAX_LAG + " must be a whole number from 1 to " + Integer.MAX_VALUE);
      }
      staleness.requireWithin(most.intValue());
    }
  }

  private static Reply reply(Call call, Found found, Count count) {
    long micros = call.trace().microsSoFar();
    Consumer<JsonGenerator> trace =
        out -> {
          Profile.writeMillis(out, "took_ms", micros);
          out.writeStringProperty("request_id", call.trace().id());
        };
    if (count == Count.ONE) {
      return Reply.json(page(found.results().getFirst(), found.staleness(), micros, trace));
    }
    Iterable<Consumer<JsonGenerator>> pages =
        Iterables.concat(
            Iterables.transform(
                found.results(), one -> page(one, found.staleness(), micros, _ -> {})));
    return Reply.json(Reply.listSteps("results", pages, trace));
  }

  private static Iterable<Consumer<JsonGenerator>> page(
      SearchResult found, Staleness staleness, long micros, Consumer<JsonGenerator> rest) {
    SearchResult result = found.withLagging(staleness.shards());
    return Reply.listSteps(
        "hits",
        Iterables.transform(result.hits(), hit -> out -> result.writeHit(out, hit)),
        out -> {
          result.writeRest(out);
          staleness.writeSources(out);
          if (result.profile().isWanted()) {
            result.profile().write(out, micros);
          }
          rest.accept(out);
        });
  }
}
