package io.freshet.testbed.faults.outside;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Stands in for two services of a user. One is a source that announces versions and is then asked
 * for them. Its replica is by turns current and 30 s behind, and even its primary shows every other
 * version late. The other computes embeddings, some so slowly that the input changes meanwhile.
 */
public final class Services implements AutoCloseable {
  private static final long REPLICA_LAG = Duration.ofSeconds(30).toNanos();
  private static final long PRIMARY_LAG = Duration.ofMillis(100).toNanos();
  private static final Duration SLOW_EMBEDDING = Duration.ofMillis(400);
  private static final long TURN = Duration.ofSeconds(7).toNanos();

  /** For each lane, when each version was committed. */
  private final Map<Lane, NavigableMap<Long, Long>> commits = new ConcurrentHashMap<>();

  /** For each id, the version at which the owner's source last had no row. */
  private final Map<String, Long> lostRows = new ConcurrentHashMap<>();

  private final long began = System.nanoTime();
  private final HttpServer server;
  private final String host;

  public Services(HostAndPort address) throws IOException {
    host = address.getHost();
    server = HttpServer.create(new InetSocketAddress(host, address.getPortOrDefault(0)), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", exchange -> answer(exchange, this::lookUp));
    server.createContext("/embed", exchange -> answer(exchange, (_, request) -> embed(request)));
    server.createContext("/owner", exchange -> answer(exchange, (_, request) -> lost(request)));
    server.start();
  }

  String url() {
    return "http://" + HostAndPort.fromParts(host, server.getAddress().getPort());
  }

  public void commit(Change announcement) {
    commits
        .computeIfAbsent(announcement.lane(), _ -> new ConcurrentSkipListMap<>())
        .putIfAbsent(announcement.version(), System.nanoTime());
  }

  public void loseRow(String id, long version) {
    lostRows.put(id, version);
  }

  private ArrayNode lost(JsonNode request) {
    ArrayNode found = JsonMapper.shared().createArrayNode();
    for (JsonNode id : request.path("ids")) {
      Long version = lostRows.get(id.asString());
      if (version != null) {
        found.addObject().put("id", id.asString()).put("version", version).put("deleted", true);
      }
    }
    return found;
  }

  private static void answer(HttpExchange exchange, BiFunction<String, JsonNode, ArrayNode> items)
      throws IOException {
    try (exchange) {
      JsonNode request = JsonMapper.shared().readTree(exchange.getRequestBody());
      byte[] body =
          JsonMapper.shared()
              .writeValueAsBytes(
                  Map.of("items", items.apply(exchange.getRequestURI().getPath(), request)));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private ArrayNode lookUp(String uri, JsonNode request) {
    List<String> path = Splitter.on('/').splitToList(uri);
    Group group = Group.named(path.get(2));
    boolean behind = path.get(1).equals("replica") && (System.nanoTime() - began) / TURN % 2 == 1;
    ArrayNode found = JsonMapper.shared().createArrayNode();
    for (JsonNode id : request.path("ids")) {
      Item item = Item.parse(id.asString());
      long version = visibleVersion(new Lane(item, group), behind);
      if (version > 0) {
        found
            .addObject()
            .put("id", item.toString())
            .put("version", version)
            .set("fields", group.fields(item, version, false));
      }
    }
    return found;
  }

  private static ArrayNode embed(JsonNode request) {
    ArrayNode computed = JsonMapper.shared().createArrayNode();
    for (JsonNode item : request.path("items")) {
      ObjectNode result = computed.addObject().put("id", item.path("id").asString());
      result
          .putObject("fields")
          .putPOJO("vector", Group.embed(item.at("/inputs/plot").asString("")));
    }
    if (request.toString().hashCode() % 10 == 0) {
      Tasks.sleep(SLOW_EMBEDDING);
    }
    return computed;
  }

  private long visibleVersion(Lane lane, boolean behind) {
    long now = System.nanoTime();
    for (Map.Entry<Long, Long> commit :
        commits.getOrDefault(lane, Collections.emptyNavigableMap()).reversed().entrySet()) {
      long lag = behind ? REPLICA_LAG : commit.getKey() % 2 * PRIMARY_LAG;
      if (now - commit.getValue() >= lag) {
        return commit.getKey();
      }
    }
    return 0;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
