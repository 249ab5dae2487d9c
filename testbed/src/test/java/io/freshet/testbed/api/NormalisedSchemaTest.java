package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What {@code init} drafts for a real schema follows random transactions through crashes. */
@Timeout(900)
class NormalisedSchemaTest {
  private static final String DATABASE = PostgresServer.DATABASE;
  private static final Map<String, List<String>> LISTS =
      Map.of(
          "tags", List.of("tag"),
          "offers", List.of("country", "price"),
          "captions", List.of("starts", "line"),
          "blocks", List.of("region"),
          "parts", List.of("edition"),
          "votes", List.of("stars"));

  private final long seed = Long.getLong("seed", 1);
  private final RandomSchema schema = new RandomSchema(seed);
  private final AtomicInteger wholeItemsSeen = new AtomicInteger();
  private volatile boolean isOver;
  private @TempDir Path folder;
  private PostgresServer postgres;

  @Test
  void indexEndsEqualToTheJoinAndSoDoesItsBackup() throws Exception {
    try (PostgresServer server = PostgresServer.start("fsync=off")) {
      postgres = server;
      postgres.execute(DATABASE, RandomSchema.TABLES);
      transact(1500);
      String yaml = draft();
      try (LocalCluster cluster = start("cluster", 3, yaml)) {
        Caller node = new Caller(cluster.url(0));
        // The snapshot copies tables one by one, so only the log's transactions show whole.
        transact(300);
        expectTheJoin(node);
        CompletableFuture<?> writes =
            CompletableFuture.runAsync(this::transactUntilOver, Thread::startVirtualThread);
        CompletableFuture<?> reads =
            CompletableFuture.runAsync(
                () -> watch(cluster, _ -> false), Thread::startVirtualThread);
        try {
          strike(cluster, node);
        } finally {
          isOver = true;
        }
        writes.join();
        reads.join();
        assertThat(wholeItemsSeen).hasValueGreaterThan(1000);

        expectTheJoin(node);
        assertThat(node.get("/v1/status").json().path("shards")).hasSize(4);
        Caller.Run audit = node.command("audit", "--sources");
        assertThat(audit.exitCode()).as(audit.toString()).isZero();
        assertThat(node.command("backup", folder.resolve("backup")).exitCode()).isZero();
      }
      transact(300);
      try (LocalCluster restored =
          start("restored", 1, Files.readString(folder.resolve("backup/groups.yaml")))) {
        Caller node = new Caller(restored.url(0));
        Caller.Run restore = node.command("restore", folder.resolve("backup"));
        assertThat(restore.exitCode()).as(restore.toString()).isZero();
        expectTheJoinOnceLostRowsAreApproved(node);
      }
    }
  }

  @Test
  void transactionsStayWholeWhileTablesAreRewritten() throws Exception {
    try (PostgresServer server = PostgresServer.start("fsync=off")) {
      postgres = server;
      postgres.execute(DATABASE, RandomSchema.TABLES);
      transact(1500);
      try (LocalCluster cluster = start("cluster", 3, draft())) {
        Caller node = new Caller(cluster.url(0));
        expectTheJoin(node);
        CompletableFuture<?> writes =
            CompletableFuture.runAsync(this::transactUntilOver, Thread::startVirtualThread);
        // A row that the log has with its former types is pending until it has been read.
        CompletableFuture<?> reads =
            CompletableFuture.runAsync(
                () -> watch(cluster, group -> group.has("pending")), Thread::startVirtualThread);
        try {
          Random random = new Random(seed);
          for (String rewrite : RandomSchema.REWRITES) {
            Thread.sleep(random.nextInt(3000));
            postgres.execute(DATABASE, rewrite);
          }
        } finally {
          isOver = true;
        }
        writes.join();
        reads.join();

        assertThat(wholeItemsSeen).hasValueGreaterThan(1000);
        expectTheJoin(node);
      }
    }
  }

