package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.search.query.Profile;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.aggregate.Summary;
import io.freshet.search.query.request.SearchGroup;
import io.freshet.search.query.request.Sight;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.MapProof;
import io.freshet.server.routes.Staleness;
import io.freshet.server.security.CursorSeal;
import io.freshet.server.security.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The searches of one collection: one, or several at one cut. Both pass the same checks, here. */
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
  public record Found(List<SearchResult> results, Staleness staleness) {}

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
    return List.of(
        Route.post("/v1/search", call -> call.body().thenCompose(body -> answer(call, body)))
            .allow(Permission.SEARCH)
            .provided(backend::requireOpenToViewers));
  }

  private CompletableFuture<Reply> answer(Call call, byte[] body) {
    return completedFuture(body)
        .thenApply(Json::readTree)
        .thenApply(query -> query.isMissingNode() ? Json.MAPPER.createObjectNode() : query)
        .thenCompose(query -> find(call, query, Count.ONE))
        .handle((found, failure) -> {
          if (failure != null) {
            return log.refusal(call, body, failure);
          }
          log.answered(call, body, found.results());
          long micros = call.trace().microsSoFar();
          return Reply.json(
              page(found.results().getFirst(), found.staleness(), micros, trace(call, micros)));
        });
  }

  /** Answers a body of {@code /v1/searches} whose members are all of this collection. */
  CompletableFuture<Found> findAll(Call call, JsonNode group) {
    return completedFuture(true)
        .thenRun(backend::requireOpenToViewers)
        .thenCompose(_ -> find(call, group, Count.SEVERAL));
  }

  private CompletableFuture<Found> find(Call call, JsonNode body, Count count) {
    return completedFuture(body)
        .thenApply(query -> openCursors(query, count))
        .thenCompose(query -> spellFilters(query, count))
        .thenCompose(query -> search(call, query, count, sight -> run(call, query, sight, count)))
        .thenCompose(found ->
            hasAggregations(found)
                ? CompletableFuture.supplyAsync(() -> summarized(found, call), call.eventLoop())
                : completedFuture(found));
  }

  private static boolean hasAggregations(Found found) {
    return found.results().stream().anyMatch(result -> result.search().getAggregationsCount() > 0);
  }

  private static Found summarized(Found found, Call call) {
    List<SearchResult> results = new ArrayList<>();
    long bytes = 0;
    for (SearchResult result : found.results()) {
      results.add(result.summarized());
      bytes +=
          result.profile().page().getSerializedSize()
              + Summary.bytesOf(results.getLast().tallies().getFirst());
      call.memory().holdForReply(bytes);
    }
    return new Found(results, found.staleness());
  }

  private JsonNode openCursors(JsonNode query, Count count) {
    for (JsonNode search : count == Count.ONE ? List.of(query) : SearchGroup.bodies(query)) {
      if (search.path(AFTER).isString()) {
        String cursor = unmarked(search.path(AFTER).asString());
        search.asObject().put(AFTER, seal == null ? cursor : seal.open(cursor));
      }
    }
    return query;
  }

  private SearchResult sealed(SearchResult result) {
    String next = result.next();
    return next == null
        ? result
        : result.withNext(markOfCursors() + (seal == null ? next : seal.seal(next)));
  }

  /** What this collection's cursors begin with. No cursor has a dot otherwise. */
  private String markOfCursors() {
    return backend.collection().isDefault() ? "" : "c" + backend.collection().number() + ".";
  }

  private String unmarked(String cursor) {
    String mark = cursor.substring(0, cursor.indexOf('.') + 1);
    if (!mark.equals(markOfCursors())) {
      throw new InvalidInputException(
          "after: expected the 'next' of an earlier reply from the collection "
              + backend.collection().name());
    }
    return cursor.substring(mark.length());
  }

  private CompletableFuture<JsonNode> spellFilters(JsonNode query, Count count) {
    return count == Count.ONE
        ? backend.sources().spellFilter(query)
        : Futures.all(
                SearchGroup.bodies(query).stream().map(backend.sources()::spellFilter).toList())
            .thenApply(_ -> query);
  }

  /**
   * For another API, whose request may be several searches. Their aggregations are not summarized.
   *
   * @param run makes the search, once the checks have passed
   */
  public CompletableFuture<Found> findOne(
      Call call, JsonNode query, Function<Sight, CompletableFuture<SearchResult>> run) {
    backend.requireOpenToViewers();
    return spellFilters(query, Count.ONE)
        .thenCompose(
            _ -> search(call, query, Count.ONE, sight -> run.apply(sight).thenApply(List::of)));
  }

  private CompletableFuture<Found> search(
      Call call,
      JsonNode query,
      Count count,
      Function<Sight, CompletableFuture<List<SearchResult>>> run) {
    Staleness staleness = backend.staleness();
    requireFreshEnough(query, staleness);
    if (count == Count.SEVERAL) {
      SearchGroup.bodies(query).forEach(one -> requireFreshEnough(one, staleness));
    }
    return new MapProof(backend.view(), backend.admin())
        .guard(() -> backend.sightOf(call).thenCompose(run))
        .thenCompose(backend::ifStillOpenToViewers)
        .thenApply(results ->
            new Found(results.stream().map(this::sealed).toList(), staleness.until(backend.map())));
  }

  private CompletableFuture<List<SearchResult>> run(
      Call call, JsonNode query, Sight sight, Count count) {
    backend.countSearch(call);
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

  static Consumer<JsonGenerator> trace(Call call, long micros) {
    return out -> {
      Profile.writeMillis(out, "took_ms", micros);
      out.writeStringProperty("request_id", call.trace().id());
    };
  }

  static Iterable<Consumer<JsonGenerator>> page(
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
