package io.freshet.testbed.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Outcome;
import io.freshet.runtime.rpc.Lane;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Target;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Search;
import io.freshet.testbed.workload.Write;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The workload's writes and searches, put to OpenSearch in the way that suits it best. */
public record OpenSearchTarget(Http http, Catalogue catalogue) implements Target {
  /** How a primary's changes reach its replicas. */
  public enum Replication {
    DOCUMENT,
    SEGMENT
  }

  /** A node that holds a copy of every shard answers fastest alone. */
  private static final String SEARCH = "/items/_search?preference=_local";

  private static final String BULK = "/items/_bulk?filter_path=items.*.status,items.*.error.reason";
  private static final List<String> TEXT_FIELDS =
      List.of("catalog.title^3", "catalog.description", "creator.name", "transcript.keywords");

  /** Makes the index anew, with refreshes off until {@link #finishLoading}. */
  public void createIndex(Replication replication) {
    http.call(0, "DELETE", "/items?ignore_unavailable=true", new byte[0])
        .require("delete the index");
    ObjectNode script = object();
    script
        .putObject("script")
        .put("lang", "painless")
        .put("source", PeerProcesses.resource("guard.painless"));
    put("/_scripts/guard", script.toString());
    put("/_cluster/settings", PeerProcesses.resource("cluster.json"));
    ObjectNode index =
        (ObjectNode) JsonMapper.shared().readTree(PeerProcesses.resource("index.json"));
    index
        .withObjectProperty("settings")
        .put("number_of_shards", http.nodes())
        .put("number_of_replicas", Math.min(2, http.nodes() - 1))
        .put("replication.type", replication.name())
        .put("refresh_interval", -1);
    put("/items?wait_for_active_shards=all", index.toString());
  }

  public void finishLoading() {
    put("/items/_settings", "{\"refresh_interval\": \"1s\"}");
    post("/items/_refresh");
  }

  /**
   * The index was set to merge little, which suits writes and leaves some 20 segments a shard. This
   * gives it the few large ones that a merge policy for reads would have kept.
   */
  public void tuneForReads() {
    put("/items/_settings", PeerProcesses.resource("for-reads.json"));
    post("/items/_flush");
    // With no target size, this only wakes the merge policy.
    post("/items/_forcemerge");
    while (http.get(0, "/items/_stats/merge")
            .require("read OpenSearch's merges")
            .at("/_all/total/merges/current")
            .asInt()
        > 0) {
      Tasks.sleep(Duration.ofMillis(500));
    }
    post("/items/_refresh");
  }

  private void post(String path) {
    http.call(0, "POST", path, new byte[0]).require("run " + path + " in OpenSearch");
  }

  private void put(String path, String body) {
    http.call(0, "PUT", path, body.getBytes(UTF_8)).require("set " + path + " in OpenSearch");
  }

  @Override
  public boolean promisesMonotonicReads() {
    return false;
  }

  @Override
  public Written write(int node, List<Write> writes, Lane lane) {
    OpenSearchWrites bodies = new OpenSearchWrites(catalogue);
    boolean whole = lane == Lane.INITIAL;
    Http.Reply reply =
        http.call(node, "POST", BULK, whole ? bodies.documents(writes) : bodies.updates(writes));
    if (!reply.isOk()) {
      return Written.all(writes.size(), outcome(reply.status()), reply.toString());
    }
    List<Outcome> outcomes = new ArrayList<>();
    String reason = "";
    for (JsonNode item : reply.json().path("items")) {
      JsonNode action = item.path(whole ? "index" : "update");
      outcomes.addAll(
          Collections.nCopies(
              whole ? Group.ALL.size() : 1, outcome(action.path("status").asInt())));
      reason = action.at("/error/reason").asString(reason);
    }
    return new Written(outcomes, reason);
  }

  private static Outcome outcome(int status) {
    return switch (status) {
      case 200, 201 -> Outcome.APPLIED;
      case 409, 429 -> Outcome.THROTTLED;
      case 0, 503 -> Outcome.UNAVAILABLE;
      default -> Outcome.INVALID;
    };
  }

  /** Hits hold the whole document, which OpenSearch returns faster than a part of it. */
  @Override
  public Http.Reply search(int node, Search search) {
    ObjectNode body = visible(Search.PAGE);

    filter(body).putObject("term").put("catalog.category", search.category());
    if (search.longestSeconds() != null) {
      filter(body)
          .putObject("range")
          .putObject("catalog.duration")
          .put("lte", search.longestSeconds());
    }
    ObjectNode words = search.sorted() ? filter(body) : body.withObject("/query/bool/must");
    ObjectNode match = words.putObject("multi_match").put("type", "cross_fields");
    match
        .put("query", String.join(" ", search.words()))
        .put("operator", "and")
        .putPOJO("fields", TEXT_FIELDS);

    if (search.sorted()) {
      body.putArray("sort").addObject().put("engagement.views", "desc");
    } else {
      // Unlike function_score, a rank feature lets Lucene skip what cannot make the top ten.
      body.withObject("/query/bool/should/rank_feature")
          .put("field", "quality.score.boost")
          .putObject("linear");
    }
    return http.forViewers().post(node, SEARCH, body);
  }

  @Override
  public Http.Reply search(int node, List<Integer> items, Set<Group> groups) {
    ObjectNode body = visible(items.size());
    filter(body).putObject("ids").putPOJO("values", items.stream().map(Items::id).toList());
    filter(body).putObject("exists").put("field", "catalog.category");
    return http.post(node, SEARCH, body);
  }

  @Override
  public List<Served> hits(Http.Reply reply) {
    return reply.json().at("/hits/hits").valueStream().map(OpenSearchTarget::served).toList();
  }

  private static Served served(JsonNode hit) {
    Map<Group, Shown> groups = new EnumMap<>(Group.class);
    for (Group group : Group.ALL) {
      if (hit.path("_source").get(group.label()) instanceof ObjectNode fields) {
        if (fields.has("packed")) {
          ArrayNode vector = fields.putArray("vector");
          FloatBuffer packed = ByteBuffer.wrap(fields.path("packed").binaryValue()).asFloatBuffer();
          while (packed.hasRemaining()) {
            vector.add(packed.get());
          }
        }
        groups.put(group, new Shown(fields.path("v").asLong(), fields));
      }
    }
    return new Served(hit.path("_id").asString(), groups);
  }

  /**
   * A refresh makes all of a document searchable at once, so the search by id has settled it, and
   * the peer is spared a second one.
   */
  @Override
  public boolean confirms(int node, Write probe) {
    return true;
  }

  /** A search that leaves out what was taken down. A tombstone has no field left to match. */
  private static ObjectNode visible(int size) {
    ObjectNode body = object().put("size", size).put("track_total_hits", false);
    body.withObject("/query/bool/must_not/term").put("moderation.state", Catalogue.TAKEN_DOWN);
    return body;
  }

  private static ObjectNode filter(ObjectNode body) {
    return body.withArray("/query/bool/filter").addObject();
  }

  private static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }
}
