package io.freshet.server.routes.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.opensearch.Documents;
import io.freshet.search.query.opensearch.OpenSearch;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.OpenSearchErrors;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.read.SearchLog;
import io.freshet.server.security.Permission;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The table of the routes under {@code /es}, and their endpoints. */
public final class OpenSearchRoutes {
  /**
   * The release of OpenSearch whose answers the subset gives. Clients choose their requests by it.
   */
  private static final String VERSION = "3.5.0";

  private static final String COLLECTIONS = "collections";
  private static final int MOST_SEARCHES = 64;

  private interface Endpoint {
    /**
     * @param collections as the path names them; null if it names none
     */
    CompletableFuture<Reply> answer(Exchange exchange, @Nullable String collections);
  }

  private final Backends backends;
  private final SearchLog log = new SearchLog();

  public OpenSearchRoutes(Backends backends) {
    this.backends = backends;
  }

  public List<Route> routes() {
    List<Route> routes = new ArrayList<>();
    Iterable<String> ofSearch =
        Iterables.concat(
            Parameters.OF_QUERY, Parameters.OF_PAGE, Parameters.OF_SOURCE, Parameters.OF_STYLE);
    for (String start : List.of("", "/{collections}")) {
      for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
        routes.add(route(method, start + "/_search", ofSearch, this::search));
        routes.add(route(method, start + "/_msearch", Parameters.OF_STYLE, this::searchEach));
        routes.add(route(method, start + "/_count", Parameters.OF_QUERY, this::count));
        routes.add(route(method, start + "/_mget", Parameters.OF_SOURCE, this::getEach));
      }
      routes.add(route(HttpMethod.GET, start + "/_mapping", List.of(), OpenSearchRoutes::describe));
    }
    routes.add(route(HttpMethod.GET, "/{collections}/_doc/{id}", Parameters.OF_SOURCE, this::get));
    routes.add(route(HttpMethod.GET, "/{collections}", List.of(), OpenSearchRoutes::describe));