  private String draft() throws IOException {
    Caller.Run init =
        Caller.freshet("init", "--postgres", postgres.url(DATABASE), "--table", "videos");
    assertThat(init.exitCode()).as(init.err()).isZero();
    assertThat(init.out()).contains("link: catalog.creator_id", "link: creator.network_id");
    assertThat(init.out().split("many: true")).hasSize(LISTS.size() + 1);
    String yaml =
        init.out()
            .replace("${env:PGPASSWORD}", postgres.password())
            // It would mend a lost change.
            .replace("type: postgres\n", "type: postgres\n    audit_per_second: 0\n")
            .replace("\n  blocks:\n", "\n  blocks:\n    hide_when: {region: world}\n")
            .replace("\n  network:\n", "\n  network:\n    hide_when: {banned: true}\n");
    Path file = Files.writeString(folder.resolve("freshet.yaml"), yaml);
    assertThat(Caller.freshet("sources", "check", file.toString()).out()).contains("No problems");
    return yaml;
  }

  private LocalCluster start(String name, int nodes, String yaml) throws IOException {
    return LocalCluster.builder(folder.resolve(name))
        .nodes(nodes)
        .nodeFlags("--shards=3")
        .yaml(yaml)
        .jvmOptions("-Xmx768m")
        .start();
  }

