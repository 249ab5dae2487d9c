package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.RowHistories.ITEMS;
import static io.freshet.testbed.sources.RowHistories.STATS;
import static io.freshet.testbed.sources.RowHistories.TABLES;
import static io.freshet.testbed.sources.RowHistories.VERDICTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.CapturedDatabase.Snapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * A database, Debezium, a broker and a node, with a writer and a reader that go on under faults.
 */
final class DebeziumTrial {
  enum Fault {
    CRASH_OF_CONNECT,
    CRASH_OF_THE_NODE,
    BLOCKING_SNAPSHOT,
    INCREMENTAL_SNAPSHOT,
    TRUNCATION_OF_A_GROUP,
    TRUNCATION_OF_THE_OWNER,
    MOVE_TO_LOWER_POSITIONS,
    MOVE_TO_HIGHER_POSITIONS
  }

  private interface Step {
    void run() throws Exception;
  }

  private static final JsonNode EVERYTHING = Json.MAPPER.readTree("{\"limit\": 1000}");
  private static final Pattern STAMP = Pattern.compile("'stamp':(\\d+)");

  private final RowHistories histories = new RowHistories();
  private final JudgedReads searches;
  private final JudgedReads steps;
  private final SplittableRandom random;
  private final RandomTables tables;
  private final Callable<CapturedDatabase> servers;

  private final boolean namesConnect;

  /** How many states each id's rows had had when the index last equalled the database. */
  private final Map<String, Integer> statesWhenEqual = new ConcurrentHashMap<>();

  /** Only a change beside a snapshot may withhold its row. */
  private volatile boolean hasSnapshotSince;

  private final Closer closer;
  private final KafkaBroker broker;
  private final KafkaConnect connect;
  private final LocalCluster cluster;
  private final Http http;

  /** Reads the same topics, and shows each state, even one that no search would catch. */
  private final Rig rig;

  private CapturedDatabase database;
  private int moves;
  private int skippedLogFiles = 4;

  /** Only a node's crash and a move of the database may fail a search. */
  private volatile boolean maySearchesFail;

  /**
   * @param closer takes every process that the trial starts
   */
  DebeziumTrial(
      long seed,
      boolean namesConnect,
      Callable<CapturedDatabase> servers,
      Path folder,
      Closer closer)
      throws Exception {
    this.namesConnect = namesConnect;
    this.servers = servers;
    this.closer = closer;
    searches = new JudgedReads(histories, true);
    steps = new JudgedReads(histories, true);
    random = new SplittableRandom(seed);
    tables = new RandomTables(seed, histories);
    broker = new KafkaBroker();
    closer.register(broker::close);
    connect = new KafkaConnect(broker, "offset.flush.interval.ms=" + random.nextInt(2_000, 30_000));
    closer.register(connect::close);
    database = newServer();
    for (int i = 0; i < 1000; i++) {
      tables.change();
    }
    tables.commit();
    TABLES.forEach(table -> broker.createTopic(topicOf(table), 3));
    cluster = LocalCluster.builder(folder).nodes(1).jvmOptions("-Xmx512m").yaml(yaml()).start();
    closer.register(cluster::close);
    http = new Http(cluster.urls(), Duration.ofSeconds(30));
    closer.register(http::close);
    rig = new Rig(yaml(), Files.createDirectory(folder.resolve("rig")));
    closer.register(rig::close);
  }

  void run(List<Fault> faults) throws Exception {
    rig.afterEachChange = change -> readStep(change.id());
    rig.start();
    try (tables) {
      repeating(
          this::read,
          () -> {
            capture();
            for (Fault fault : faults) {
              System.out.println(fault);
              cause(fault);
              // Otherwise the next fault meets what this one has left undone.
              if (maySearchesFail || random.nextBoolean()) {
                awaitEqual();
              }
            }
            awaitEqual();
          });
    }
    for (JudgedReads reads : List.of(searches, steps)) {

      assertThat(reads.wrongById().values()).isEmpty();
      assertThat(reads.idsThatShowedOldStats()).isEmpty();
    }

    Rig.eventually(() -> {
      for (JsonNode source : http.get(0, "/v1/sources").require("list sources").path("sources")) {
        String letters = "/v1/sources/" + source.path("name").asString() + "/dead-letters";
        assertThat(http.get(0, letters).json().findValuesAsString("reason")).isEmpty();

        assertThat(source.path("state").asString()).as("%s", source).isEqualTo("running");
      }
    });
  }

