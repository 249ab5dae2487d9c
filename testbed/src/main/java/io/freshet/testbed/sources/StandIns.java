package io.freshet.testbed.sources;

import io.freshet.model.json.Json;
import io.freshet.sources.sql.SqlText;
import io.freshet.testbed.sources.JsonServer.Reply;
import io.freshet.testbed.sources.JsonServer.Request;
import io.freshet.testbed.workload.Catalogue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Stand-ins for two of a user's own services: moderation's lookup API, and an embedding model. */
final class StandIns implements AutoCloseable {
  private static final String VERDICTS =
      """
      select json_build_object('items', coalesce(json_agg(json_build_object(
        'id', id, 'version', version, 'fields', json_build_object('state', state))), '[]'))
      from moderation where id = any(?)
      """;

  private final SqlClient primary;
  private final SqlClient replica;
  private final Consumer<JsonNode> decide;
  private final JsonServer server;

  /**
   * @param decide takes a moderator's verdict
   */
  StandIns(String host, SqlClient primary, SqlClient replica, Consumer<JsonNode> decide) {
    this.decide = decide;
    this.primary = primary;
    this.replica = replica;
    server = new JsonServer(this::answer, host);
  }

  String url() {
    return server.url();
  }

  /** No model: the sum of a random direction for each word, so that shared words mean nearness. */
  static float[] embed(String text) {
    float[] vector = new float[Catalogue.DIMENSIONS];
    for (String word : text.toLowerCase(Locale.ROOT).split(" ")) {
      SplittableRandom direction = new SplittableRandom(word.hashCode());
      for (int i = 0; i < vector.length; i++) {
        vector[i] += direction.nextInt(-8, 9) / 16f;
      }
    }
    return vector;
  }

  private Reply answer(Request request) {
    return switch (request.uri()) {
      case "/moderation/replica" -> verdicts(replica, request);
      case "/moderation/primary" -> verdicts(primary, request);
      case "/moderation/verdicts" -> {
        decide.accept(request.body());
        yield new Reply(200, request.body());
      }
      case "/embeddings" -> embeddings(request);
      default -> new Reply(404, Map.of());
    };
  }

  private static Reply verdicts(SqlClient database, Request request) {
    List<String> ids = request.body().path("ids").valueStream().map(JsonNode::asString).toList();
    try {
      return new Reply(
          200, Json.MAPPER.readTree(database.tryQuery(VERDICTS, SqlText.array(ids)).getFirst()));
    } catch (SQLException e) {
      return new Reply(503, Map.of("error", "the database is down"));
    }
  }

  private static Reply embeddings(Request request) {
    List<Object> items = new ArrayList<>();
    for (JsonNode item : request.body().path("items")) {
      float[] vector = embed(item.path("inputs").path("title").asString(""));
      items.add(Map.of("id", item.path("id"), "fields", Map.of("vector", vector)));
    }
    return new Reply(200, Map.of("items", items));
  }

  @Override
  public void close() {
    server.close();
  }
}