  /** One of the nodes runs the connector, so each is killed in turn. */
  private void strike(LocalCluster cluster, Caller node) throws IOException, InterruptedException {
    Random random = new Random(seed);
    for (int victim = 0; victim < cluster.size(); victim++) {
      Thread.sleep(random.nextInt(3000));
      cluster.kill(victim);
      Thread.sleep(random.nextInt(6000));
      cluster.restart(victim);
      cluster.awaitServing();
    }
    assertThat(node.command("split", 4).exitCode()).isZero();
    Thread.sleep(random.nextInt(3000));
    cluster.killAll();
    for (int victim = 0; victim < cluster.size(); victim++) {
      cluster.restart(victim);
    }
    cluster.awaitServing();
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> node.get("/v1/status").json().path("shards").size() == 4);
    Thread.sleep(3000);
  }

  private void transact(int count) throws SQLException {
    try (Connection connection = postgres.connect(DATABASE)) {
      for (int i = 0; i < count; i++) {
        connection.createStatement().execute(schema.transaction());
      }
    }
  }

  private void transactUntilOver() {
    try {
      while (!isOver) {
        transact(40);
        Thread.sleep(100);
      }
    } catch (SQLException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** One transaction gives three tables an edition, so no read may show two. */
  private void watch(LocalCluster cluster, Predicate<JsonNode> isExcused) {
    List<Caller> nodes = cluster.urls().stream().map(Caller::new).toList();
    for (int turn = 0; !isOver; turn++) {
      Caller.Answer answer;
      try {
        answer = everything(nodes.get(turn % nodes.size()));
      } catch (RuntimeException down) {
        continue;
      }
      for (JsonNode hit :
          answer.status() == 200 ? answer.json().path("hits") : List.<JsonNode>of()) {
        JsonNode groups = hit.path("groups");
        assertThat(groups.at("/blocks/fields/region").toString()).doesNotContain("world");
        String first = isExcused.test(groups.path("catalog")) ? "stock" : "catalog";
        if (isExcused.test(groups.path(first))) {
          continue;
        }
        long edition = groups.path(first).at("/fields/edition").asLong();
        if (!isExcused.test(groups.path("stock"))) {
          assertThat(groups.at("/stock/fields/edition").asLong(-1))
              .as("%s", hit)
              .isEqualTo(edition);
        }
        if (!isExcused.test(groups.path("parts"))) {
          assertThat(groups.at("/parts/fields/edition").valueStream().map(JsonNode::asLong))
              .as("%s", hit)
              .hasSize((int) (edition % 3) + 1)
              .containsOnly(edition);
        }
        if (Stream.of("catalog", "stock", "parts").map(groups::path).noneMatch(isExcused)) {
          wholeItemsSeen.incrementAndGet();
        }
      }
    }
  }

  private static Caller.Answer everything(Caller node) {
    return node.send("POST", "/v1/search", "{\"limit\":" + RandomSchema.VIDEOS + "}");
  }

  /** A block that went while no cluster read the log stands, and so does a deleted item. */
  private void expectTheJoinOnceLostRowsAreApproved(Caller node) {
    await()
        .atMost(Duration.ofMinutes(3))
        .untilAsserted(() -> {
          node.command("sources", "resume", "database");
          node.command("dead-letters", "replay", "database", "--as-new");
          assertEqualsTheJoin(node);
        });
  }

  private void expectTheJoin(Caller node) {
    await().atMost(Duration.ofMinutes(3)).untilAsserted(() -> assertEqualsTheJoin(node));
  }

  private void assertEqualsTheJoin(Caller node) throws SQLException {
    Map<String, String> joined = new TreeMap<>();
    Json.MAPPER
        .readTree(query(RandomSchema.JOIN).getFirst())
        .forEachEntry((id, groups) -> describe(id, groups, joined));
    Caller.Answer answer = everything(node);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    Map<String, String> served = new TreeMap<>();
    answer
        .json()
        .path("hits")
        .forEach(hit -> describe(hit.path("id").asString(), asJoined(hit), served));
    assertThat(Maps.difference(joined, served)).as("seed %d", seed).hasToString("equal");
    assertThat(served.size()).isGreaterThan(RandomSchema.VIDEOS);

    String cheap = "{\"some\":{\"offers.country\":\"c1\",\"offers.price\":{\"lt\":6}}}";
    assertThat(
            node.send("POST", "/v1/search", "{\"limit\":200,\"filter\":" + cheap + "}")
                .json()
                .path("hits")
                .valueStream()
                .map(hit -> hit.path("id").asString()))
        .containsExactlyInAnyOrderElementsOf(
            query("select distinct video_id from offers where country = 'c1' and price < 6")
                .stream()
                .filter(id -> joined.containsKey(id + " catalog"))
                .toList());
  }

  private List<String> query(String sql) throws SQLException {
    try (Connection connection = postgres.connect(DATABASE)) {
      return Database.column(connection, sql);
    }
  }

  /** The join has a row for each child, where a record has a list for each field. */
  private static JsonNode asJoined(JsonNode hit) {
    ObjectNode groups = Json.MAPPER.createObjectNode();
    hit.path("groups")
        .forEachEntry((name, group) -> {
          JsonNode fields = group.path("fields");
          if (group.has("pending")) {
            groups.put(name, "pending");
          } else if (LISTS.containsKey(name) && !fields.isEmpty()) {
            ArrayNode rows = groups.putArray(name);
            for (int i = 0; i < fields.iterator().next().size(); i++) {
              ArrayNode row = rows.addArray();
              for (String field : LISTS.get(name)) {
                row.add(fields.has(field) ? fields.get(field).get(i) : null);
              }
            }
          } else if (!fields.isEmpty()) {
            groups.set(name, fields);
          }
        });
    return groups;
  }

  private static void describe(String id, JsonNode groups, Map<String, String> into) {
    groups.forEachEntry((name, group) -> {
      List<String> parts = new ArrayList<>();
      group.forEachEntry((field, value) -> parts.add(field + "=" + value));
      for (JsonNode row : group.isArray() ? group : List.<JsonNode>of()) {
        parts.add(
            row.valueStream()
                .map(value -> value.isNumber() ? "" + value.asDouble() : value.toString())
                .toList()
                .toString());
      }
      into.put(
          id + " " + name,
          group.isString() ? "pending" : parts.stream().sorted().toList().toString());
    });
  }
}
