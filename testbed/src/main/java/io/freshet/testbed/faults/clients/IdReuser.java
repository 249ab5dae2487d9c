package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Life;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.outside.Services;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Takes a few ids through their {@link Life}, and reads them all the while. */
final class IdReuser implements Client {
  private static final int IDS = 6;

  private final ScriptedIds requests;
  private final Recorder recorder;
  private final Services services;
  private final List<String> ids;
  private final @Nullable String word;

  /**
   * @param word if given, the items have it as their title, and are sought by it and not by their
   *     ids. That is the plainest search, and always the same, so any cache would answer it.
   */
  IdReuser(ScriptedIds requests, Services services, String run, @Nullable String word) {
    this.requests = requests;
    this.services = services;
    this.word = word;
    recorder = requests.recorder();
    String set = word == null ? run : run + "-" + word;
    ids = IntStream.range(0, IDS).mapToObj(number -> Life.id(set, number)).toList();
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
    pacer.read(Duration.ofMillis(50), _ -> () -> requests.glimpse(searchFor(ids), ids));
  }

  @Override
  public void finish() {
    requests.readLast(searchFor(ids), ids);
  }

  private void take(String id, long number, Pacer pacer) {
    long start = recorder.now();
    boolean withdraws = Life.step(number) == Life.Step.WITHDRAW;
    if (withdraws) {
      services.loseRow(id, number);
    }
    List<String> outcomes = new ArrayList<>();
    JsonNode last = MissingNode.getInstance();
    for (Line line : Life.lines(id, number)) {
      JsonNode answer = deliver(line, pacer);
      if (line.isBulk() && answer.isMissingNode()) {
        continue;
      }
      outcomes.add(answer.path("outcome").asString(Event.Answer.NONE.outcome()));
      last = answer;
    }
    recorder.add(new Event.Step(start, recorder.now(), id, number, outcomes));
    while (withdraws && pacer.isReading() && !isWithdrawn(id)) {
      Tasks.sleep(ScriptedIds.PAUSE);
    }
    requests.readOwnStep(searchFor(List.of(id)), id, number, last);
  }

  private boolean isWithdrawn(String id) {
    return requests.operator().get("/v1/staging/" + id).at("/groups/catalog").has("withdrawn");
  }

  /**
   * Sends a line until its answer is final, which is missing if the trial ended first. A bulk row
   * gets one try, since it must change nothing and could wait for seconds.
   */
  private JsonNode deliver(Line line, Pacer pacer) {
    if (word != null
        && line.json().has("fields")
        && line.json().path("group").asString().equals(Group.CATALOG.key())) {
      line.json().withObject("fields").put("title", word);
    }
    for (int node = recorder.nextNode(); pacer.isReading(); node = requests.http().pick()) {
      Http.Reply reply = requests.send(node, line);
      if (!Event.asksForRetry(reply.status())) {
        return reply.json();
      }
      if (line.isBulk()) {
        break;
      }
      Tasks.sleep(ScriptedIds.PAUSE);
    }
    return MissingNode.getInstance();
  }

  private ObjectNode searchFor(List<String> some) {
    return word == null
        ? ScriptedIds.byIds(some)
        : JsonNodeFactory.instance.objectNode().put("q", word);
  }
}
