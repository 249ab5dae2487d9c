package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.RandomChildren.TAGS;
import static io.freshet.testbed.sources.RowHistories.ITEMS;
import static io.freshet.testbed.sources.RowHistories.STATS;
import static io.freshet.testbed.sources.RowHistories.TABLES;
import static io.freshet.testbed.sources.RowHistories.VERDICTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.Doubt;
import io.freshet.model.json.Json;
import io.freshet.testbed.Run;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.CapturedDatabase.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A database, Debezium, a broker and a node, with a writer and a reader that go on under faults.
 */
final class DebeziumTrial {
  /** What the sources' settings say. {@code -Dgiven=CONNECT,UNIQUE_IDS} replaces a test's own. */
  enum Given {
    CONNECT,
    LIVES,
    /** That no id is used again, which the application then keeps to. */
    UNIQUE_IDS
  }

  private enum Fault {
    CRASH_OF_CONNECT,
    CRASH_OF_THE_NODE,
    BLOCKING_SNAPSHOT,
    INCREMENTAL_SNAPSHOT,
    TRUNCATION_OF_A_GROUP,
    TRUNCATION_OF_THE_OWNER,
    MOVE_TO_LOWER_POSITIONS,
    MOVE_TO_HIGHER_POSITIONS,
    START_OVER,
    FAILOVER,
    ADDED_PARTITIONS,
    RETENTION,
    COMPACTION
  }

  private interface Step {
    void run() throws Exception;
  }

  private static final long SEED = Long.getLong("seed", 1);

  /** The later faults take two more minutes, so only {@code -Dall.faults} has them. */
  private static final Fault LAST_FAULT =
      Boolean.getBoolean("all.faults") ? Fault.COMPACTION : Fault.MOVE_TO_HIGHER_POSITIONS;

  private static final JsonNode EVERYTHING = Json.MAPPER.readTree("{\"limit\": 1000}");
  private static final Pattern STAMP = Pattern.compile("'stamp':(\\d+)");
  private static final List<String> SOURCES = List.of(ITEMS, STATS, VERDICTS, TAGS);

  private final RowHistories histories = new RowHistories();
  private final RandomChildren children = new RandomChildren(SEED);
  private final RandomChildren.Reads searchedTags = children.new Reads();
  private final RandomChildren.Reads stagedTags = children.new Reads();
  private final SplittableRandom random = new SplittableRandom(SEED);
  private final Set<String> unmarkedOldStats = ConcurrentHashMap.newKeySet();
  private final Set<Given> given;

  /** Whether the owner's source is as one that an upgrade or a restore has left in force. */
  private final boolean lacksLives;

  private final ChangesBehindRows doubts;
  private final JudgedReads searches;
  private final JudgedReads steps;
  private final RandomTables tables;
  private final Callable<CapturedDatabase> servers;
  private final Closer closer;
  private final KafkaBroker broker;
  private final TopicUpkeep topics;
  private final KafkaConnect connect;
  private final LocalCluster cluster;
  private final Http http;

  /** Reads the same topics, and shows each state, even one that no search would catch. */
  private final Rig rig;

  private CapturedDatabase database;
  private int connectors;
  private int partitions = 3;
  private int skippedLogFiles = 4;

  /** Only a node's crash may fail a search in any way. */
  private volatile boolean maySearchesFail;

  /** A connector that has skipped changes may close searches by a gap. */
  private volatile boolean hasSkippedChanges;

  /** Without lives, so may whatever can hide a reuse of an id, until an operator accepts that. */
  private volatile boolean mayHaveHiddenAReuse;

  private boolean hasFailedOver;

  /** Goes through the faults in an order that the seed chooses. */
  static void run(Callable<CapturedDatabase> servers, Path folder, Given... usual)
      throws Exception {
    String chosen = System.getProperty("given");
    Set<Given> given =
        chosen == null
            ? Set.of(usual)
            : Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(chosen)
                .map(Given::valueOf)
                .collect(Collectors.toSet());
    List<Fault> faults = new ArrayList<>(EnumSet.range(Fault.CRASH_OF_CONNECT, LAST_FAULT));
    faults.addAll(List.of(Fault.CRASH_OF_CONNECT, Fault.CRASH_OF_CONNECT, Fault.BLOCKING_SNAPSHOT));
    Collections.shuffle(faults, new Random(SEED));
    try (Closer closer = Closer.create()) {
      DebeziumTrial trial = new DebeziumTrial(given, servers, folder, closer);
      try {
        trial.undergo(faults);
      } catch (AssertionError | Exception failure) {
        trial.keepEvidenceIn(folder);
        throw failure;
      }
    }
  }

