package io.freshet.server.warm;

import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.server.http.Door;
import io.freshet.server.http.HttpListener;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.sources.support.Statements;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Plays every lookup and derivation service of an {@link Understudy}. It holds no data: each item
 * that it is asked about has no fields, at the newest made-up version.
 */
final class StandIn implements Closeable {
  private static final int MEMORY_BYTES = 16 << 20;
  private static final int BATCH = 100;

  /** The last version that a made-up change has used. */
  final AtomicLong version = new AtomicLong();

  private final HttpListener listener;
  private final String url;

  StandIn() throws IOException {
    InetSocketAddress address = Understudy.freePort();
    url = "http://" + address.getHostString() + ":" + address.getPort() + "/items";
    listener =
        new HttpListener(
            List.of(Route.post("/items", call -> call.body().thenApply(this::answer))),
            Door.forLoopback(),
            new MemoryBudget(MEMORY_BYTES, System::nanoTime),
            new SimpleMeterRegistry());
    try {
      listener.listen(address, null);
    } catch (RuntimeException failure) {
      listener.close();
      throw failure;
    }
  }

  /** The same groups, with no connector, and with no address or secret of a real service. */
  Configuration replaceSources(Configuration real) {
    ObjectNode root = (ObjectNode) YAMLMapper.shared().readTree(real.yaml());
    root.remove("sources");
    for (JsonNode group : root.get("groups")) {
      if (group.has("lookup")) {
        ((ObjectNode) group)
            .putObject("lookup")
            .put("url", url)
            .put("batch_size", BATCH)
            .put("audit_per_second", 0)
            .set("paths", pathsOf(group));
      }
      if (group.get("derive") instanceof ObjectNode derive && !derive.has("builtin")) {
        derive.retain("from").put("url", url).set("paths", pathsOf(group));
      }
    }
    return Configuration.parse(YAMLMapper.shared().writeValueAsString(root));
  }

  /** Its replies have no fields, and must pay their debts all the same. */
  private static JsonNode pathsOf(JsonNode group) {
    return Json.MAPPER.valueToTree(
        Map.of(Statements.ABSENT_IS_NULL, List.copyOf(group.path("fields").propertyNames())));
  }

  private Reply answer(byte[] body) {
    JsonNode request = Json.readTree(body);
    ObjectNode reply = Json.MAPPER.createObjectNode();
    var items = reply.putArray("items");
    Stream.concat(
            request.path("ids").valueStream(),
            request.path("items").valueStream().map(item -> item.path("id")))
        .forEach(id ->
            items
                .addObject()
                .put("id", id.asString())
                .put("version", version.get())
                .putObject("fields"));
    return Reply.value(reply);
  }

  @Override
  public void close() {
    listener.close();
  }
}
