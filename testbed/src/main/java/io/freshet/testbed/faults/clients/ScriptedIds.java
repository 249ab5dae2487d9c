package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.history.Script;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The requests for ids that follow a {@link Script}. */
record ScriptedIds(Recorder recorder, Http http, Operator operator) {
  static final Duration PAUSE = Duration.ofMillis(100);
  private static final int USUAL_LIMIT = 10;

  /**
   * @param token covers all the lines
   */
  record Written(List<String> outcomes, String token) {}

  ScriptedIds unrecorded() {
    return new ScriptedIds(recorder.forAnother(http), http, operator);
  }

  Http.Reply send(int node, Line line) {
    Http.Reply reply =
        http.call(
            node, "POST", "/v1/changes" + line.query(), line.json().toString().getBytes(UTF_8));
    // A conflict is an outcome, which the script judges.
    if (!reply.isOk() && reply.status() != 409 && !Event.asksForRetry(reply.status())) {
      recorder.failed(line + " got " + reply);
    }
    return reply;
  }

  /** Sends the lines again until their answer is final, or it is told to stop. */
  Written writeAtomically(List<ObjectNode> lines, BooleanSupplier goesOn) {
    byte[] body =
        lines.stream().map(line -> line + "\n").collect(Collectors.joining()).getBytes(UTF_8);
    while (goesOn.getAsBoolean()) {
      Http.Reply reply = http.call(http.pick(), "POST", "/v1/changes?atomic=true", body);
      if (!Event.asksForRetry(reply.status())) {
        List<JsonNode> answers =
            new String(reply.body(), UTF_8).lines().map(JsonMapper.shared()::readTree).toList();
        if (!reply.isOk()) {
          recorder.failed(lines.getFirst() + " and its further lines got " + reply);
        }
        return new Written(
            answers.stream().map(line -> line.path("outcome").asString("")).toList(),
            answers.stream()
                .flatMap(line -> line.findValuesAsString("token").stream())
                .distinct()
                .collect(Collectors.joining("_")));
      }
      Tasks.sleep(PAUSE);
    }
    return new Written(List.of(Event.Answer.NONE.outcome()), "");
  }

  /** Says whether the write became searchable before it was told to stop. */
  boolean await(Written written, BooleanSupplier goesOn) {
    while (goesOn.getAsBoolean()) {
      if (http.get(http.pick(), "/v1/cut?wait_for=" + written.token()).isOk()) {
        return true;
      }
      Tasks.sleep(PAUSE);
    }
    return false;
  }

  /** For what must be searchable before the load starts. */
  void writeAndAwait(List<ObjectNode> lines) {
    long deadline = recorder.now() + Operator.PATIENCE.toNanos();
    BooleanSupplier hasTime = () -> recorder.now() < deadline;
    Written written = writeAtomically(lines, hasTime);
    if (written.token().isEmpty() || !await(written, hasTime)) {
      throw new CommandException(lines.getFirst() + " did not become searchable");
    }
  }

  static ObjectNode byIds(List<String> ids) {
    ObjectNode search = JsonNodeFactory.instance.objectNode();
    ids.forEach(search.putObject("filter").putArray("id")::add);
    return ids.size() > USUAL_LIMIT ? search.put("limit", ids.size()) : search;
  }

  /** Gives what was shown, which is nothing if no answer came. */
  Map<String, String> glimpse(ObjectNode search, List<String> ids) {
    return glimpse(recorder.nextNode(), search, ids, 0, false);
  }

  /** Reads an id with the token of a step that applied. */
  void readOwnStep(ObjectNode search, String id, long number, JsonNode answer) {
    if (answer.has("token") && answer.path("outcome").asString().equals("applied")) {
      search.set("wait_for", answer.path("token"));
      glimpse(recorder.nextNode(), search, List.of(id), number, false);
    }
  }

  /** Once the cluster has settled, through each node. */
  void readLast(ObjectNode search, List<String> ids) {
    for (int node : operator.liveNodes()) {
      operator.await(
          "node " + node + " to answer", () -> !glimpse(node, search, ids, 0, true).isEmpty());
    }
  }

  private Map<String, String> glimpse(
      int node, ObjectNode search, List<String> ids, long awaited, boolean last) {
    Map<String, String> shown = new TreeMap<>();
    long start = recorder.now();
    recorder
        .search(node, search)
        .ifPresent(answer -> {
          ids.forEach(id -> shown.put(id, Script.ABSENT));
          for (JsonNode hit : answer.path("hits")) {
            String id = hit.path("id").asString();
            // A token binds only the id that it was given for.
            if (awaited == 0 || ids.contains(id)) {
              shown.put(id, Script.of(id).describe(hit));
            }
          }
          recorder.add(new Event.Glimpse(node, start, recorder.now(), shown, awaited, last));
        });
    return shown;
  }
}
