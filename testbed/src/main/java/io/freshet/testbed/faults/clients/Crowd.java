package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Hundreds of searchers who ask for too much, each within the limits. They have connections and
 * threads of their own, so that only the cluster can make the other clients wait.
 */
public final class Crowd {
  private static final int SEARCHERS = 1500;
  private static final int CONNECTIONS = 4000;
  private static final Duration PAUSE_OF_A_VIEWER = Duration.ofMillis(200);
  private static final int EAGER_READERS = 128;
  private static final int SLOW_READERS = 300;
  private static final int LARGE_ITEMS = 48;
  private static final int LARGE_ITEM_BYTES = 500_000;
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final String COSTLY_SEARCH =
      """
      {"q": "titel enouhg stored apart name wor", "match": "any", "typos": true, "prefix": true,
       "boost": {"catalog.rank": {"half": 8}}, "count": true, "offset": 2000, "limit": 10,
       "facets": ["catalog.creator", "catalog.pool"], "fields": []}\
      """;
  private static final String CHEAP_SEARCH = "{\"q\": \"name\", \"fields\": []}";
  private static final String LARGE_PAGE =
      """
      {"filter": {"catalog.pool": "large"}, "limit": %d}\
      """;

  private final Multiset<Integer> statuses = ConcurrentHashMultiset.create();
  private final Access access;
  private final Http http;
  private final Recorder recorder;
  private final Operator operator;

  public Crowd(Access access, Http http, Recorder recorder, Operator operator) {
    this.access = access;
    this.http = http;
    this.recorder = recorder;
    this.operator = operator;
  }

  /** Searches faster than the cluster can answer. Returns how often each status came. */
  public String flood(Duration time) {
    return gather(time, visit -> visit.add(SEARCHERS, COSTLY_SEARCH, true));
  }

  /**
   * The flood has a key of its own, and a viewer with another key sends the very same search. None
   * of the viewer's may fail.
   */
  public String floodWithAKeyOfItsOwn(Duration time) {
    String key = newKey("flood");
    Http viewer = new Http(access.urls(), access.authority(), newKey("viewer"), PATIENCE);
    LongSummaryStatistics millis = new LongSummaryStatistics();
    try (viewer) {
      String got =
          gather(
              time,
              visit -> {
                visit.add(SEARCHERS, COSTLY_SEARCH, true, key);
                visit.timeEach(
                    () ->
                        viewer
                            .call(0, "POST", "/v1/search", COSTLY_SEARCH.getBytes(UTF_8))
                            .status(),
                    millis);
              });
      return "the flood got %s, and the other key's %d searches took %.0f ms, at most %d"
          .formatted(got, millis.getCount(), millis.getAverage(), millis.getMax());
    }
  }

  /**
   * Thousands connect at once. A caller who opens a connection for each request is still served.
   */
  public String floodOverNewConnections(Duration time) {
    String key = newKey("flood");
    LongSummaryStatistics millis = new LongSummaryStatistics();
    String got =
        gather(
            time,
            visit -> {
              visit.add(CONNECTIONS, CHEAP_SEARCH, true, key);
              visit.timeEach(this::askOverANewConnection, millis);
            });
    return "the flood got %s, and %d requests over new connections took %.0f ms, at most %d"
        .formatted(got, millis.getCount(), millis.getAverage(), millis.getMax());
  }

  private int askOverANewConnection() {
    try (Http once = access.http(PATIENCE)) {
      return once.get(0, "/v1/fence").status();
    }
  }

  private String newKey(String name) {
    JsonNode grant =
        JsonMapper.shared().valueToTree(Map.of("name", name, "roles", List.of("search")));
    String key =
        http.post(http.pick(), "/v1/keys", grant).require("make a key").path("key").asString();
    try (Http holder = new Http(access.urls(), access.authority(), key, PATIENCE)) {
      for (int node = 0; node < holder.nodes(); node++) {
        int asked = node;
        operator.await(
            "the key " + name + " to be known",
            () -> holder.call(asked, "POST", "/v1/search", CHEAP_SEARCH.getBytes(UTF_8)).isOk());
      }
    }
    return key;
  }

