package io.freshet.testbed.faults.clients;

import com.google.common.collect.Lists;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Line;
import io.freshet.testbed.faults.history.Programme;
import io.freshet.testbed.load.Http;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes the {@link Programme} once, and asks each node in turn what is on. */
final class ProgrammeWatcher implements Client {
  private static final String PREFIX = "slot-";
  private static final JsonNode WHAT_IS_ON =
      JsonMapper.shared().readTree("{\"filter\": {\"slot.number\": {\"gte\": 0}}}");

  private final AtomicLong newestSeen = new AtomicLong();
  private final ScriptedIds requests;
  private final Recorder recorder;

  /** Long enough ago for any time that the cluster has had. */
  private final Instant began = Instant.now().minusSeconds(120).truncatedTo(ChronoUnit.MILLIS);

  ProgrammeWatcher(ScriptedIds requests) {
    this.requests = requests;
    recorder = requests.recorder();
  }

  @Override
  public void create() {
    List<ObjectNode> lines = new ArrayList<>();
    for (int number = 0; number <= Programme.LAST_TICK; number++) {
      lines.add(Line.put(PREFIX + number, Group.CATALOG.key(), 1, 1));
      lines.add(Line.about(PREFIX + number).put("group", "slot").put("version", 1));
      ObjectNode fields = lines.getLast().putObject("fields");
      fields.put("number", number).put("opens", timeOf(number));
      if (!Programme.isOpen(number, Programme.LAST_TICK)) {
        fields.put("closes", timeOf(number + Programme.TICKS_OPEN));
      }
    }
    Lists.partition(lines, 2000).forEach(requests::writeAndAwait);
  }

  private String timeOf(int tick) {
    return began.plus(Programme.TICK.multipliedBy(tick)).toString();
  }

  @Override
  public void start(Pacer pacer) {
    pacer.read(Duration.ofMillis(10), _ -> this::search);
    pacer.read(
        Duration.ofMillis(10),
        random -> {
          long near = newestSeen.get() + random.nextInt(-Programme.TICKS_OPEN, 2);
          return () -> get(Math.clamp(near, 0, Programme.LAST_TICK));
        });
  }

  private void search() {
    int node = recorder.nextNode();
    long start = recorder.now();
    recorder
        .search(node, WHAT_IS_ON)
        .ifPresent(
            reply -> note(node, start, null, reply, reply.path("hits").findValues("number")));
  }

  private void get(long number) {
    int node = recorder.nextNode();
    long start = recorder.now();
    Http.Reply reply = requests.http().get(node, "/v1/items/" + PREFIX + number);
    if (reply.isOk() || reply.status() == 404) {
      note(node, start, number, reply.json(), reply.json().findValues("number"));
    } else if (!Event.asksForRetry(reply.status())) {
      recorder.failed("a get of " + PREFIX + number + " got " + reply);
    }
  }

  private void note(
      int node, long start, @Nullable Long only, JsonNode reply, List<JsonNode> numbers) {
    List<Long> open = numbers.stream().map(JsonNode::asLong).sorted().toList();
    open.forEach(number -> newestSeen.accumulateAndGet(number, Math::max));
    Duration elapsed = Duration.between(began, Instant.now());
    boolean lagging = reply.path("lagging").asBoolean(false);
    recorder.add(new Event.WhatIsOn(node, start, recorder.now(), elapsed, only, open, lagging));
  }
}
