package io.freshet.sources.kafka.connect;

import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.kafka.decode.LogPosition;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.resolve.HttpService;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Asks Kafka Connect about the Debezium connectors that fill a source's topics. */
public final class ConnectCheck {
  private record Connector(
      String name,
      Map<String, String> settings,
      boolean isRunning,
      boolean isStopped,
      List<String> writtenTopics) {
    CapturedTables tables() {
      return new CapturedTables(settings);
    }

    ConnectorSettings named() {
      return new ConnectorSettings(name, settings);
    }
  }

  private final HttpService.Address address;

  /** The writers that {@link #runningWriters} last found running. */
  private volatile Set<String> lastWriters = Set.of();

  /**
   * @param block a source's {@code connect}
   */
  public ConnectCheck(Setting block) {
    block.allowOnly("url", "headers", "ca_file");
    address = HttpService.Address.read(block.get("url"), block, Duration.ofSeconds(10));
  }

  public static String unanswered(IOException failure) {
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

  public boolean hasCommitted(Secrets secrets, String topic, SnapshotTime taken)
      throws IOException {
    return hasOffsets(secrets, topic, (_, _, offset) -> isPast(offset, taken))
        && taken.millis() != 0;
  }

  /**
   * Whether the topic has all that its connectors' snapshots hold for it. Connect commits an offset
   * only once the brokers have every event before it.
   *
   * @param taken the database's time of the snapshot, by the name that its events give their
   *     connector
   */
  public boolean hasCommitted(Secrets secrets, String topic, Map<String, SnapshotTime> taken)
      throws IOException {
    return hasOffsets(
        secrets,
        topic,
        (_, server, offset) -> isPast(offset, taken.getOrDefault(server, SnapshotTime.UNKNOWN)));
  }

  /**
   * The same for any events, with no incremental snapshot under way. Debezium keeps such a
   * snapshot's progress in its offsets, for as long as it runs.
   *
   * @param sinceMillis stands for the events of a connector that shows none, if its offset may be
   *     from before a snapshot that is still to come
   */
  public boolean isOnlyStreamingSince(
      Secrets secrets, String topic, Map<String, SnapshotTime> events, long sinceMillis)
      throws IOException {
    return hasOffsets(
        secrets,
        topic,
        (writer, server, offset) -> {
          SnapshotTime otherwise =
              new SnapshotTime(writer.tables().startsOverAtEachStart() ? sinceMillis : 0, 0);
          return !offset.hasNonNull("incremental_snapshot_collections")
              && isPast(offset, events.getOrDefault(server, otherwise));
        });
  }

  /** How far a connector's committed offset shows it to have come. */
  public enum Stage {
    COPYING,
    COPIED,
    STREAMING
  }

  /** The topic's writers. Their settings are read before their offsets. */
  public Map<CapturedTables, Stage> stagesOf(Secrets secrets, String topic) throws IOException {
    HttpService connect = new HttpService(address, secrets);
    Map<CapturedTables, Stage> stages = new HashMap<>();
    for (Connector writer : requireWriters(connect, topic)) {
      Stage stage = Stage.COPYING;
      if (hasOffset(
          connect, writer, topic, (_, _, offset) -> isPast(offset, SnapshotTime.UNKNOWN))) {
        stage =
            hasOffset(connect, writer, topic, (_, _, offset) -> isOfAChange(offset))
                ? Stage.STREAMING
                : Stage.COPIED;
      }
      stages.put(writer.tables(), stage);
    }
    return stages;
  }

  /**
   * A heartbeat may commit a snapshot's end without its marks, and only two databases show that.
   */
  private static boolean isOfAChange(JsonNode offset) {
    if (!offset.path("snapshot").asString("false").equals("false")) {
      return false;
    }
    return offset.has("ts_usec")
        ? offset.hasNonNull("lsn_proc") || offset.hasNonNull("lsn_commit")
        : !offset.has("ts_sec") || offset.path("server_id").asLong(0) != 0;
  }

  /** What the connectors that write the topic read. There is at least one. */
  public List<CapturedTables> writersOf(Secrets secrets, String topic) throws IOException {
    return requireWriters(new HttpService(address, secrets), topic).stream()
        .map(Connector::tables)
        .toList();
  }

  /** By topic, the settings of the connectors that write it, if there are any. */
  public Map<String, List<ConnectorSettings>> settingsOf(Secrets secrets, List<String> topics)
      throws IOException {
    List<Connector> all = connectors(new HttpService(address, secrets));
    return Maps.toMap(
        topics, topic -> writersAmong(all, topic).stream().map(Connector::named).toList());
  }

  /** The writers that take a snapshot at each start. A Connect that is away shows none. */
  public List<Problem> startingOver(Secrets secrets, List<String> topics) {
    try {
      List<Connector> all = connectors(new HttpService(address, secrets));
      return topics.stream()
          .flatMap(topic -> writersAmong(all, topic).stream())
          .filter(writer -> writer.tables().startsOverAtEachStart())
          .map(writer ->
              new Problem(
                  "the connector %s has snapshot.mode=always, so each of its starts closes searches until its snapshot has been read"
                      .formatted(Names.quote(writer.name())),
                  "set snapshot.mode=initial, or give the source `on_gap: serve`"))
          .distinct()
          .toList();
    } catch (IOException | InvalidInputException e) {
      return List.of();
    }
  }

  /** What each writer of the topic has committed; a missing node for one that has not yet. */
  public List<JsonNode> offsetsOf(Secrets secrets, String topic) throws IOException {
    HttpService connect = new HttpService(address, secrets);
    List<JsonNode> offsets = new ArrayList<>();
    for (Connector writer : requireWriters(connect, topic)) {
      if (!hasOffset(connect, writer, topic, (_, _, offset) -> offsets.add(offset))) {
        offsets.add(MissingNode.getInstance());
      }
    }
    return offsets;
  }

  /** As {@link #topicsBeside}, with these topics, and also if Connect tracks none. */
  public Set<String> topicsOfChanges(Secrets secrets, List<String> topics) throws IOException {
    HttpService connect = new HttpService(address, secrets);
    Set<String> written = new LinkedHashSet<>(topics);
    for (String topic : topics) {
      for (Connector writer : requireWriters(connect, topic)) {
        if (!writer.isRunning()) {
          throw new IOException(writer.name() + " does not run");
        }
        writer.writtenTopics().stream().filter(writer.tables()::captures).forEach(written::add);
      }
    }
    return written;
  }

  private interface OffsetTest {
    boolean passes(Connector writer, String server, JsonNode offset);
  }

  private boolean hasOffsets(Secrets secrets, String topic, OffsetTest test) throws IOException {
    HttpService connect = new HttpService(address, secrets);
    for (Connector writer : requireWriters(connect, topic)) {
      if (!hasOffset(connect, writer, topic, test)) {
        return false;
      }
    }
    return true;
  }

  /** Connect keeps the offsets of every prefix that a connector of that name has ever had. */
  private static boolean hasOffset(
      HttpService connect, Connector writer, String topic, OffsetTest test) throws IOException {
    String path = "/connectors/" + HttpService.segment(writer.name()) + "/offsets";
    String prefix = writer.settings().getOrDefault("topic.prefix", "");
    boolean passes = false;
    for (JsonNode entry : connect.getBelow(path).path("offsets")) {
      String server = entry.at("/partition/server").asString(prefix);
      boolean isPresent =
          prefix.contains("${") ? topic.startsWith(server + ".") : server.equals(prefix);
      passes |=
          isPresent
              && entry.path("offset").isObject()
              && test.passes(writer, server, entry.path("offset"));
    }
    return passes;
  }

  private static List<Connector> requireWriters(HttpService connect, String topic)
      throws IOException {
    List<Connector> writers = writersAmong(connectors(connect), topic);
    if (writers.isEmpty()) {
      throw new IOException("it has no Debezium connector that writes " + topic);
    }
    return writers;
  }

  /**
   * PostgreSQL's connector dates an offset in microseconds, and MySQL's in seconds. Only the log's
   * events have a server's id, and one of the snapshot's own second may be from before it.
   */
  private static boolean isPast(JsonNode offset, SnapshotTime taken) {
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

  /** One that has ceased to send a topic's table counts only if no other has taken that over. */
  private static List<Connector> writersAmong(List<Connector> all, String topic) {
    List<Connector> present =
        presentOrPastWriters(
            all.stream().filter(each -> !each.named().sendsNothingTo(topic)).toList(), topic);
    return present.stream().anyMatch(Connector::isRunning)
        ? present
        : presentOrPastWriters(all, topic);
  }

  /** One that has given way to a running one is that of a database which has since moved. */
  private static List<Connector> presentOrPastWriters(List<Connector> all, String topic) {
    List<Connector> writing =
        all.stream()
            .filter(each -> each.isRunning() && each.writtenTopics().contains(topic))
            .toList();
    if (!writing.isEmpty()) {
      return writing;
    }
    int longestPrefix =
        all.stream()
            .map(each -> each.tables().prefix())
            .filter(topic::startsWith)
            .mapToInt(String::length)
            .max()
            .orElse(0);
    List<Connector> writers =
        all.stream()
            .filter(each ->
                each.writtenTopics().contains(topic)
                    || each.named().routesTo(topic)
                    || (each.tables().captures(topic)
                        && each.tables().prefix().length() == longestPrefix))
            .toList();
    boolean anyRuns = writers.stream().anyMatch(Connector::isRunning);
    return writers.stream().filter(each -> !(anyRuns && each.isStopped())).toList();
  }

  private static List<Problem> problemsOf(String topic, List<Connector> all) {
    List<Connector> writers = writersAmong(all, topic);
    if (writers.isEmpty()) {
      return List.of(
          new Problem(
              "Kafka Connect has no Debezium connector that writes the topic " + topic,
              "add the connector, or correct the topic or the url under connect"));
    }
    List<Problem> problems = new ArrayList<>();
    for (Connector writer : writers) {
      if (!writer.isRunning()) {
        problems.add(
            new Problem(
                "the connector " + Names.quote(writer.name()) + " is not running",
                "read its status in Kafka Connect, and restart or resume it"));
      }
    }
    return problems;
  }

  /**
   * As {@link #settingsOf}, for the writers that run.
   *
   * @throws IOException also if a topic has none
   */
  Map<String, List<ConnectorSettings>> runningWriters(Secrets secrets, List<String> topics)
      throws IOException {
    List<Connector> all = connectors(new HttpService(address, secrets));
    Map<String, List<ConnectorSettings>> writers = new LinkedHashMap<>();
    for (String topic : topics) {
      List<ConnectorSettings> running =
          writersAmong(all, topic).stream()
              .filter(Connector::isRunning)
              .map(Connector::named)
              .toList();
      if (running.isEmpty()) {
        throw new IOException("no connector that writes " + topic + " is running");
      }
      writers.put(topic, running);
    }
    lastWriters =
        writers.values().stream()
            .flatMap(List::stream)
            .filter(ConnectorSettings::streams)
            .map(ConnectorSettings::name)
            .collect(Collectors.toUnmodifiableSet());
    return writers;
  }

  /**
   * All topics of changes that the writers of these have written.
   *
   * @throws IOException also if one is not running, or Connect does not track its topics
   */
  public List<String> topicsBeside(Secrets secrets, List<String> topics) throws IOException {
    HttpService connect = new HttpService(address, secrets);
    Set<String> written = new LinkedHashSet<>();
    for (String topic : topics) {
      for (Connector writer : requireWriters(connect, topic)) {
        if (!writer.isRunning() || writer.writtenTopics().isEmpty()) {
          throw new IOException("nothing shows that " + writer.name() + " writes its topics");
        }
        String heartbeats =
            writer.settings().getOrDefault("topic.heartbeat.prefix", "__debezium-heartbeat");
        writer.writtenTopics().stream()
            .filter(each -> writer.tables().captures(each) || !each.startsWith(heartbeats))
            .forEach(written::add);
      }
    }
    return List.copyOf(written);
  }

  /**
   * The names of the connectors that must run for changes to reach these topics.
   *
   * @param areShared whether several tables share a topic, so that no writer stands in for another
   * @throws IOException also if a topic has none
   */
  public Set<String> neededWriters(Secrets secrets, List<String> topics, boolean areShared)
      throws IOException {
    List<Connector> all = connectors(new HttpService(address, secrets));
    Set<String> names = new LinkedHashSet<>();
    for (String topic : topics) {
      List<Connector> writers = writersAmong(all, topic);
      if (writers.isEmpty()) {
        throw new IOException("it has no Debezium connector that writes " + topic);
      }
      writers.forEach(writer -> names.add(writer.name()));
      all.stream()
          .filter(each -> areShared && !each.isStopped() && each.writtenTopics().contains(topic))
          .forEach(writer -> names.add(writer.name()));
    }
    return names;
  }

  /** Says which of these connectors does not run, if any. */
  public Optional<String> idleAmong(Secrets secrets, Set<String> names) throws IOException {
    JsonNode all = new HttpService(address, secrets).getBelow("/connectors?expand=status");
    for (String name : names) {
      JsonNode status = all.path(name).path("status");
      if (!isRunning(status)) {
        String state =
            status.findValuesAsString("state").stream()
                .filter(each -> !each.equals("RUNNING"))
                .findFirst()
                .orElse(all.has(name) ? "without a task" : "gone");
        return Optional.of("Debezium's connector " + Names.quote(name) + " is " + state);
      }
    }
    return Optional.empty();
  }

  public boolean hasSeenWritersRun() {
    return !lastWriters.isEmpty();
  }

  /** Whether Connect answers, and those writers still run or have given way to others. */
  public boolean doWritersRun(Secrets secrets) {
    try {
      JsonNode all = new HttpService(address, secrets).getBelow("/connectors?expand=status");
      return lastWriters.stream()
          .allMatch(name ->
              (!all.isEmpty() && !all.has(name)) || isRunning(all.path(name).path("status")));
    } catch (IOException | InvalidInputException _) {
      return false;
    }
  }

  /** The GTIDs that the topics' writers have committed, as far as they have reached this time. */
  public List<String> gtidSetsSince(Secrets secrets, List<String> topics, long millis)
      throws IOException {
    HttpService connect = new HttpService(address, secrets);
    List<Connector> all = connectors(connect);
    List<String> sets = new ArrayList<>();
    for (Connector writer :
        topics.stream().flatMap(topic -> writersAmong(all, topic).stream()).distinct().toList()) {
      connect
          .getBelow("/connectors/" + HttpService.segment(writer.name()) + "/offsets")
          .findValues("offset")
          .stream()
          .filter(offset ->
              offset.hasNonNull("gtids") && offset.path("ts_sec").asLong(0) >= millis / 1000)
          .forEach(offset -> sets.add(offset.path("gtids").asString("")));
    }
    return sets;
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
            new Connector(
                name,
                settings,
                isRunning(status),
                status.at("/connector/state").asString("").equals("STOPPED"),
                writtenTopics(connect, name)));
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