  /** A seed does not fix how the processes interleave, so a failure may not come again. */
  private void keepEvidenceIn(Path folder) throws IOException {
    Files.copy(connect.log(), folder.resolve("connect.log"));
    for (String topic : topics.topics()) {
      Files.write(
          folder.resolve(topic),
          broker.records(topic).stream()
              .map(each -> each.partition() + " " + each.offset() + " " + each.value())
              .toList());
    }
  }

  /**
   * @param closer takes every process that the trial starts
   */
  private DebeziumTrial(
      Set<Given> given, Callable<CapturedDatabase> servers, Path folder, Closer closer)
      throws Exception {
    this.given = given;
    this.servers = servers;
    this.closer = closer;
    lacksLives = !given.contains(Given.LIVES) && !given.contains(Given.UNIQUE_IDS);
    tables = new RandomTables(SEED, histories, children, !given.contains(Given.UNIQUE_IDS));
    broker = new KafkaBroker();
    closer.register(broker::close);
    connect =
        new KafkaConnect(
            broker,
            "offset.flush.interval.ms=" + random.nextInt(2_000, 30_000),
            "producer.metadata.max.age.ms=1000");
    closer.register(connect::close);
    database = newServer();
    for (int i = 0; i < 1000; i++) {
      tables.change();
    }
    tables.commit();
    topics = new TopicUpkeep(broker, SOURCES.stream().map(this::topicOf).toList());
    topics.topics().forEach(topic -> broker.createTopic(topic, partitions));
    doubts = new ChangesBehindRows(broker, topics.topics(), partitions);
    closer.register(doubts::close);
    searches = new JudgedReads(histories, given.contains(Given.LIVES), doubts);
    steps = new JudgedReads(histories, given.contains(Given.LIVES), doubts);
    String first =
        lacksLives
            ? "owner: items\ngroups: {items: {%s}}".formatted(groupOf(ITEMS))
            : yaml(SOURCES);
    cluster = LocalCluster.builder(folder).nodes(1).jvmOptions("-Xmx512m").yaml(first).start();
    closer.register(cluster::close);
    http = new Http(cluster.urls(), Duration.ofSeconds(30));
    closer.register(http::close);
    if (lacksLives) {
      restoreAsIfInForce(yaml(SOURCES), folder.resolve("backup"));
    }
    rig = new Rig(yaml(SOURCES), Files.createDirectory(folder.resolve("rig")));
    closer.register(rig::close);
  }

