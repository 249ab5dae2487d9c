package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.request.SearchGroup;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.Staleness;
import io.freshet.server.security.CursorSeal;
import io.freshet.server.security.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The route {@code /v1/searches}. The members that name one collection are answered at one cut of
 * it. The cuts of two collections need not agree, since no change of one is ordered against the
 * other's.
 */
public final class SeveralSearches {
  private static final String COLLECTION = "collection";
  private static final String WAIT_FOR = "wait_for";

  /** The answer to one member. */
  record Answer(String collection, SearchResult result, Staleness staleness) {}

  private final Backends backends;
  private final @Nullable CursorSeal seal;
  private final SearchLog log = new SearchLog();

  /**
   * @param seal null on a node without credentials
   */
  public SeveralSearches(Backends backends, @Nullable CursorSeal seal) {
    this.backends = backends;
    this.seal = seal;
  }

  /**
   * A path names the collection of the members that name none, and need not be one that the key
   * reaches.
   */
  public List<Route> routes() {
    return List.of(
        Route.post("/v1/searches", call -> answer(call, CollectionId.DEFAULT.name()))
            .allow(Permission.SEARCH),
        Route.post(
                "/v1/collections/{collection}/searches",
                call -> answer(call, call.path(COLLECTION)))
            .allow(Permission.SEARCH));
  }

  private CompletableFuture<Reply> answer(Call call, String usual) {
    return call.body()
        .thenCompose(body ->
            completedFuture(body)
                .thenCompose(_ -> answer(call, body, usual))
                .exceptionally(failure -> log.refusal(call, body, failure)));
  }

  private CompletableFuture<Reply> answer(Call call, byte[] body, String usual) {
    JsonNode read = Json.readTree(body);
    JsonNode request = read.isMissingNode() ? Json.MAPPER.createObjectNode() : read;
    MergedList merged = MergedList.takeFrom(request);
    List<JsonNode> members = SearchGroup.bodies(request);
    List<String> names = members.stream().map(member -> takeCollection(member, usual)).toList();
    if (merged != null) {
      members.forEach(merged::prepare);
    }
    return findAll(call, request, names.isEmpty() ? List.of(usual) : names)
        .thenApply(answers -> {
          log.answered(call, body, Lists.transform(answers, Answer::result));
          long micros = call.trace().microsSoFar();
          Consumer<JsonGenerator> trace = SearchRoutes.trace(call, micros);
          if (merged != null) {
            return Reply.json(merged.steps(answers, trace));
          }
          return Reply.json(
              Reply.listSteps(
                  "results",
                  Iterables.concat(
                      Iterables.transform(
                          answers,
                          one ->
                              SearchRoutes.page(one.result(), one.staleness(), micros, _ -> {}))),
                  trace));
        });
  }

  private static String takeCollection(JsonNode member, String usual) {
    JsonNode named = member instanceof ObjectNode object ? object.remove(COLLECTION) : null;
    if (named != null && !named.isNull() && !named.isString()) {
      throw new InvalidInputException("a search's collection must be a name");
    }
    return named == null || named.isNull() ? usual : named.asString();
  }

  /** Gives the answers in the members' order. */
  private CompletableFuture<List<Answer>> findAll(Call call, JsonNode request, List<String> names) {
    List<String> distinct = names.stream().distinct().toList();
    if (distinct.size() > 1 && request.hasNonNull(WAIT_FOR)) {
      throw new InvalidInputException(
          "wait_for: a token is of one collection, so put it into a search of that collection");
    }
    for (String name : distinct) {
      if (backends.find(name) == null) {
        return backends
            .requireAbsent(name)
            .thenApply(_ -> {
              throw backends.refusal(name, call.grant());
            });
      }
    }
    List<Backend> reached =
        distinct.stream().map(name -> backends.named(name, call.grant())).toList();
    List<CompletableFuture<SearchRoutes.Found>> found =
        reached.stream()
            .map(backend ->
                new SearchRoutes(backend, seal)
                    .findAll(
                        call,
                        distinct.size() == 1
                            ? request
                            : only(backend.collection().name(), request, names)))
            .toList();
    return CompletableFuture.allOf(found.toArray(CompletableFuture[]::new))
        .handle((_, _) -> {
          int[] taken = new int[distinct.size()];
          List<Answer> answers = new ArrayList<>();
          for (String name : names) {
            int place = distinct.indexOf(name);
            SearchRoutes.Found own = resultOf(found.get(place), distinct.size() == 1 ? null : name);
            if (!own.results().isEmpty()) {
              answers.add(new Answer(name, own.results().get(taken[place]++), own.staleness()));
            }
          }
          return answers;
        });
  }

  /** A refusal counts the searches of its own collection, so it says which that is. */
  private static SearchRoutes.Found resultOf(
      CompletableFuture<SearchRoutes.Found> ended, @Nullable String amongSeveral) {
    try {
      return ended.join();
    } catch (CompletionException failure) {
      if (amongSeveral != null && failure.getCause() instanceof InvalidInputException refusal) {
        throw new InvalidInputException(
            "among the searches of " + amongSeveral + ": " + refusal.getMessage());
      }
      throw failure;
    }
  }

  private static JsonNode only(String name, JsonNode request, List<String> names) {
    ObjectNode group = Json.MAPPER.createObjectNode().setAll(request.asObject());
    ArrayNode own = group.putArray(SearchGroup.SEARCHES);
    for (int place = 0; place < names.size(); place++) {
      if (names.get(place).equals(name)) {
        own.add(request.path(SearchGroup.SEARCHES).get(place));
      }
    }
    return group;
  }
}
