package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.client.rotation.Urgency;
import io.freshet.model.ByteSearch;
import io.freshet.model.Outcome;
import io.freshet.runtime.rpc.Lane;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Search;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Freshet, through its public HTTP interface alone, so that it can drive other builds too.
 *
 * @param vectors whether the cluster indexes embeddings
 */
public record FreshetTarget(Http http, Catalogue catalogue, boolean vectors) implements Target {
  static final String SEARCH = "/v1/search";
  private static final int STATUS_ATTEMPTS = 20;
  private static final byte[] APPLIED = "{\"outcome\":\"applied\",".getBytes(UTF_8);
  private static final double SAME_VECTOR = 0.99;
  private static final Map<String, Outcome> OUTCOMES =
      Stream.of(Outcome.values()).collect(Collectors.toMap(Outcome::label, outcome -> outcome));

  @Override
  public int shards() {
    Observer observer = new Observer(http);
    Http.Reply status = observer.status();
    for (int left = STATUS_ATTEMPTS; left > 1 && status.isPassingFailure(); left--) {
      observer.pause();
      status = observer.status();
    }
    return status.isOk() ? Math.max(1, status.json().path("shards").size()) : 1;
  }

  @Override
  public void awaitCopies() {
    long deadline = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    Observer observer = new Observer(http);
    while (mayHaveCopyBehind(observer.status()) && System.nanoTime() - deadline < 0) {
      observer.pause();
    }
  }

  private static boolean mayHaveCopyBehind(Http.Reply status) {
    String problems = status.isOk() ? status.json().path("problems").toString() : "";
    return status.isPassingFailure()
        || problems.contains("s search copy on ")
        || problems.contains("s staging copy on ")
        || problems.contains("the copies cannot be read");
  }

  @Override
  public boolean promisesMonotonicReads() {
    return true;
  }

  @Override
  public Written write(int node, List<Write> writes, Lane lane) {
    String path = lane == Lane.LIVE ? "/v1/changes" : "/v1/changes?bulk=bench";
    Urgency urgency = lane == Lane.LIVE ? Urgency.WRITE : Urgency.PATIENT;
    Http.Reply reply = http.call(node, urgency, "POST", path, ChangeLines.of(catalogue, writes));
    if (reply.isOk() && areAllApplied(reply.body(), writes.size())) {
      return Written.all(writes.size(), Outcome.APPLIED, "");
    }
    Written written = reply.status() == 0 ? null : readOutcomes(reply.body());
    if (written != null && written.outcomes().size() == writes.size()) {
      return written;
    }

    return Written.all(
        writes.size(),
        reply.status() == 429
            ? Outcome.THROTTLED
            : reply.isPassingFailure() ? Outcome.UNAVAILABLE : Outcome.INVALID,
        reply.toString());
  }

  /** The usual reply to a load, which need not be parsed. */
  private static boolean areAllApplied(byte[] lines, int count) {
    int at = 0;
    for (int line = 0; line < count; line++) {
      int end = ByteSearch.firstOf('\n', '\n', lines, at + APPLIED.length, lines.length);
      if (end < 0 || !Arrays.equals(lines, at, at + APPLIED.length, APPLIED, 0, APPLIED.length)) {
        return false;
      }
      at = end + 1;
    }
    return at == lines.length;
  }

  private static Written readOutcomes(byte[] lines) {
    List<Outcome> outcomes = new ArrayList<>();
    String reason = "";
    try (JsonParser in = JsonMapper.shared().createParser(lines)) {
      while (in.nextToken() == JsonToken.START_OBJECT) {
        for (String name = in.nextName(); name != null; name = in.nextName()) {
          in.nextToken();
          switch (name) {
            case "outcome" -> outcomes.add(OUTCOMES.getOrDefault(in.getString(), Outcome.INVALID));
            case "reason" -> reason = in.getString();
            default -> in.skipChildren();
          }
        }
      }
    }
    return new Written(outcomes, reason);
  }

  @Override
  public Http.Reply search(int node, Search search) {
    return ask(http.forViewers(), node, bodyOf(search));
  }

  static ObjectNode bodyOf(Search search) {
    ObjectNode body = search.toJson();
    ArrayNode fields = body.putArray("fields");
    if (search.fetches()) {
      fields.add(Group.CATALOG.label());
    }
    return body;
  }

