package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.outside.SourceServers;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;

/** Sends Kafka events that name no item, and in the end lists the dead letters. */
final class GarbageSender implements Client {
  private static final String LETTERS =
      "/v1/sources/" + SourceServers.BROKER_SOURCE + "/dead-letters?limit=1000";

  private final List<String> sent = new CopyOnWriteArrayList<>();
  private final Recorder recorder;
  private final Operator operator;
  private final SourceServers servers;

  GarbageSender(Recorder recorder, Operator operator, SourceServers servers) {
    this.recorder = recorder;
    this.operator = operator;
    this.servers = servers;
  }

  @Override
  public void start(Pacer pacer) {
    pacer.writeSingly(
        Duration.ofMillis(250),
        _ ->
            () -> {
              String garbage = "<garbage " + sent.size() + ">";
              servers.publish(garbage, sent.size() % SourceServers.PARTITIONS);
              sent.add(garbage);
            });
  }

  @Override
  public void finish() {
    long start = recorder.now();
    List<String> kept = new ArrayList<>();
    for (JsonNode page = page("");
        !page.isEmpty();
        page = page(page.get(page.size() - 1).path("position").asString())) {
      page.forEach(letter -> kept.add(letter.path("event").toString()));
    }
    recorder.add(new Event.Letters(start, recorder.now(), List.copyOf(sent), kept));
  }

  private JsonNode page(String after) {
    String from = after.isEmpty() ? "" : "&after=" + URLEncoder.encode(after, UTF_8);
    return operator.awaitAnswer(LETTERS + from).path("dead_letters");
  }
}
