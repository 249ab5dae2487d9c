package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class BackupTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, creator_id: keyword}
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
        engagement:
          versions: staging
          fields: {views: long}
        tokens:
          derive: {from: [catalog.title], builtin: tokens}
          fields: {tokens: keyword}
        creator:
          link: catalog.creator_id
          fields: {name: text}
      """;

  private static final String LETTERS = "/v1/sources/states/dead-letters";

  @TempDir Path dir;

  @Test
  void newClusterOfAnotherShapeGetsRowsTombstonesDebtsAndParents() throws Exception {
    Path backup = dir.resolve("backup");
    int items = 12_000;
    try (LocalCluster old = start("old", YAML, 1)) {
      Caller node = new Caller(old.url(0));
      writeAll(
          node,
          IntStream.range(0, items)
              .mapToObj(item ->
                  put(
                      "i" + item,
                      "catalog",
                      3,
                      "{'title':'Rye loaf','creator_id':'c" + item + "'}"))
              .toArray(String[]::new));
      writeAll(
          node,
          put("c0", "creator", 2, "{'name':'Ann'}"),
          add(1),
          put("i1", "moderation", 1, "{'state':'ok'}"));
      node.send("POST", "/v1/changes?bulk=nightly", put("i3", "catalog", 4, "{'title':'bulk'}"));
      assertThat(node.command("backup", backup).out()).contains("A full backup of 12,003 changes");
      writeAll(
          node,
          put("i3", "catalog", 4, "{'title':'stream'}"),
          add(2),
          "{'id':'i1','group':'moderation','announce':2}",
          "{'id':'i2','delete':true,'version':4}");
      assertThat(node.command("backup", backup).out())
          .contains("An incremental backup of 4 changes");
      assertThat(node.command("restore", backup).err()).contains("restore into a new one");
    }
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 3)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).err()).isEmpty();
      assertThat(node.send("POST", "/v1/search", "{'count':true}").json().get("total").asInt())
          .isEqualTo(items - 2);
      assertThat(node.get("/v1/staging/i1").json().at("/groups/moderation/owed").asInt())
          .isEqualTo(2);
      assertThat(node.get("/v1/items/i3").body()).contains("stream");
      await(node, "/v1/items/i0", body -> body.contains("Ann") && body.contains("\"loaf\""));
      assertThat(
              node.write(
                      put("i2", "catalog", 9, "{}"),
                      "{'id':'i0','group':'engagement','expect':1,'fields':{}}")
                  .body())
          .containsSubsequence("deleted", "conflict", "\"version\":2", "\"views\":10");
      assertThat(node.write(add(1), add(2), add(3)).outcomes())
          .containsExactly("duplicate", "duplicate", "applied");
      assertThat(node.command("backup", backup).err()).contains("another cluster");

      Path part =
          backup.resolve(
              Json.MAPPER
                  .readTree(backup.resolve("manifest.json"))
                  .at("/runs/0/0/file")
                  .asString());
      Files.write(part, new byte[] {1});
      assertThat(node.command("restore", backup).err()).contains("is damaged");
    }
  }

  @Test
  void backupAfterASplitIsFullAndRestoresIntoFewerShards() throws Exception {
    Path backup = dir.resolve("backup");
    String[] adds =
        IntStream.range(0, 40)
            .mapToObj(seq -> add(seq).replace("i0", "i" + seq))
            .toArray(String[]::new);
    try (LocalCluster old = start("old", YAML, 1)) {
      Caller node = new Caller(old.url(0));
      node.write(Arrays.copyOf(adds, 20));
      assertThat(node.command("backup", backup).err()).isEmpty();
      assertThat(node.command("split", 2).exitCode()).isZero();
      await(node, "/v1/fence", body -> body.contains("_"));
      node.write(adds);
      assertThat(node.command("backup", backup).out()).contains("A full backup of 40 changes");
    }
    try (LocalCluster fresh = start("new", YAML, 1)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).err()).isEmpty();
      assertThat(node.write(adds).outcomes()).hasSize(40).containsOnly("duplicate");
    }
  }

  @Test
  void anEarlierPointOutlastsTheBackupOfAMistakeAndItsClusterRefusesTheOldFences()
      throws Exception {
    Path backup = dir.resolve("backup");
    String token;
    String good;
    try (LocalCluster old = start("old", YAML, 1)) {
      Caller node = new Caller(old.url(0));
      token = node.write(put("i0", "catalog", 1, "{'title':'good'}")).token();
      good = takenAt(node.command("backup", backup, "--json"));
      node.write("{'id':'i0','delete':true,'version':2}");
      assertThat(node.command("backup", backup).exitCode()).isZero();
      assertThat(node.command("backup", backup, "--full").exitCode()).isZero();
      assertThat(node.command("restore", backup, "--list").out()).contains(good).hasLineCount(4);
    }
    try (LocalCluster fresh = start("new", YAML, 1)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup, "--at", "2001-01-01T00:00:00Z").err())
          .contains("no restore point");
      assertThat(node.command("restore", backup, "--at", good).exitCode()).isZero();
      assertThat(node.get("/v1/items/i0").body()).contains("good");

      Caller.Answer written = node.write(add(1));
      assertThat(written.lines().getFirst().get("token").asString()).isEqualTo(written.token());
      List<String> own =
          List.of(
              written.token(),
              node.command("fence").out().strip(),
              node.get("/v1/cut").json().get("cut").asString(),
              node.send("POST", "/v1/search", "{}").json().get("cut").asString(),
              node.get("/v1/feed/records").json().get("cursor").asString());
      own.forEach(fence -> assertThat(uses(node, fence)).allMatch(use -> use.status() == 200));
      assertThat(uses(node, token))
          .allMatch(
              use -> use.status() == 400 && use.body().contains("before this one was restored"));

      Path next = dir.resolve("next");
      node.command("backup", next);
      node.write(add(2));
      String last = takenAt(node.command("backup", next, "--full", "--keep-days=0", "--json"));
      assertThat(node.command("restore", next, "--list").out()).contains(last).hasLineCount(2);
      assertThat(next.toFile().list((_, name) -> name.startsWith("freshet-part-"))).hasSize(2);
    }
  }

  private static String takenAt(Caller.Run backup) {
    return Json.MAPPER.readTree(backup.out()).get("taken_at").asString();
  }

  private static List<Caller.Answer> uses(Caller node, String fence) {
    return List.of(
        node.get("/v1/items/i0?wait_for=" + fence),
        node.get("/v1/cut?wait_for=" + fence),
        node.get("/v1/feed/notices?cursor=" + fence),
        node.send("POST", "/v1/search", "{'wait_for':'" + fence + "'}"),
        node.send(
            "POST",
            "/v1/changes?bulk=views&as_of=" + fence,
            "{'id':'other','group':'engagement','fields':{'views':1}}"));
  }

  @Test
  void backupOfTheFirstReleaseRestores() throws Exception {
    Path backup = Path.of("src/test/resources/backups/0.1.0");
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 2)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).out()).contains("Restored 8 changes");
      assertThat(
              node.send("POST", "/v1/search", "{'q':'rye'}")
                  .json()
                  .get("hits")
                  .findValuesAsString("id"))
          .containsExactly("a");
      await(node, "/v1/items/a", body -> body.contains("Ann") && body.contains("\"views\":10"));
      assertThat(node.write(put("gone", "catalog", 9, "{}")).outcomes()).containsExactly("deleted");
    }
  }

  @Test
  void incrementalBackupOfTheSecondReleaseRestores() throws Exception {
    Path backup = Path.of("src/test/resources/backups/0.2.0");
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 2)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      assertThat(node.get("/v1/items/a").body()).contains("stream", "\"views\":5");
      assertThat(node.get("/v1/items/down").status()).isEqualTo(404);
      assertThat(node.write(put("gone", "catalog", 9, "{}"), add(1).replace("i0", "a")).outcomes())
          .containsExactly("deleted", "duplicate");
    }
  }

  @Test
  void takedownFromTheSecondReleasesBackupIsNotLiftedAtItsOwnVersion() throws Exception {
    Path backup = Path.of("src/test/resources/backups/0.2.0");
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 1)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      assertThat(
              node.write(
                      put("down", "moderation", 1, "{'state':'ok'}"),
                      put("down", "moderation", 1, "{'state':'taken_down'}"),
                      put("down", "catalog", 1, "{'title':'the stream beats a bulk row'}"),
                      put("down", "moderation", 2, "{'state':'ok'}"))
                  .outcomes())
          .containsExactly("conflict", "duplicate", "applied", "applied");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void incrementalBackupWithMarksRestores(String release) throws Exception {
    Path backup = Path.of("src/test/resources/backups", release);
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 2)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      await(node, "/v1/items/a", body -> body.contains("Ann"));
      assertThat(node.get("/v1/items/a").body()).contains("newer", "\"views\":5");
      assertThat(node.write(put("gone", "catalog", 9, "{}"), add(1).replace("i0", "a")).outcomes())
          .containsExactly("deleted", "duplicate");
      String token =
          node.write("{'id':'gone','group':'catalog','version':9,'create':true,'fields':{}}")
              .token();
      assertThat(node.get("/v1/items/gone?wait_for=" + token).status())
          .as("its takedown")
          .isEqualTo(404);
    }
  }

  @Test
  void olderRunOfTheSecondReleasePutsNoTakedownOnATombstone() throws Exception {
    Path backup = Path.of("src/test/resources/backups/0.2.0-lifted");
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 1)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      String token =
          node.write("{'id':'a','group':'catalog','version':9,'create':true,'fields':{}}").token();
      assertThat(node.get("/v1/items/a?wait_for=" + token).status()).isEqualTo(200);
    }
  }

  @Test
  void connectorsBringARestoredClusterUpToTheirSources() throws Exception {
    Path backup = dir.resolve("backup");
    try (PostgresServer postgres = PostgresServer.start();
        KafkaBroker kafka = new KafkaBroker();
        KafkaProducer<String, String> producer = kafka.producer()) {
      String database = PostgresServer.DATABASE;
      postgres.execute(
          database,
          """
          CREATE TABLE v (id text PRIMARY KEY, title text, creator_id text);
          INSERT INTO v SELECT 'v' || n, 'before', 'c' || n FROM generate_series(1, 20) n;
          CREATE TABLE c (id text PRIMARY KEY, name text);
          ALTER TABLE c REPLICA IDENTITY FULL;
          INSERT INTO c SELECT 'c' || n, 'Ann' FROM generate_series(1, 20) n\
          """);
      kafka.createTopic("states", 1);
      // The named group outlives the old cluster, with offsets past the backup.
      String yaml =
          YAML
              + """
              sources:
                db: {type: postgres, url: "%s", tables: [{table: v, group: catalog}, {table: c, group: creator}]}
                states: {type: kafka, brokers: "%s", topic: states, group: moderation, properties: {group.id: ours, session.timeout.ms: "6000"}}
              """
                  .formatted(postgres.url(database), kafka.address());
      try (LocalCluster old = start("old", yaml, 2)) {
        Caller node = new Caller(old.url(0));
        await(node, "/v1/items/v3", body -> body.contains("Ann"));
        await(node, "/v1/status", body -> body.contains("\"items\":20,\"node\""));
        send(producer, "{'id':'v4','version':1,'fields':{'state':'ok'}}");
        send(producer, "{'id':'v4','version':'unreadable','fields':{'state':'ok'}}");
        send(producer, "no JSON, and discarded");
        await(node, "/v1/backup/state", body -> body.contains("\"next\":3"));
        String position = node.get(LETTERS).json().findValuesAsString("position").getLast();
        assertThat(node.send("DELETE", LETTERS + "?position=" + position, "").status())
            .isEqualTo(200);
        assertThat(node.command("backup", backup).err()).isEmpty();
        send(producer, "{'id':'v5','version':1,'fields':{'state':'taken_down'}}");
        await(node, "/v1/backup/state", body -> body.contains("\"next\":4"));
      }
      postgres.execute(
          database,
          "UPDATE v SET title = 'after' WHERE id = 'v1'; DELETE FROM v WHERE id = 'v2'; DELETE FROM c WHERE id = 'c3'; INSERT INTO v VALUES ('v21', 'after')");
      try (LocalCluster fresh = start("new", YAML, 3)) {
        Caller node = new Caller(fresh.url(0));
        assertThat(node.command("restore", backup).err()).isEmpty();
        await(node, "/v1/items/v1", body -> body.contains("after") && body.contains("Ann"));
        await(node, "/v1/items/v21", body -> body.contains("after"));
        await(node, "/v1/staging/v2", body -> body.contains("withdrawn"));
        await(node, "/v1/items/v3", body -> body.contains("before") && !body.contains("Ann"));
        await(node, "/v1/staging/v5", body -> body.contains("taken_down"));
        // Reading from the oldest event would have made the discarded letter again.
        assertThat(node.get(LETTERS).body()).contains("unreadable").doesNotContain("discarded");
        assertThat(node.get("/v1/items/v4").status()).isEqualTo(404);
        assertThat(node.send("DELETE", LETTERS, "").status()).isEqualTo(200);
        await(node, "/v1/items/v4", body -> body.contains("\"ok\""));
      }
    }
  }

  private static void send(KafkaProducer<String, String> producer, String event) throws Exception {
    producer.send(new ProducerRecord<>("states", event.replace('\'', '"'))).get();
  }

  private LocalCluster start(String name, String yaml, int shards) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .nodeFlags("--shards=" + shards)
        .jvmOptions("-Xmx512m")
        .start();
  }

  private static String add(int seq) {
    return "{'id':'i0','group':'engagement','add':{'views':5},'writer':'w','seq':" + seq + "}";
  }

  private static void await(Caller node, String target, Predicate<String> wanted)
      throws InterruptedException {
    while (!wanted.test(node.get(target).body())) {
      Thread.sleep(50);
    }
  }

  /** A shard whose index is late throttles, and a sender then sends again. */
  private static void writeAll(Caller node, String... lines) throws InterruptedException {
    while (node.write(lines).outcomes().contains("throttled")) {
      Thread.sleep(200);
    }
  }
}
