package io.freshet.testbed.load;

import io.freshet.testbed.sources.Certificates;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Search;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A server on the loopback for a {@link Rehearsal}. Its replies have the shape of a cluster's, and
 * show what was last written, but a search for words finds just any items.
 */
final class StandInCluster implements AutoCloseable {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final String APPLIED =
      "{\"outcome\":\"applied\",\"version\":7,\"token\":\"0.41\"}\n";

  private final Vertx vertx =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private final Map<String, ObjectNode> groupsById = new HashMap<>();
  private final String url;

  StandInCluster(@Nullable Certificates tls) {
    HttpServerOptions options = new HttpServerOptions();
    if (tls != null) {
      options
          .setSsl(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(tls.certificate().toString())
                  .setKeyPath(tls.key().toString()));
    }
    int port =
        vertx
            .createHttpServer(options)
            .requestHandler(request ->
                request
                    .body()
                    .onSuccess(body -> request.response().end(answer(request.uri(), body))))
            .exceptionHandler(_ -> {})
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    url = (tls == null ? "http" : "https") + "://127.0.0.1:" + port;
  }

  String url() {
    return url;
  }

  private String answer(String path, Buffer body) {
    if (path.startsWith("/v1/changes")) {
      return write(body.getBytes());
    }
    return path.equals(FreshetTarget.SEARCH) ? search(JSON.readTree(body.getBytes())) : "{}";
  }

  private String write(byte[] lines) {
    List<ObjectNode> changes =
        JSON.readerFor(ObjectNode.class).<ObjectNode>readValues(lines).readAll();
    for (ObjectNode change : changes) {
      if (change.has("fields")) {
        groupsById
            .computeIfAbsent(change.path("id").asString(), _ -> JSON.createObjectNode())
            .set(change.path("group").asString(), change.retain("version", "fields"));
      }
    }
    return APPLIED.repeat(changes.size());
  }

  private String search(JsonNode query) {
    JsonNode ids = query.at("/filter/id");
    List<String> wanted =
        ids.isArray()
            ? ids.valueStream().map(JsonNode::asString).toList()
            : ids.isString()
                ? List.of(ids.asString())
                : IntStream.range(0, Search.PAGE).mapToObj(Items::id).toList();
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode hits = reply.putArray("hits");
    for (String id : wanted) {
      ObjectNode stored = groupsById.get(id);
      if (stored != null) {
        ObjectNode groups = hits.addObject().put("id", id).put("score", 1.5).putObject("groups");
        Group.ALL.stream()
            .map(Group::label)
            .filter(group -> stored.has(group) && query.path("fields").toString().contains(group))
            .forEach(group -> groups.set(group, stored.get(group)));
      }
    }
    return reply.toString();
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