    routes.add(
        route(HttpMethod.GET, "", List.of(), (exchange, _) -> completedFuture(info(exchange))));
    return routes;
  }

  private Route route(
      HttpMethod method, String path, Iterable<String> parameters, Endpoint endpoint) {
    Route.Endpoint answer =
        call ->
            call.body()
                .thenCompose(body -> {
                  Exchange exchange = new Exchange(call, body, backends, log);
                  return completedFuture(exchange)
                      .thenCompose(_ ->
                          endpoint.answer(
                              exchange, path.contains(COLLECTIONS) ? call.path(COLLECTIONS) : null))
                      .whenComplete((_, _) -> exchange.end())
                      .exceptionallyCompose(failure -> failedFuture(exchange.refusal(failure)));
                });
    String whole = OpenSearchErrors.ROOT + path;
    return (method.equals(HttpMethod.GET) ? Route.get(whole, answer) : Route.post(whole, answer))
        .allow(Permission.SEARCH)
        .taking(
            Iterables.toArray(
                Iterables.concat(parameters, Parameters.OF_ALL, Parameters.IDLE), String.class));
  }

  private static Reply info(Exchange exchange) {
    ObjectNode info =
        Json.MAPPER.createObjectNode().put("name", "freshet").put("cluster_name", "freshet");
    info.putObject("version").put("distribution", "opensearch").put("number", VERSION);
    return reply(
        exchange, info.put("tagline", "Freshet, serving a read-only subset of OpenSearch's API"));
  }

  private static Reply reply(Exchange exchange, ObjectNode object) {
    return exchange.reply(
        List.of(out ->
            object
                .properties()
                .forEach(one -> out.writePOJOProperty(one.getKey(), one.getValue()))));
  }

  private static CompletableFuture<Reply> describe(Exchange exchange, @Nullable String names) {
    ObjectNode all = Json.MAPPER.createObjectNode();
    collections(exchange, names)
        .forEach((name, backend) ->
            all.putObject(name)
                .set("mappings", OpenSearch.mappingOf(exchange.configurationOf(backend))));
    return completedFuture(reply(exchange, all));
  }

  private static SequencedMap<String, Backend> collections(
      Exchange exchange, @Nullable String names) {
    return exchange.collections(
        requireNonNullElse(names, "*"), Parameters.flag(exchange.call, "ignore_unavailable"));
  }

  private CompletableFuture<Reply> search(Exchange exchange, @Nullable String names) {
    ObjectNode body = Parameters.addTo(Parameters.objectOf(exchange.body()), exchange.call);
    return page(exchange, collections(exchange, names), body).thenApply(exchange::reply);
  }

  private record Found(OpenSearch asked, List<SearchResult> results, Exchange.Marks marks) {
    void writeShards(JsonGenerator out) {
      int shards = results.stream().mapToInt(result -> result.cut().shards()).sum();
      out.writePOJOProperty(
          "_shards",
          ImmutableMap.of("total", shards, "successful", shards, "skipped", 0, "failed", 0));
      marks.write(out);
    }
  }

  private CompletableFuture<Found> find(
      Exchange exchange, SequencedMap<String, Backend> collections, JsonNode body) {
    OpenSearch asked =
        new OpenSearch(
            body,
            new LinkedHashMap<>(Maps.transformValues(collections, exchange::configurationOf)),
            backends.first().queries().presentMillis());
    Exchange.Marks marks = new Exchange.Marks();
    List<CompletableFuture<SearchResult>> results = new ArrayList<>();
    collections.forEach(
        (name, backend) -> results.add(exchange.search(backend, asked.searchOf(name), marks)));
    return Futures.all(results).thenApply(all -> new Found(asked, all, marks));
  }

  /** Gives the steps that write the properties of one search's answer. */
  private CompletableFuture<Iterable<Consumer<JsonGenerator>>> page(
      Exchange exchange, SequencedMap<String, Backend> collections, JsonNode body) {
    OpenSearch.Style style =
        new OpenSearch.Style(
            Parameters.flag(exchange.call, "typed_keys"),
            Parameters.flag(exchange.call, "rest_total_hits_as_int"));
    return find(exchange, collections, body)
        .thenApply(found -> {
          long took = exchange.tookMillis();
          Consumer<JsonGenerator> head =
              out ->
                  found.writeShards(
                      out.writeNumberProperty("took", took)
                          .writeBooleanProperty("timed_out", false));
          return Iterables.concat(
              List.of(head), found.asked.answer(found.results, style, exchange::hold));
        });
  }

  private CompletableFuture<Reply> count(Exchange exchange, @Nullable String names) {
    ObjectNode body = Parameters.addTo(Parameters.objectOf(exchange.body()), exchange.call);
    requireKeys(body, List.of("query"));
    return find(exchange, collections(exchange, names), body.put("size", 0))
        .thenApply(found ->
            exchange.reply(
                List.of(out ->
                    found.writeShards(
                        out.writeNumberProperty("count", OpenSearch.total(found.results))))));
  }

  private static void requireKeys(JsonNode object, List<String> known) {
    for (String key : object.propertyNames()) {
      if (!known.contains(key)) {
        throw new InvalidInputException(
            "Freshet does not support the key " + Names.quote(key) + " here");
      }
    }
  }

  /** Each search has a line with its settings, which may be empty, and one with its body. */
  private CompletableFuture<Reply> searchEach(Exchange exchange, @Nullable String names) {
    List<String> lines = new String(exchange.body(), UTF_8).stripTrailing().lines().toList();
    if (lines.isEmpty() || lines.size() % 2 != 0 || lines.size() > 2 * MOST_SEARCHES) {
      throw new InvalidInputException(
          "expected 1 to "
              + MOST_SEARCHES
              + " searches, each as a line of settings and a line with its body");
    }
    List<ObjectNode> objects =
        lines.stream().map(line -> Parameters.objectOf(line.getBytes(UTF_8))).toList();
    List<CompletableFuture<Iterable<Consumer<JsonGenerator>>>> answers = new ArrayList<>();
    for (List<ObjectNode> pair : Lists.partition(objects, 2)) {
      answers.add(
          completedFuture(pair.getFirst())
              .thenCompose(
                  head -> page(exchange, collections(exchange, head, names), pair.getLast()))
              .handle((steps, failure) -> {
                Refusal refusal = failure == null ? null : exchange.refusal(failure);
                return refusal == null
                    ? element(
                        Iterables.concat(
                            steps, List.of(out -> out.writeNumberProperty("status", 200))))
                    : element(List.of(out -> OpenSearchErrors.write(out, refusal)));
              }));
    }
    return Futures.all(answers)
        .thenApply(all -> {
          long took = exchange.tookMillis();
          return exchange.reply(
              Iterables.concat(
                  List.of(out ->
                      out.writeNumberProperty("took", took).writeArrayPropertyStart("responses")),
                  Iterables.concat(all),
                  List.of(JsonGenerator::writeEndArray)));
        });
  }

  private static SequencedMap<String, Backend> collections(
      Exchange exchange, ObjectNode head, @Nullable String ofPath) {
    requireKeys(
        head,
        Stream.concat(Stream.of("index", "ignore_unavailable"), Parameters.IDLE.stream()).toList());
    JsonNode index = head.path("index");
    String names =
        index.isArray()
            ? index.valueStream().map(name -> name.asString("")).collect(Collectors.joining(","))
            : index.asString("");
    return exchange.collections(
        names.isEmpty() ? requireNonNullElse(ofPath, "*") : names,
        head.path("ignore_unavailable").asBoolean(false));
  }

  private static Iterable<Consumer<JsonGenerator>> element(
      Iterable<Consumer<JsonGenerator>> properties) {
    return Iterables.concat(
        List.of(JsonGenerator::writeStartObject),
        properties,
        List.of(JsonGenerator::writeEndObject));
  }

  private record Read(Configuration configuration, Map<String, ItemRecord> records) {
    void write(JsonGenerator out, Documents.Wanted item) {
      Documents.write(out, item, configuration, records.get(item.id()));
    }
  }

  private static CompletableFuture<Read> read(
      Exchange exchange, Documents documents, Documents.Batch batch, Exchange.Marks marks) {
    return completedFuture(batch.collection())
        .thenApply(exchange::collection)
        .thenCompose(backend ->
            exchange.search(
                backend, documents.searchOf(batch, exchange.configurationOf(backend)), marks))
        .thenApply(result -> new Read(result.configuration(), Documents.found(result)));
  }

  private CompletableFuture<Reply> get(Exchange exchange, @Nullable String collection) {
    ObjectNode body = Parameters.addTo(Json.MAPPER.createObjectNode(), exchange.call);
    Documents documents = new Documents(body.put("ids", exchange.call.path("id")), collection);
    Documents.Wanted item = documents.wanted().getFirst();
    Exchange.Marks marks = new Exchange.Marks();
    return read(exchange, documents, item.batch(), marks)
        .thenApply(found ->
            exchange
                .reply(List.of(out -> found.write(out, item), marks::write))
                .withStatus(found.records.isEmpty() ? 404 : 200));
  }

  /** A collection that is not there fails only its own items. */
  private CompletableFuture<Reply> getEach(Exchange exchange, @Nullable String collection) {
    Documents documents =
        new Documents(
            Parameters.addTo(Parameters.objectOf(exchange.body()), exchange.call), collection);
    Exchange.Marks marks = new Exchange.Marks();
    List<Documents.Batch> batches = documents.batches();
    List<CompletableFuture<BiConsumer<JsonGenerator, Documents.Wanted>>> writers =
        new ArrayList<>();
    for (Documents.Batch batch : batches) {
      writers.add(
          read(exchange, documents, batch, marks)
              .handle((found, failure) -> failure == null ? found::write : absent(failure)));
    }
    return Futures.all(writers)
        .thenApply(all ->
            exchange.reply(
                Iterables.concat(
                    List.of(out -> out.writeArrayPropertyStart("docs")),
                    Iterables.concat(
                        Lists.transform(
                            documents.wanted(),
                            item ->
                                element(
                                    List.of(out ->
                                        all.get(batches.indexOf(item.batch()))
                                            .accept(out, item))))),
                    List.of(JsonGenerator::writeEndArray, marks::write))));
  }

  private static BiConsumer<JsonGenerator, Documents.Wanted> absent(Throwable failure) {
    Refusal refusal = Refusal.of(failure);
    if (refusal.code() != ErrorCode.UNKNOWN_COLLECTION) {
      throw refusal;
    }
    return (out, item) ->
        OpenSearchErrors.write(
            out.writeStringProperty("_index", item.batch().collection())
                .writeStringProperty("_id", item.id()),
            refusal);
  }
}
