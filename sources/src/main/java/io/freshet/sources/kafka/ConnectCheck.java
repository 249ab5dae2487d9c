package io.freshet.sources.kafka;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.resolve.HttpService;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Asks Kafka Connect about the Debezium connectors that fill a source's topics. */
final class ConnectCheck {
  private record Connector(
      String name, Map<String, String> settings, boolean isRunning, List<String> writtenTopics) {
    /** By the name that Debezium gives a table's topic, unless a transform routes it elsewhere. */
    boolean wouldWrite(String topic) {
      return topic.startsWith(
          settings.get("topic.prefix") + settings.getOrDefault("topic.delimiter", "."));
    }
  }

  private final HttpService.Address address;

  /**
   * @param block a source's {@code connect}
   */
  ConnectCheck(Setting block) {
    block.allowOnly("url", "headers", "ca_file");
    address = HttpService.Address.read(block.get("url"), block, Duration.ofSeconds(10));
  }

  static Problem unchecked() {
    return new Problem(
        "Debezium's settings are unchecked. It loses changes unless its connector has "
            + DebeziumSettings.needed(),
        "give the source Kafka Connect's address, as in connect: {url: \"http://connect:8083\"}");
  }

  static String unanswered(IOException failure) {
    return "cannot ask Kafka Connect whether it has sent the whole snapshot: "
        + Activity.describe(failure);
  }

  List<Problem> check(Secrets secrets, List<String> topics) {
    List<Connector> connectors;
    try {
      connectors = connectors(new HttpService(address, secrets));
    } catch (IOException | InvalidInputException e) {
      return List.of(
          new Problem(
              "cannot read Debezium's settings from Kafka Connect: " + Activity.describe(e),
              "check the url, headers and ca_file under connect"));
    }
    return topics.stream()
        .flatMap(topic -> problemsOf(topic, connectors).stream())
        .distinct()
        .toList();
  }

  boolean hasCommitted(Secrets secrets, Snapshot snapshot) throws IOException {
    Snapshot.Taken taken = snapshot.taken();
    return hasCommitted(secrets, snapshot.topic(), _ -> taken, _ -> true) && taken.millis() != 0;
  }

  /**
   * Whether the topic has all that its connectors' snapshots hold for it. Connect commits an offset
   * only once the brokers have every event before it.
   *
   * @param takenAt the database's time of the snapshot, by the name that its events give their
   *     connector; unknown if any snapshot will do
   * @param counts which offsets may show it
   */
  boolean hasCommitted(
      Secrets secrets,
      String topic,
      Function<String, Snapshot.Taken> takenAt,
      Predicate<JsonNode> counts)
      throws IOException {
    HttpService connect = new HttpService(address, secrets);
    List<Connector> writers = writersOf(topic, connectors(connect));
    boolean anyRuns = writers.stream().anyMatch(Connector::isRunning);
    if (writers.isEmpty()) {
      throw new IOException("it has no Debezium connector that writes " + topic);
    }
    for (Connector writer : writers) {
      String path = "/connectors/" + HttpService.segment(writer.name()) + "/offsets";
      Snapshot.Taken taken = takenAt.apply(writer.settings().getOrDefault("topic.prefix", ""));
      if ((writer.isRunning() || !anyRuns)
          && connect.getBelow(path).findValues("offset").stream()
              .noneMatch(offset -> counts.test(offset) && isPast(offset, taken))) {
        return false;
      }
    }
    return true;
  }

  /**
   * PostgreSQL's connector dates an offset in microseconds, and MySQL's in seconds. Only the log's
   * events have a server's id, and one of the snapshot's own second may be from before it.
   */
  private static boolean isPast(JsonNode offset, Snapshot.Taken taken) {
    boolean endsASnapshot =
        offset.path("snapshot_completed").asBoolean(false)
            || offset.path("last_snapshot_record").asBoolean(false);
    boolean isOfTheLog = !endsASnapshot && offset.path("server_id").asLong(0) != 0;
    long second = offset.path("ts_sec").asLong(-1);
    // It names its transaction's start, and counts the events since.
    long position = LogPosition.of(offset).position() + LogPosition.count(offset, "event");
    return (endsASnapshot || offset.path("snapshot").asString("false").equals("false"))
        && (taken.millis() == 0
            || offset.path("ts_usec").asLong(-1) >= taken.millis() * 1000
            || (isOfTheLog
                ? taken.isBeforeInBinaryLog(second, position)
                : second >= taken.millis() / 1000));
  }

  /** Debezium keeps such a snapshot's progress in its offsets, for as long as it runs. */
  static boolean hasNoIncrementalSnapshot(JsonNode offset) {
    return !offset.hasNonNull("incremental_snapshot_collections");
  }

  private static List<Connector> writersOf(String topic, List<Connector> all) {
    List<Connector> writers =
        all.stream().filter(each -> each.writtenTopics().contains(topic)).toList();
    if (writers.stream().noneMatch(Connector::isRunning)) {
      writers =
          all.stream()
              .filter(each -> each.writtenTopics().contains(topic) || each.wouldWrite(topic))
              .toList();
    }
    return writers;
  }

  private static List<Problem> problemsOf(String topic, List<Connector> all) {
    List<Connector> writers = writersOf(topic, all);
    if (writers.isEmpty()) {
      return List.of(
          new Problem(
              "Kafka Connect has no Debezium connector that writes the topic " + topic,
              "add the connector, or correct the topic or the url under connect"));
    }
    // A stopped connector beside a running one is that of a database which has since moved.
    boolean anyRuns = writers.stream().anyMatch(Connector::isRunning);
    List<Problem> problems = new ArrayList<>();
    for (Connector writer : writers) {
      if (!anyRuns) {
        problems.add(
            new Problem(
                "the connector " + Names.quote(writer.name()) + " is not running",
                "read its status in Kafka Connect, and restart or resume it"));
      }
      if (writer.isRunning() || !anyRuns) {
        problems.addAll(DebeziumSettings.losses(writer.name(), writer.settings(), topic));
      }
    }
    return problems;
  }

  private static List<Connector> connectors(HttpService connect) throws IOException {
    List<Connector> connectors = new ArrayList<>();
    for (var entry : connect.getBelow("/connectors?expand=info&expand=status").properties()) {
      Map<String, String> settings = new HashMap<>();
      entry
          .getValue()
          .at("/info/config")
          .forEachEntry((key, value) -> settings.put(key, value.asString("")));
      // Every Debezium connector needs this, and its class may be named by an alias.
      if (settings.containsKey("topic.prefix")) {
        String name = entry.getKey();
        JsonNode status = entry.getValue().path("status");
        connectors.add(
            new Connector(name, settings, isRunning(status), writtenTopics(connect, name)));
      }
    }
    return connectors;
  }

  private static boolean isRunning(JsonNode status) {
    return !status.path("tasks").isEmpty()
        && status.findValuesAsString("state").stream().allMatch("RUNNING"::equals);
  }

  private static List<String> writtenTopics(HttpService connect, String name) {
    try {
      JsonNode reply = connect.getBelow("/connectors/" + HttpService.segment(name) + "/topics");
      return reply.path(name).path("topics").valueStream().map(JsonNode::asString).toList();
    } catch (IOException trackingIsOff) {
      return List.of();
    }
  }
}
