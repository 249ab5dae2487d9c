package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.JsonNode;

/**
 * A real database, Debezium, a broker and a node, while changes are kept from Debezium at random.
 * Each search is judged, and in the end the index must equal the tables.
 */
final class ComparisonTrial {
  private static final long SEED = Long.getLong("seed", 1);
  private static final Duration LENGTH = Duration.ofSeconds(Long.getLong("seconds", 12));

  /** Stands for the five minutes. */
  private static final int LIMIT_SECONDS = 15;

  /** How much later than its gap a reply may name a source. */
  private static final Duration PROMISED = Duration.ofSeconds(5);

  private static final String CONNECTOR = "trial";
  private static final JsonNode EVERYTHING = Json.MAPPER.readTree("{\"limit\": 1000}");
  private static final List<String> SOURCES =
      List.of("videos", "stats", "verdicts", "creators", "tags");

  /** The owner has two tables, which share a topic. */
  private static final List<String> TABLES =
      List.of("videos_a", "videos_b", "stats", "verdicts", "creators", "tags");

  private static final int CREATORS = 12;

  private enum Loss {
    UNLOGGED,
    /** The connector is stopped, and its offset or its slot is moved on. */
    SKIPPED,
    /** A table is replaced by a changed copy, or rewritten in place. */
    MIGRATED,
    /** The broker drops events while the node is down. */
    DROPPED
  }

  /** Since when a row hides an item, and the source that has to tell. */
  private record Takedown(String source, long sinceNanos) {}

  private final Random random = new Random(SEED);
  private final ComparedServers servers;
  private final CapturedDatabase database;
  private final boolean isMySql;
  private final LocalCluster cluster;
  private final Http http;
  private final List<Integer> living = new ArrayList<>();
  private final Map<String, Takedown> takedowns = new ConcurrentHashMap<>();
  private final Map<String, Long> highestSeen = new HashMap<>();
  private final Set<String> wrong = ConcurrentHashMap.newKeySet();
  private int nextId;
  private long stamp;

  static void run(String kind, Path folder) throws Exception {
    try (Closer closer = Closer.create()) {
      new ComparisonTrial(kind, folder, closer).undergo();
    }
  }

  private ComparisonTrial(String kind, Path folder, Closer closer) throws Exception {
    servers = new ComparedServers();
    closer.register(servers::close);
    database = servers.database(kind);
    isMySql = database instanceof CapturedMySql;
    database.execute(
        """
        create table creators (id int primary key, state varchar(9), stamp bigint);
        create table videos_a (id int primary key, creator int, stamp bigint);
        create table videos_b (id int primary key, creator int, stamp bigint);
        create table verdicts (id int primary key, state varchar(9), stamp bigint);
        create table stats (id int primary key, stamp bigint);
        create table lists (id int primary key);
        create table tags (video int, list int, stamp bigint, primary key (video, list));
        insert into lists values (0), (1), (2), (3)
        """);
    for (int creator = 0; creator < CREATORS; creator++) {
      database.execute("insert into creators values (%d, 'fine', 0)".formatted(creator));
    }
    database.execute(
        IntStream.range(0, 150).mapToObj(_ -> insertion()).collect(Collectors.joining(";")));
    SOURCES.forEach(source -> servers.broker.createTopic(topic(source), 2));
    capture();
    // With an even seed, the database is idle whenever the trial waits.
    if (SEED % 2 == 1) {
      closer.register(ComparedServers.keepBusy(database)::close);
    }
    cluster = LocalCluster.builder(folder).nodes(1).jvmOptions("-Xmx512m").yaml(yaml()).start();
    closer.register(cluster::close);
    http = new Http(cluster.urls(), Duration.ofSeconds(30));
    closer.register(http::close);
  }

  private void capture() {
    servers.capture(
        CONNECTOR,
        database,
        Map.of(
            "transforms", "route",
            "transforms.route.type", "org.apache.kafka.connect.transforms.RegexRouter",
            "transforms.route.regex", "(.*videos)_.",
            "transforms.route.replacement", "$1"),
        TABLES.toArray(String[]::new));
  }

  private String topic(String source) {
    return ComparedServers.topic(CONNECTOR, database, source);
  }

  private String yaml() {
    Map<String, String> more =
        Map.of(
            "videos", ", reuses_ids: false, shared_ids: false, tables: [videos_a, videos_b]",
            "tags", ", many: true, paths: {id: after.video}");
    return """
    owner: videos
    groups:
      videos: {fields: {creator: keyword, stamp: long}}
      stats: {fields: {stamp: long}}
      verdicts: {fields: {state: keyword, stamp: long}, hide_when: {state: down}}
      creators: {link: videos.creator, fields: {state: keyword, stamp: long}, hide_when: {state: down}}
      tags: {fields: {stamp: long}}
    sources:
    """
        + SOURCES.stream()
            .map(source ->
                "  %s: {%s, group: %1$s, database: {url: '%s', compare_hiding_seconds: %d, compare_all_seconds: 20}%s}\n"
                    .formatted(
                        source,
                        servers.source(CONNECTOR, database, source),
                        database.url(),
                        LIMIT_SECONDS,
                        more.getOrDefault(source, "")))
            .collect(Collectors.joining());
  }

