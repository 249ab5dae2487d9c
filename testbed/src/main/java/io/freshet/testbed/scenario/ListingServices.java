package io.freshet.testbed.scenario;

import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.JsonServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A lookup of listings whose replica is 30 s behind its primary, and a classifier of their titles.
 * A listing's fields follow from its id and version, so any served value can be checked.
 */
final class ListingServices implements AutoCloseable {
  static final String HOT = "hot";
  static final String SPAM = "spam";

  private static final Duration LAG = Duration.ofSeconds(30);
  private static final Duration LOOKUP_TIME = Duration.ofMillis(150);
  private static final Duration CLASSIFYING_TIME = Duration.ofMillis(300);

  /** By id, when each version was made. */
  private final Map<String, NavigableMap<Long, Long>> history = new HashMap<>();

  private final JsonServer server;

  ListingServices(String host) {
    server = new JsonServer(this::answer, host);
  }

  String groups() {
    return """
      listing:
        fields: {title: keyword, views: long, kind: keyword}
        lookup: {url: '%s/replica', primary_url: '%1$s/primary', batch_size: 100}
      safety:
        derive: {from: [listing.title], url: '%1$s/classify'}
        fields: {verdict: keyword, of: keyword}
        hide_when: {verdict: spam}
    """
        .formatted(server.url());
  }

  /** An id is its kind, a slash and a name. A hot item's title never changes. */
  static ObjectNode fieldsOf(String id, long version) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("title", id.startsWith(HOT) ? id : id + " at " + version)
        .put("views", Math.toIntExact(version))
        .put("kind", id.substring(0, id.indexOf('/')));
  }

  /** Commits the item's next version on the primary, and gives it. */
  synchronized long change(String id) {
    NavigableMap<Long, Long> versions = history.computeIfAbsent(id, _ -> new TreeMap<>());
    long next = versions.isEmpty() ? 1 : versions.lastEntry().getValue() + 1;
    versions.put(System.nanoTime(), next);
    return next;
  }

  private synchronized long versionAt(String id, long nanoTime) {
    NavigableMap<Long, Long> versions = history.get(id);
    Map.Entry<Long, Long> last = versions == null ? null : versions.floorEntry(nanoTime);
    return last == null ? 0 : last.getValue();
  }

  private JsonServer.Reply answer(JsonServer.Request request) {
    List<?> items =
        request.uri().equals("/classify")
            ? classify(request.body().path("items"))
            : lookUp(
                request.body().path("ids"), request.uri().equals("/primary") ? Duration.ZERO : LAG);
    return new JsonServer.Reply(200, Map.of("items", items));
  }

  private List<?> lookUp(JsonNode ids, Duration lag) {
    long asOf = System.nanoTime() - lag.toNanos();
    List<Object> items = new ArrayList<>();
    for (JsonNode id : ids) {
      long version = versionAt(id.asString(), asOf);
      if (version > 0) {
        items.add(Map.of("id", id, "version", version, "fields", fieldsOf(id.asString(), version)));
      }
    }
    Tasks.sleep(LOOKUP_TIME);
    return items;
  }

  private static List<?> classify(JsonNode asked) {
    List<Object> items = new ArrayList<>();
    for (JsonNode item : asked) {
      String title = item.at("/inputs/title").asString();
      Map<String, String> fields =
          Map.of("verdict", title.contains(SPAM) ? SPAM : "ok", "of", title);
      items.add(Map.of("id", item.path("id"), "fields", fields));
    }
    Tasks.sleep(CLASSIFYING_TIME);
    return items;
  }

  @Override
  public void close() {
    server.close();
  }
}
