package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Life;
import io.freshet.testbed.faults.outside.Services;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Takes a few ids through their {@link Life}, and reads them all the while. */
final class IdReuser implements Client {
  private static final int IDS = 6;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Recorder recorder;
  private final Http http;
  private final Operator operator;
  private final Services services;
  private final List<String> ids;

  IdReuser(Recorder recorder, Http http, Operator operator, Services services, String run) {
    this.recorder = recorder;
    this.http = http;
    this.operator = operator;
    this.services = services;
    ids = IntStream.range(0, IDS).mapToObj(number -> Life.id(run, number)).toList();
  }

  @Override
  public void start(Pacer pacer) {
    for (int i = 0; i < IDS; i++) {
      String id = ids.get(i);
      AtomicLong steps = new AtomicLong();
      // Their paces differ, so that a fault finds them at different steps.
      pacer.writeSingly(
          Duration.ofMillis(200 + 70L * i), _ -> () -> take(id, steps.incrementAndGet(), pacer));
    }
    pacer.read(Duration.ofMillis(50), _ -> () -> glimpse(recorder.nextNode(), ids, 0, "", false));
  }

  @Override
  public void finish() {
    for (int node : operator.liveNodes()) {
      operator.await("node " + node + " to answer", () -> glimpse(node, ids, 0, "", true));
    }
  }

  private void take(String id, long number, Pacer pacer) {
    long start = recorder.now();
    boolean withdraws = Life.step(number) == Life.Step.WITHDRAW;
    if (withdraws) {
      services.loseRow(id, number);
    }
    List<String> outcomes = new ArrayList<>();
    String token = "";
    for (Life.Line line : Life.lines(id, number)) {
      JsonNode answer = deliver(line, pacer);
      if (line.isBulk() && answer.isMissingNode()) {
        continue;
      }
      outcomes.add(answer.path("outcome").asString(Event.Answer.NONE.outcome()));
      token = answer.path("token").asString("");
    }
    recorder.add(new Event.LifeStep(start, recorder.now(), id, number, outcomes));
    while (withdraws && pacer.isReading() && !isWithdrawn(id)) {
      Tasks.sleep(PAUSE);
    }
    if (!token.isEmpty() && outcomes.getLast().equals("applied")) {
      glimpse(recorder.nextNode(), List.of(id), number, token, false);
    }
  }

  private boolean isWithdrawn(String id) {
    return operator.get("/v1/staging/" + id).at("/groups/catalog").has("withdrawn");
  }

  /**
   * Sends a line until its answer is final, which is missing if the trial ended first. A bulk row
   * gets one try, since it must change nothing and could wait for seconds.
   */
  private JsonNode deliver(Life.Line line, Pacer pacer) {
    byte[] body = line.json().toString().getBytes(UTF_8);
    for (int node = recorder.nextNode(); pacer.isReading(); node = http.pick()) {
      Http.Reply reply = http.call(node, "POST", "/v1/changes" + line.query(), body);
      if (!Event.asksForRetry(reply.status())) {
        if (!reply.isOk()) {
          recorder.failed(line + " got " + reply);
        }
        return reply.json();
      }
      if (line.isBulk()) {
        break;
      }
      Tasks.sleep(PAUSE);
    }
    return MissingNode.getInstance();
  }

  /** Says whether an answer came. */
  private boolean glimpse(int node, List<String> asked, long awaited, String token, boolean last) {
    ObjectNode search = JsonNodeFactory.instance.objectNode();
    asked.forEach(search.putObject("filter").putArray("id")::add);
    if (!token.isEmpty()) {
      search.put("wait_for", token);
    }
    long start = recorder.now();
    JsonNode answer = recorder.search(node, search).orElse(null);
    if (answer != null) {
      Map<String, String> shown = new TreeMap<>();
      asked.forEach(id -> shown.put(id, Life.ABSENT));
      answer.path("hits").forEach(hit -> shown.put(hit.path("id").asString(), Life.describe(hit)));
      recorder.add(new Event.Glimpse(node, start, recorder.now(), shown, awaited, last));
    }
    return answer != null;
  }
}