  /** No new configuration may lack lives, but one that was in force comes back with its backup. */
  private void restoreAsIfInForce(String yaml, Path backup) throws IOException {
    Run.of("backup %s --url %s".formatted(backup, cluster.url(0))).succeeded();
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(each -> each.endsWith("manifest.json")).toList()) {
        JsonNode manifest = Json.MAPPER.readTree(Files.readAllBytes(file));
        Files.writeString(file, manifest.asObject().put("yaml", yaml).toString());
      }
    }
    Run.of("restore %s --open-early --url %s".formatted(backup, cluster.url(0))).succeeded();
  }

  private void undergo(List<Fault> faults) throws Exception {
    rig.afterEachChange = change -> readStep(change.id().toString());
    rig.start();
    try (tables) {
      repeating(
          this::read,
          () -> {
            capture();
            for (Fault fault : faults) {
              System.out.println(Instant.now() + " " + fault);
              cause(fault);
              // Otherwise the next fault meets what this one has left undone.
              if (maySearchesFail || hasSkippedChanges || random.nextBoolean()) {
                awaitEqual();
              }
            }
            awaitEqual();
          });
    }
    requireRightReads();

    Rig.eventually(() -> {
      for (JsonNode source : http.get(0, "/v1/sources").require("list sources").path("sources")) {
        String name = source.path("name").asString();
        assertThat(lettersOf(name).findValuesAsString("reason")).isEmpty();
        // A gap's reason is the detail only of a source that would otherwise be running.
        boolean asks = lacksLives && source.path("detail").asString().contains("paths.life");
        assertThat(source.path("state").asString())
            .as("%s", source)
            .isEqualTo(asks ? "paused" : "running");
      }
    });
  }

  private void requireRightReads() {
    assertThat(searches.wrongById().values()).isEmpty();
    assertThat(steps.wrongById().values()).isEmpty();
    assertThat(searchedTags.wrong()).isEmpty();
    assertThat(stagedTags.wrong()).isEmpty();
    assertThat(unmarkedOldStats).as("items with an earlier one's stats").isEmpty();
  }

  private void cause(Fault fault) throws Exception {
    String[] all = SOURCES.toArray(String[]::new);
    if (Set.of(
            Fault.BLOCKING_SNAPSHOT,
            Fault.INCREMENTAL_SNAPSHOT,
            Fault.TRUNCATION_OF_THE_OWNER,
            Fault.COMPACTION)
        .contains(fault)) {
      mayHaveHiddenAReuse = true;
    }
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
      case START_OVER -> startOver(() -> {});
      case FAILOVER -> failOver();
      case ADDED_PARTITIONS ->
          writingDuring(() -> {
            partitions += 2;
            topics.growTo(partitions);
            doubts.follow(partitions);
            Tasks.sleep(Duration.ofSeconds(2));
          });
      case RETENTION ->
          writingDuring(() -> {
            doubts.catchUp();
            topics.dropWhatWasRead();
          });
      case COMPACTION -> compactUnread();
    }
  }

  /** Waits first, or Debezium could send an incremental snapshot's rows after their truncation. */
  private void truncate(Step truncation) throws Exception {
    awaitEqual();
    writingDuring(() -> {});
    truncation.run();
    writingDuring(() -> {});
  }

  private void compactUnread() throws Exception {
    maySearchesFail = true;
    cluster.kill(0);
    rig.stop();
    doubts.catchUp();
    topics.compactAfter(500);
    repeating(doubts::catchUp, () -> writingDuring(() -> Tasks.sleep(Duration.ofSeconds(8))));
    topics.compactAfter(Duration.ofDays(1).toMillis());
    writingDuring(() -> {
      rig.start();
      cluster.restart(0);
      cluster.awaitServing();
    });
    awaitEqual();
    topics.stopCompacting();
  }

  private void failOver() throws Exception {
    Step promotion =
        () -> {
          tables.close();
          database = database.promoteReplica();
          closer.register(database::close);
          tables.goOnIn(database);
        };
    if (database instanceof CapturedPostgres) {
      // A replica has no slot.
      startOver(promotion);
    } else {
      writingDuring(connect::kill);
      promotion.run();
      hasFailedOver = true;
      writingDuring(() -> connect.restartWith(connector(), database));
    }
  }

  private void move(int byLogFiles) throws Exception {
    skippedLogFiles += byLogFiles;
    startOver(() -> {
      try (CapturedDatabase _ = database) {
        database = newServer();
      }
    });
  }

  /** The last changes are never sent, so only the new connector's snapshot shows them. */
  private void startOver(Step meanwhile) throws Exception {
    awaitEqual();
    connect.remove(connector());
    for (int i = 0; i < 60; i++) {
      tables.changeUnlessTakenDown();
    }
    tables.commit();
    noteSkippedChanges();
    connectors++;
    meanwhile.run();
    capture();
  }

  private void noteSkippedChanges() {
    hasSkippedChanges = true;
    mayHaveHiddenAReuse = true;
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
    writingDuring(
        tables::changeUnlessTakenDown, () -> connect.capture(connector(), database, settings()));
    if (random.nextBoolean()) {
      noteSkippedChanges();
      writingDuring(tables::changeUnlessTakenDown, () -> connect.crash(connector()));
    }
    awaitEqual();
    // A stop in good order stores the offset.
    connect.remove(connector());
    connect.capture(connector(), database, settings());
  }

  private static Map<String, String> settings() {
    Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
    settings.put("topic.prefix", "shop");
    settings.put("incremental.snapshot.chunk.size", "100");
    return settings;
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
    boolean mayFail = maySearchesFail;
    boolean mayClose = hasSkippedChanges;
    Http.Reply reply = http.post(0, "/v1/search", EVERYTHING);
    if (!reply.isOk()) {
      boolean isClosed =
          reply.status() == 503 && reply.toString().contains("searches and gets are closed");
      assertThat(
              mayFail
                  || maySearchesFail
                  || (isClosed && (mayClose || hasSkippedChanges || isClosedForALife())))
          .as("a search may fail at %s: %s", Instant.now(), reply)
          .isTrue();
      if (onlyAsksForALife()) {
        var _ = http.post(0, "/v1/sources/items/accept-gap", Json.MAPPER.createObjectNode());
      }
      return reply;
    }
    JsonNode found = reply.json();
    Map<String, JsonNode> hits = new HashMap<>();
    found.path("hits").forEach(hit -> hits.put(hit.path("id").asString(), hit));
    boolean isMarked = lacksLives && found.path("stale_sources").toString().contains(ITEMS);
    for (String id : Set.copyOf(Sets.union(hits.keySet(), Set.copyOf(histories.ids())))) {
      JsonNode hit = hits.get(id);
      searches.add(id, hit == null ? Map.of() : stampsOf(hit));
      if (!isMarked && searches.showsOldStats(id)) {
        unmarkedOldStats.add(id);
      }
      if (hit == null) {
        searchedTags.noteAbsent(id);
      } else {
        JsonNode tags = hit.path("groups").path(TAGS);
        searchedTags.add(
            id, tags.has("pending") ? List.of(JudgedReads.PENDING) : listedIn(tags.path("fields")));
      }
    }
    return reply;
  }

  private boolean isClosedForALife() {
    List<String> gaps =
        sources()
            .valueStream()
            .flatMap(source -> source.path("gaps").valueStream())
            .map(JsonNode::toString)
            .toList();
    return lacksLives
        && mayHaveHiddenAReuse
        && gaps.size() == 1
        && gaps.getFirst().contains("paths.life");
  }

  private static List<Long> listedIn(JsonNode fields) {
    return fields.path("stamp").valueStream().map(JsonNode::asLong).toList();
  }

  private static Map<String, Long> stampsOf(JsonNode hit) {
    Map<String, Long> stamps = new TreeMap<>();
    hit.path("groups")
        .forEachEntry((table, group) -> {
          if (TABLES.contains(table) && (group.has("pending") || !group.path("fields").isEmpty())) {
            stamps.put(table, group.at("/fields/stamp").asLong(JudgedReads.PENDING));
          }
        });
    return stamps;
  }

  private void readStep(String id) {
    if (!histories.ids().contains(id) && !rig.isServed(id)) {
      // It is a child's own row.
      return;
    }
    if (!rig.isServed(id)) {
      steps.add(id, Map.of());
      stagedTags.noteAbsent(id);
      return;
    }
    Map<String, Long> stamps = new TreeMap<>();
    for (String table : TABLES) {
      String shown = rig.shown(id, table);
      Matcher stamp = STAMP.matcher(shown);
      if (stamp.find() || shown.equals("pending")) {
        stamps.put(table, stamp.hasMatch() ? Long.parseLong(stamp.group(1)) : JudgedReads.PENDING);
      }
    }
    steps.add(id, stamps);
    if (steps.showsOldStats(id) && !(lacksLives && rigAsksForALife())) {
      unmarkedOldStats.add(id);
    }
    String tags = rig.shown(id, TAGS).replace("absent", "{}").replace('\'', '"');
    stagedTags.add(
        id,
        tags.equals("pending")
            ? List.of(JudgedReads.PENDING)
            : listedIn(Json.MAPPER.readTree(tags)));
  }

  private boolean rigAsksForALife() {
    try {
      return rig.gaps().stream().anyMatch(gap -> gap.kind() == Doubt.REUSED_IDS);
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private void awaitEqual() {
    Rig.eventually(() -> {
      connect.assertAlive(connector());
      answerForConnect("Debezium's snapshot is still on its way");
      if (hasFailedOver) {
        answerForConnect("if Debezium went on from its offsets");
        if (database instanceof CapturedMySql server && server.isMariaDb) {
          sayYesTo("if the failover lost nothing");
        }
      }
      if (doubts.haveAllOf(histories)) {
        answerForConnect("If it has sent every change");
      }
      Http.Reply reply = read();
      assertThat(reply.isOk()).as(() -> reply + " " + sources()).isTrue();
      assertThat(searches.differences()).as(() -> sources().toString()).isEmpty();
      assertThat(searchedTags.differences()).as(() -> sources().toString()).isEmpty();
      assertThat(steps.differences()).as(() -> rig.sources.status().join().toString()).isEmpty();
      assertThat(stagedTags.differences())
          .as(() -> rig.sources.status().join().toString())
          .isEmpty();
      answerForConnect("once Debezium's snapshot is done");
      assertThat(reply.json().path("stale_sources").valueStream().map(JsonNode::asString))
          .as(() -> sources().toString())
          .isEqualTo(onlyAsksForALife() ? List.of(ITEMS) : List.of());
    });
    doubts.noteCurrent();
    maySearchesFail = false;
    hasSkippedChanges = false;
    requireRightReads();
  }

  /** Whether the owner's source is current, but for a gap that a life would end. */
  private boolean onlyAsksForALife() {
    return lacksLives
        && sources()
            .valueStream()
            .anyMatch(source ->
                source.path("name").asString().equals(ITEMS)
                    && source.path("lag_ms").asLong(Long.MAX_VALUE) <= 5000
                    && source.path("gaps").size() == 1
                    && source.path("gaps").toString().contains("paths.life"));
  }

  /** Answers what Connect would have answered, and no other question. */
  private void answerForConnect(String question) {
    if (!given.contains(Given.CONNECT)) {
      sayYesTo(question);
    }
  }

  private void sayYesTo(String question) {
    for (JsonNode source : sources()) {
      String name = source.path("name").asString();
      if ((source + " " + lettersOf(name)).contains(question)) {
        var _ = http.post(0, "/v1/sources/" + name + "/resume", Json.MAPPER.createObjectNode());
      }
    }
    for (String name : SOURCES) {
      if ((rig.status(name) + " " + rig.letters(name)).contains(question)) {
        // A later change may have settled it meanwhile.
        rig.sources.resume(name).exceptionally(_ -> null).join();
      }
    }
  }

  private JsonNode sources() {
    Http.Reply reply = http.get(0, "/v1/sources");
    return reply.isOk() ? reply.json().path("sources") : Json.MAPPER.missingNode();
  }

  private JsonNode lettersOf(String source) {
    return http.get(0, "/v1/sources/" + source + "/dead-letters").json();
  }

  private String connector() {
    return "server" + connectors;
  }

  private String topicOf(String table) {
    return "shop." + database.qualified(table);
  }

  private String yaml(List<String> names) {
    StringBuilder groups = new StringBuilder("owner: items\ngroups:\n");
    StringBuilder sources = new StringBuilder("sources:\n");
    for (String table : names) {
      groups.append("  %s: {%s}\n".formatted(table, groupOf(table)));
      sources.append(
          "  %s: {type: kafka, brokers: \"%s\", topic: %s, group: %1$s, format: debezium, unchecked: true%s%s}\n"
              .formatted(
                  table,
                  broker.address(),
                  topicOf(table),
                  settingsOf(table),
                  given.contains(Given.CONNECT)
                      ? ", connect: {url: '" + connect.url() + "'}"
                      : ""));
    }
    return groups.append(sources).toString();
  }

  private static String groupOf(String table) {
    return switch (table) {
      case TAGS -> "fields: {stamp: long}";
      case VERDICTS ->
          "fields: {born: long, stamp: long, state: keyword}, hide_when: {state: taken_down}";
      default -> "fields: {born: long, stamp: long}";
    };
  }

  private String settingsOf(String table) {
    if (table.equals(TAGS)) {
      return ", many: true, paths: {id: after.item}";
    }
    if (given.contains(Given.LIVES)) {
      return ", paths: {life: after.born}";
    }
    return table.equals(ITEMS) && !lacksLives ? ", reuses_ids: false" : "";
  }
}