  private void undergo() throws Exception {
    awaitEqual();
    AtomicBoolean isOver = new AtomicBoolean();
    try (Tasks reader = new Tasks()) {
      reader.start(() -> {
        while (!isOver.get()) {
          var _ = search();
          Tasks.sleep(Duration.ofMillis(50));
        }
      });
      try {
        List<Loss> losses = new ArrayList<>();
        for (Stopwatch run = Stopwatch.createStarted();
            !losses.isEmpty() || run.elapsed().compareTo(LENGTH) < 0; ) {
          if (losses.isEmpty()) {
            losses.addAll(List.of(Loss.values()));
            losses.addAll(List.of(Loss.UNLOGGED, Loss.UNLOGGED));
            Collections.shuffle(losses, random);
          }
          for (int i = random.nextInt(20, 200); i > 0; i--) {
            commit(1, database::execute);
          }
          cause(losses.removeLast());
        }
        awaitEqual();
      } finally {
        isOver.set(true);
      }
    }
    assertThat(wrong).as("with -Dseed=%d", SEED).isEmpty();
  }

  private void cause(Loss loss) throws Exception {
    System.out.println(Instant.now() + " " + loss);
    switch (loss) {
      case UNLOGGED ->
          commit(
              12,
              sql -> ComparedServers.unlogged(CONNECTOR, database, String.join(", ", TABLES), sql));
      case SKIPPED -> {
        servers.remove(CONNECTOR);
        commit(
            12,
            sql -> {
              if (isMySql) {
                // MariaDB logs no cascade, and this one is gone before any check can see it.
                int list = random.nextInt(4);
                database.execute(
                    """
                    alter table tags add constraint of_list foreign key (list) references lists (id) on delete cascade;
                    delete from lists where id = %d; insert into lists values (%1$d);
                    alter table tags drop foreign key of_list
                    """
                        .formatted(list));
                ComparedServers.unlogged(CONNECTOR, database, "", sql);
              } else {
                database.execute(sql);
                Rig.eventually(() ->
                    assertThatCode(() ->
                            database.execute(
                                "select pg_replication_slot_advance('%s', pg_current_wal_lsn())"
                                    .formatted(CONNECTOR)))
                        .doesNotThrowAnyException());
              }
            });
        capture();
      }
      case MIGRATED -> {
        long next = ++stamp;
        database.execute(
            isMySql
                ? """
                create table copy like stats; insert into copy select id, %d from stats where id %% 7 > 0;
                rename table stats to former, copy to stats; drop table former
                """
                    .formatted(next)
                : "alter table stats alter stamp type bigint using " + next);
      }
      case DROPPED -> {
        cluster.kill(0);
        commit(30, database::execute);
        try (Admin admin = servers.broker.admin()) {
          String topic = topic(SOURCES.get(random.nextInt(SOURCES.size())));
          Tasks.sleep(Duration.ofSeconds(1));
          admin
              .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
              .all()
              .get();
        }
        cluster.restart(0);
        cluster.awaitServing();
      }
    }
  }

  /** A takedown counts from its commit, and no longer once its end is under way. */
  private void commit(int changes, Consumer<String> execute) {
    Map<String, String> begun = new HashMap<>();
    execute.accept(
        IntStream.range(0, changes).mapToObj(_ -> change(begun)).collect(Collectors.joining(";")));
    begun.forEach(
        (row, source) -> takedowns.putIfAbsent(row, new Takedown(source, System.nanoTime())));
  }

  private String change(Map<String, String> begun) {
    // A few items are far busier than the rest.
    int id = living.get((int) (Math.pow(random.nextDouble(), 3) * living.size()));
    int list = random.nextInt(4);
    int choice = random.nextInt(100);
    stamp++;
    if (choice < 6) {
      return insertion();
    }
    if (choice < 11) {
      living.removeIf(each -> each == id);
      begun.put("videos " + id, "videos");
      return "delete from %s where id = %d".formatted(tableOf(id), id);
    }
    if (choice < 31) {
      boolean isBan = choice < 14;
      String table = isBan ? "creators" : "verdicts";
      int row = isBan ? random.nextInt(CREATORS) : id;
      boolean hides = random.nextInt(isBan ? 4 : 2) == 0;
      if (hides) {
        begun.put(table + " " + row, table);
      } else {
        begun.remove(table + " " + row);
        takedowns.remove(table + " " + row);
      }
      String values = "%d, '%s', %d".formatted(row, hides ? "down" : "fine", stamp);
      return !isBan && !hides && random.nextBoolean()
          ? "delete from verdicts where id = " + row
          : upsert(table, values, "id", "state = '%s', ".formatted(hides ? "down" : "fine"));
    }
    if (choice < 55) {
      return "update %s set stamp = %d where id = %d".formatted(tableOf(id), stamp, id);
    }
    if (choice < 75) {
      return upsert("stats", id + ", " + stamp, "id", "");
    }
    if (choice < 92) {
      return upsert("tags", id + ", " + list + ", " + stamp, "video, list", "");
    }
    return choice < 96
        ? "delete from stats where id = " + id
        : "delete from tags where video = " + id;
  }