  /** Asks for pages of 24 MB, and for pages of 5 MB that nobody reads. */
  public String askForLargePages(Duration time) {
    IntStream.range(0, LARGE_ITEMS).forEach(this::writeLargeItem);
    JsonMapper json = JsonMapper.shared();
    operator.await(
        "the large items to be served",
        () ->
            recorder
                .search(
                    http.pick(),
                    ((ObjectNode) json.readTree(LARGE_PAGE.formatted(0))).put("count", true))
                .filter(answer -> answer.path("total").asInt(0) == LARGE_ITEMS)
                .isPresent());
    return gather(
        time,
        visit -> {
          visit.add(EAGER_READERS, LARGE_PAGE.formatted(LARGE_ITEMS), true);
          visit.add(SLOW_READERS, LARGE_PAGE.formatted(10), false);
        });
  }

  private void writeLargeItem(int number) {
    byte[] lines =
        """
        {"id":"large-%1$d","group":"note","version":1,"fields":{"body":"%2$s"}}
        {"id":"large-%1$d","group":"catalog","version":1,"fields":{"pool":"large"}}
        """
            .formatted(number, "x".repeat(LARGE_ITEM_BYTES))
            .getBytes(UTF_8);
    operator.await(
        "a large item to be taken",
        () -> http.call(http.pick(), "POST", "/v1/changes", lines).isOk());
  }

  private String gather(Duration time, Consumer<Visit> arrivals) {
    statuses.clear();
    HttpClient client = access.separateClient();
    try (Tasks searchers = new Tasks()) {
      Visit visit = new Visit(client, searchers, System.nanoTime() + time.toNanos());
      arrivals.accept(visit);
      Tasks.sleepUntil(visit.end);
      client.shutdownNow();
    }
    statuses.elementSet().stream()
        .filter(status -> status != 200 && !Event.asksForRetry(status))
        .forEach(status -> recorder.failed("the crowd got status " + status));
    return statuses.toString();
  }

  private final class Visit {
    private final HttpClient client;
    private final Tasks searchers;
    private final long end;

    Visit(HttpClient client, Tasks searchers, long end) {
      this.client = client;
      this.searchers = searchers;
      this.end = end;
    }

    void add(int count, String search, boolean reads) {
      add(count, search, reads, null);
    }

    /**
     * @param key null for the trial's own
     */
    void add(int count, String search, boolean reads, @Nullable String key) {
      List<String> urls = access.urls();
      for (int i = 0; i < count; i++) {
        HttpRequest.Builder request =
            access
                .request(URI.create(urls.get(i % urls.size()) + "/v1/search"))
                .timeout(PATIENCE)
                .POST(HttpRequest.BodyPublishers.ofString(search));
        if (key != null) {
          request.setHeader("Authorization", "Bearer " + key);
        }
        searchers.start(() -> repeat(request.build(), reads));
      }
    }

    /** Repeats a request beside the crowd's, which must get the status 200 each time. */
    void timeEach(IntSupplier request, LongSummaryStatistics millis) {
      searchers.start(() -> {
        while (System.nanoTime() - end < 0) {
          long began = System.nanoTime();
          int status = request.getAsInt();
          millis.accept(Duration.ofNanos(System.nanoTime() - began).toMillis());
          if (status != 200) {
            recorder.failed("beside the flood, another caller got status " + status);
          }
          Tasks.sleep(PAUSE_OF_A_VIEWER);
        }
      });
    }

    private void repeat(HttpRequest request, boolean reads) {
      while (System.nanoTime() - end < 0) {
        int status = ask(request, reads);
        if (status != 0 || System.nanoTime() - end < 0) {
          statuses.add(status);
        }
        if (status != 200) {
          Tasks.sleep(PAUSE_AFTER_REFUSAL);
        }
      }
    }

    /** The status, or 0 if the connection ended. */
    private int ask(HttpRequest request, boolean reads) {
      try {
        HttpResponse<InputStream> reply =
            client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = reply.body()) {
          if (reads || reply.statusCode() != 200) {
            body.transferTo(OutputStream.nullOutputStream());
          } else {
            Tasks.sleepUntil(end);
          }
        }
        return reply.statusCode();
      } catch (IOException | InterruptedException cutOff) {
        return 0;
      }
    }
  }
}