  private void cause(Fault fault) throws Exception {
    String[] all = TABLES.toArray(String[]::new);
    hasSnapshotSince |= fault == Fault.BLOCKING_SNAPSHOT;
    switch (fault) {
      case CRASH_OF_CONNECT ->
          writingDuring(() -> {
            connect.kill();
            connect.restart();
          });
      case CRASH_OF_THE_NODE ->
          writingDuring(() -> {
            maySearchesFail = true;
            cluster.kill(0);
            cluster.restart(0);
            cluster.awaitServing();
          });
      case BLOCKING_SNAPSHOT -> writingDuring(() -> database.signal(Snapshot.BLOCKING, all));
      case INCREMENTAL_SNAPSHOT -> writingDuring(() -> database.signal(Snapshot.INCREMENTAL, all));
      case TRUNCATION_OF_A_GROUP -> truncate(() -> tables.truncate(STATS));
      case TRUNCATION_OF_THE_OWNER -> truncate(tables::emptyAll);
      case MOVE_TO_LOWER_POSITIONS -> move(-2);
      case MOVE_TO_HIGHER_POSITIONS -> move(2);
    }
  }

  /** Waits first, or Debezium could send an incremental snapshot's rows after their truncation. */
  private void truncate(Step truncation) throws Exception {
    awaitEqual();
    writingDuring(() -> {});
    truncation.run();
    writingDuring(() -> {});
  }

  /** The old server's last changes are never sent, so only the new one's snapshot shows them. */
  private void move(int byLogFiles) throws Exception {
    awaitEqual();
    connect.remove(connector());
    for (int i = 0; i < 60; i++) {
      tables.changeUnlessTakenDown();
    }
    tables.commit();
    maySearchesFail = true;
    moves++;
    skippedLogFiles += byLogFiles;
    try (CapturedDatabase _ = database) {
      database = newServer();
    }
    capture();
  }

  private CapturedDatabase newServer() throws Exception {
    CapturedDatabase server = servers.call();
    closer.register(server::close);
    for (int i = 0; i < skippedLogFiles; i++) {
      server.beginNextLogFile();
    }
    tables.moveTo(server);
    return server;
  }

  /**
   * A connector that crashes before it has stored an offset takes a second snapshot, and never
   * sends the changes between the two.
   */
  private void capture() throws Exception {
    hasSnapshotSince = true;
    Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
    settings.put("topic.prefix", "shop");
    settings.put("incremental.snapshot.chunk.size", "100");
    writingDuring(
        tables::changeUnlessTakenDown, () -> connect.capture(connector(), database, settings));
    if (random.nextBoolean()) {
      writingDuring(tables::changeUnlessTakenDown, () -> connect.crash(connector()));
    }
    awaitEqual();
    // A stop in good order stores the offset.
    connect.remove(connector());
    connect.capture(connector(), database, settings);
  }

  private void writingDuring(Step step) throws Exception {
    writingDuring(tables::change, step);
  }

  private void writingDuring(Runnable change, Step step) throws Exception {
    repeating(
        change,
        () -> {
          Tasks.sleep(Duration.ofMillis(200));
          step.run();
          Tasks.sleep(Duration.ofMillis(random.nextInt(200, 2_000)));
        });
    tables.commit();
  }

  private static void repeating(Runnable action, Step meanwhile) throws Exception {
    AtomicBoolean isOver = new AtomicBoolean();
    try (Tasks tasks = new Tasks()) {
      tasks.start(() -> {
        while (!isOver.get()) {
          action.run();
          Tasks.sleep(Duration.ofMillis(5));
        }
      });
      try {
        meanwhile.run();
      } finally {
        isOver.set(true);
      }
    }
  }

  private synchronized Http.Reply read() {
    Http.Reply reply = http.post(0, "/v1/search", EVERYTHING);
    if (reply.isOk()) {
      Map<String, Map<String, Long>> served = new HashMap<>();
      histories.ids().forEach(id -> served.put(id, Map.of()));
      reply
          .json()
          .path("hits")
          .forEach(hit -> served.put(hit.path("id").asString(), stampsOf(hit)));
      served.forEach((id, stamps) -> {
        boolean mayBeInDoubt =
            hasSnapshotSince && statesOf(id) != statesWhenEqual.getOrDefault(id, 0);
        searches.add(id, stamps, mayBeInDoubt ? Set.copyOf(TABLES) : Set.of());
      });
    } else {
      assertThat(maySearchesFail).as("a search may fail: %s", reply).isTrue();
    }
    return reply;
  }