  private String upsert(String table, String values, String key, String others) {
    return "insert into %s values (%s) on %s %sstamp = %d"
        .formatted(
            table,
            values,
            isMySql ? "duplicate key update" : "conflict (" + key + ") do update set",
            others,
            stamp);
  }

  private String insertion() {
    int id = nextId++;
    living.add(id);
    return "insert into %s values (%d, %d, %d)".formatted(tableOf(id), id, id % CREATORS, stamp);
  }

  private static String tableOf(int id) {
    return id % 2 == 0 ? "videos_a" : "videos_b";
  }

  /** No value goes back, and no item is served unmarked for longer than the limit. */
  private synchronized JsonNode search() {
    long overdueSince = System.nanoTime() - PROMISED.plusSeconds(LIMIT_SECONDS).toNanos();
    Http.Reply reply = http.post(0, "/v1/search", EVERYTHING);
    JsonNode found = reply.isOk() ? reply.json() : Json.MAPPER.missingNode();
    Set<String> named =
        found
            .path("stale_sources")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.toSet());
    for (JsonNode hit : found.path("hits")) {
      int id = Integer.parseInt(hit.path("id").asString());
      for (String row : List.of("videos " + id, "verdicts " + id, "creators " + id % CREATORS)) {
        Takedown takedown = takedowns.get(row);
        if (takedown != null
            && takedown.sinceNanos() - overdueSince < 0
            && !named.contains(takedown.source())) {
          wrong.add("%d is served unmarked in spite of %s".formatted(id, row));
        }
      }
      for (String group : List.of("videos", "stats", "verdicts", "creators")) {
        long seen = hit.at("/groups/" + group + "/fields/stamp").asLong(-1);
        if (seen >= 0 && seen < highestSeen.merge(group + " " + id, seen, Math::max)) {
          wrong.add("%s of %d went back to %d".formatted(group, id, seen));
        }
      }
    }
    return found;
  }

  private void awaitEqual() throws SQLException {
    Map<String, String> expected = expected();
    Rig.eventually(() -> {
      JsonNode sources = http.get(0, "/v1/sources").require("list sources").path("sources");
      for (JsonNode source : sources) {
        // It is the one yes that a source with a database asks for.
        if (source.path("gaps").toString().contains("stay hidden or deleted")
            && source.path("gaps").size() == 1) {
          var _ =
              http.post(
                  0,
                  "/v1/sources/" + source.path("name").asString() + "/resume",
                  Json.MAPPER.createObjectNode());
          Tasks.sleep(Duration.ofSeconds(1));
        }
      }
      JsonNode found = search();
      Map<String, String> served = new TreeMap<>();
      found.path("hits").forEach(hit -> served.put(hit.path("id").asString(), stampsOf(hit)));
      assertThat(Maps.difference(expected, served).areEqual())
          .as(() -> Maps.difference(expected, served) + " " + sources)
          .isTrue();
      assertThat(found.path("stale_sources")).as(sources::toString).isEmpty();
    });
  }

  private static String stampsOf(JsonNode hit) {
    return SOURCES.stream()
        .map(group ->
            hit.at("/groups/" + group + "/fields/stamp").toString().replaceAll("[\\[\\]]", ""))
        .collect(Collectors.joining(" "));
  }

  private Map<String, String> expected() throws SQLException {
    Map<String, String> items = new TreeMap<>();
    try (Connection connection = database.connect()) {
      Map<String, List<String>> tags = new HashMap<>();
      var _ =
          Database.query(
              connection,
              "select video, stamp from tags order by list",
              row ->
                  tags.computeIfAbsent(row.getString(1), _ -> new ArrayList<>())
                      .add(row.getString(2)));
      var _ =
          Database.query(
              connection,
              """
              select v.id, v.stamp, s.stamp, d.stamp, c.stamp
              from (select * from videos_a union all select * from videos_b) v
              join creators c on c.id = v.creator left join stats s on s.id = v.id left join verdicts d on d.id = v.id
              where c.state <> 'down' and coalesce(d.state, '') <> 'down'
              """,
              row -> {
                StringJoiner stamps = new StringJoiner(" ");
                for (int column = 2; column <= 5; column++) {
                  stamps.add(Strings.nullToEmpty(row.getString(column)));
                }
                stamps.add(String.join(",", tags.getOrDefault(row.getString(1), List.of())));
                items.put(row.getString(1), stamps.toString());
                return stamps;
              });
    }
    return items;
  }
}