  @Override
  public Http.Reply search(int node, List<Integer> items, Set<Group> groups) {
    ObjectNode body = JsonMapper.shared().createObjectNode().put("limit", items.size());
    ArrayNode ids = body.putObject("filter").putArray("id");
    items.forEach(item -> ids.add(Items.id(item)));
    ArrayNode fields = body.putArray("fields");
    groups.forEach(group -> fields.add(group.label()));
    return ask(http, node, body);
  }

  private static Http.Reply ask(Http http, int node, ObjectNode search) {
    return http.call(
        node, Urgency.READ, "POST", SEARCH, JsonMapper.shared().writeValueAsBytes(search));
  }

  @Override
  public List<Served> hits(Http.Reply reply) {
    return reply.json().path("hits").valueStream().map(FreshetTarget::served).toList();
  }

  private static Served served(JsonNode hit) {
    Map<Group, Shown> groups = new EnumMap<>(Group.class);
    for (Group group : Group.ALL) {
      JsonNode shown = hit.path("groups").path(group.label());
      if (shown.has("version")) {
        groups.put(
            group, new Shown(ServedVersion.number(shown.path("version")), shown.path("fields")));
      } else if (shown.has("pending")) {
        groups.put(group, new Shown(shown.path("pending").asLong(), null));
      }
    }
    return new Served(hit.path("id").asString(), groups);
  }

  @Override
  public boolean findsByValue(Write probe) {
    return switch (probe.group()) {
      case MODERATION -> !catalogue.hides(probe.item(), probe.version());
      case THUMBNAIL -> false;
      case EMBEDDING -> vectors;
      default -> true;
    };
  }

  @Override
  public boolean confirms(int node, Write probe) {
    String id = Items.id(probe.item());
    Group group = probe.group();
    if (group == Group.MODERATION && catalogue.hides(probe.item(), probe.version())) {
      return probe.kind() != Write.Kind.ANNOUNCE || isLookedUp(node, probe);
    }
    if (!findsByValue(probe)) {
      return true;
    }
    ObjectNode body = JsonMapper.shared().createObjectNode();
    body.putArray("fields");
    switch (catalogue.clue(probe)) {
      case Catalogue.Word(String field, String word) ->
          body.put("q", word).putArray("search_in").add(field);
      case Catalogue.Value(String field, float[] vector) -> {
        body.putObject("filter").put("catalog.category", Catalogue.PROBE_CATEGORY);
        body.putObject("vector").put("field", field).putPOJO("values", vector);
      }
      case Catalogue.Value(String field, Object value) ->
          body.putObject("filter").put("id", id).putPOJO(field, value);
    }
    Http.Reply reply = ask(http, node, body);
    return reply.isOk()
        && reply
            .json()
            .path("hits")
            .valueStream()
            .filter(hit -> hit.path("id").asString().equals(id))
            .anyMatch(
                hit -> group != Group.EMBEDDING || hit.path("score").asDouble() > SAME_VECTOR);
  }

  private boolean isLookedUp(int node, Write probe) {
    Http.Reply row =
        http.call(node, Urgency.READ, "GET", "/v1/staging/" + Items.id(probe.item()), new byte[0]);
    return row.isOk() && row.json().at("/groups/moderation/version").asLong(0) >= probe.version();
  }

  /** What each node has used. Nodes whose URLs name one host are taken to share a machine. */
  public List<Usage> usage() {
    Usage[] usage = new Usage[http.nodes()];
    Set<String> hosts = new HashSet<>();
    try (Tasks tasks = new Tasks()) {
      for (int each = 0; each < usage.length; each++) {
        int node = each;
        boolean firstOnMachine = hosts.add(http.host(node));
        tasks.start(() -> {
          Http.Reply reply = http.get(node, "/v1/node");
          String metrics = reply.isOk() ? new String(http.get(node, "/metrics").body(), UTF_8) : "";
          usage[node] =
              reply.isOk()
                  ? Usage.read(reply.json(), metrics, firstOnMachine)
                  : new Usage(Map.of());
        });
      }
    }
    return List.of(usage);
  }
}
