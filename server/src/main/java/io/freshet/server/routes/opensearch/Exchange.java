package io.freshet.server.routes.opensearch;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.opensearch.FilterPath;
import io.freshet.search.query.opensearch.OpenSearch;
import io.freshet.search.query.request.Sight;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.OpenSearchErrors;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.Staleness;
import io.freshet.server.routes.read.SearchLog;
import io.freshet.server.routes.read.SearchRoutes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/**
 * One request under {@code /es}: the searches that it makes, and the marks that its reply needs.
 */
final class Exchange {
  private static final long MOST_BYTES = 32 << 20;

  /** What one answer may lack. Any thread may call. */
  static final class Marks {
    private final SortedSet<String> staleSources = new ConcurrentSkipListSet<>();
    private final SortedSet<String> lagging = new ConcurrentSkipListSet<>();

    private void add(String collection, SearchResult result, Staleness staleness) {
      staleSources.addAll(staleness.sources());
      if (!result.withLagging(staleness.shards()).laggingShards().isEmpty()) {
        lagging.add(collection);
      }
    }

    private boolean isEmpty() {
      return staleSources.isEmpty() && lagging.isEmpty();
    }

    /** Writes the property {@code freshet}, if there is anything to say. */
    void write(JsonGenerator out) {
      if (!isEmpty()) {
        out.writeObjectPropertyStart("freshet");
        out.writePOJOProperty("stale_sources", staleSources)
            .writePOJOProperty("lagging_collections", lagging);
        out.writeEndObject();
      }
    }

    private String warning() {
      return "299 Freshet \"changes that are older than 5 seconds may be missing; stale sources: %s; lagging collections: %s\""
          .formatted(staleSources, lagging);
    }
  }

  final Call call;
  private final Backends backends;
  private final SearchLog log;
  private final byte[] body;
  private final Marks ofAll = new Marks();
  private final List<CompletableFuture<?>> running = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> open = new CompletableFuture<>();
  private long heldBytes;

  Exchange(Call call, byte[] body, Backends backends, SearchLog log) {
    this.call = call;
    this.body = body;
    this.backends = backends;
    this.log = log;
    // A call has one handler for its client's leaving, and this request may make many searches.
    call.whileClientWaits(open)
        .whenComplete((_, _) -> running.forEach(search -> search.cancel(false)));
  }

  /** Stops what is still running, and has the connection let go of all this. */
  void end() {
    open.complete(true);
  }

  byte[] body() {
    return body;
  }

  /**
   * The collections of a list between commas, in which a name may have {@code *}.
   *
   * @throws Refusal if one that it names outright is not there
   */
  SequencedMap<String, Backend> collections(String list, boolean ignoresAbsent) {
    SequencedMap<String, Backend> found = new TreeMap<>();
    List<String> reached = backends.names(call.grant());
    for (String name : Splitter.on(',').split(list.equals("_all") ? "*" : list)) {
      if (name.contains("*")) {
        reached.stream()
            .filter(other -> OpenSearch.fits(name, other))
            .forEach(other -> found.put(other, collection(other)));
        found.values().removeIf(backend -> backend.map().configuration() == null);
      } else if (!ignoresAbsent || reached.contains(name)) {
        found.put(name, collection(name));
      }
    }
    if (found.isEmpty()) {
      throw new Refusal(ErrorCode.UNKNOWN_COLLECTION, "no collection fits " + Names.quote(list));
    }
    return found;
  }

  Backend collection(String name) {
    if (name.startsWith("_")) {
      throw new InvalidInputException("Freshet does not support " + Names.quote(name));
    }
    return backends.named(name, call.grant());
  }

  /** With only the fields that the caller may read. */
  Configuration configurationOf(Backend backend) {
    return call.grant().sight().narrow(backend.configuration());
  }

  /** Runs a search of Freshet's own API. It completes on the request's event loop. */
  CompletableFuture<SearchResult> search(Backend backend, ObjectNode search, Marks marks) {
    if (call.parameter("max_lag_ms") != null) {
      search.put("max_lag_ms", call.number("max_lag_ms", 1, 1, Integer.MAX_VALUE));
    }
    search.put("wait_for", call.parameter("wait_for"));

    Reservation own = backend.environment().memory().open();
    Function<Sight, CompletableFuture<SearchResult>> run =
        sight -> {
          backend.countSearch(call);
          CompletableFuture<SearchResult> result = backend.queries().search(search, sight, own);
          running.add(result);
          return result;
        };
    return new SearchRoutes(backend, null)
        .findOne(call, search, run)
        .whenCompleteAsync((_, _) -> own.close(), call.eventLoop())
        .thenApply(found -> {
          SearchResult result = found.results().getFirst();
          hold(result.profile().page().getSerializedSize());
          marks.add(backend.collection().name(), result, found.staleness());
          ofAll.add(backend.collection().name(), result, found.staleness());
          log.answered(call, body, found.results());
          return result;
        });
  }

  /** Counts more of the heap that the reply takes. */
  synchronized void hold(long bytes) {
    heldBytes += bytes;
    if (heldBytes > MOST_BYTES) {
      throw new InvalidInputException(
          "the hits and buckets are too large for one reply, which holds 32 MiB; lower size, or choose less of _source");
    }
    call.memory().holdForReply(heldBytes);
  }

  Refusal refusal(Throwable failure) {
    Refusal refusal = Refusal.of(failure);
    log.failed(call, body, refusal.code().status(), failure);
    return refusal;
  }

  long tookMillis() {
    return call.trace().microsSoFar() / 1000;
  }

  /**
   * One JSON object. The marks of staleness are in a header too, which no filter takes away.
   *
   * @param steps write its properties
   */
  Reply reply(Iterable<Consumer<JsonGenerator>> steps) {
    UnaryOperator<JsonGenerator> filter =
        FilterPath.of(requireNonNullElse(call.parameter("filter_path"), ""));
    Map<JsonGenerator, JsonGenerator> filtered = new HashMap<>();
    Iterable<Consumer<JsonGenerator>> all =
        Iterables.concat(
            List.of(JsonGenerator::writeStartObject),
            steps,
            List.of(JsonGenerator::writeEndObject));
    Map<String, String> headers = new HashMap<>(OpenSearchErrors.HEADERS);
    if (!ofAll.isEmpty()) {
      headers.put("Warning", ofAll.warning());
    }
    return Reply.json(
            Iterables.transform(
                all, step -> out -> step.accept(filtered.computeIfAbsent(out, filter))))
        .withHeaders(headers);
  }
}