  private static Map<String, Long> stampsOf(JsonNode hit) {
    Map<String, Long> stamps = new TreeMap<>();
    hit.path("groups")
        .forEachEntry((table, group) -> {
          if (group.has("pending") || !group.path("fields").isEmpty()) {
            stamps.put(table, group.at("/fields/stamp").asLong(JudgedReads.PENDING));
          }
        });
    return stamps;
  }

  private void readStep(ItemId item) {
    String id = item.toString();
    Map<String, Long> stamps = new TreeMap<>();
    for (String table : TABLES) {
      String shown = rig.shown(id, table);
      Matcher stamp = STAMP.matcher(shown);
      if (stamp.find() || shown.equals("pending")) {
        stamps.put(table, stamp.hasMatch() ? Long.parseLong(stamp.group(1)) : JudgedReads.PENDING);
      }
    }
    boolean isServed =
        stamps.containsKey(ITEMS) && !rig.shown(id, VERDICTS).matches("pending|.*taken_down.*");
    Set<String> inDoubt =
        TABLES.stream()
            .filter(table -> hasSnapshotSince && rig.cell(id, table).isInDoubt())
            .collect(Collectors.toSet());
    steps.add(id, (isServed && !rig.cell(id, ITEMS).hidesInDoubt()) ? stamps : Map.of(), inDoubt);
  }

  private int statesOf(String id) {
    return TABLES.stream().mapToInt(table -> histories.of(table, id).size()).sum();
  }

  private void awaitEqual() {
    Rig.eventually(() -> {
      connect.assertAlive(connector());
      sayYesTo("Debezium's snapshot is still on its way");
      Http.Reply reply = read();
      assertThat(reply.isOk()).as("%s", reply).isTrue();
      assertThat(searches.differences())
          .as(() -> http.get(0, "/v1/sources").json().toString())
          .isEmpty();
      assertThat(steps.differences()).as(() -> rig.sources.status().join().toString()).isEmpty();
      sayYesTo("once Debezium's snapshot is done");
      assertThat(reply.json().path("stale_sources").valueStream().map(JsonNode::asString))
          .isEmpty();
    });
    hasSnapshotSince = false;
    histories.ids().forEach(id -> statesWhenEqual.put(id, statesOf(id)));
    maySearchesFail = false;
  }

  /** Answers what Connect would have answered, and no other question. */
  private void sayYesTo(String question) {
    if (namesConnect) {
      return;
    }
    for (JsonNode source : http.get(0, "/v1/sources").json().path("sources")) {
      String path = "/v1/sources/" + source.path("name").asString();
      if ((source + " " + http.get(0, path + "/dead-letters").json()).contains(question)) {
        var _ = http.post(0, path + "/resume", Json.MAPPER.createObjectNode());
      }
    }
    for (String table : TABLES) {
      if (rig.letters(table).toString().contains(question)) {
        // A later change may have settled it meanwhile.
        rig.sources.resume(table).exceptionally(_ -> null).join();
      }
    }
  }

  private String connector() {
    return "server" + moves;
  }

  private String topicOf(String table) {
    return "shop." + database.qualified(table);
  }

  private String yaml() {
    StringBuilder yaml =
        new StringBuilder(
            """
            owner: items
            groups:
              items: {fields: {born: long, stamp: long}}
              stats: {fields: {born: long, stamp: long}}
              verdicts:
                fields: {born: long, stamp: long, state: keyword}
                hide_when: {state: taken_down}
            sources:
            """);
    for (String table : TABLES) {
      yaml.append(
          "  %s: {type: kafka, brokers: \"%s\", topic: %s, group: %1$s, format: debezium, paths: {life: after.born}%s}\n"
              .formatted(
                  table,
                  broker.address(),
                  topicOf(table),
                  namesConnect ? ", connect: {url: '" + connect.url() + "'}" : ""));
    }
    return yaml.toString();
  }
}
