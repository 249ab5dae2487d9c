package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.freshet.cli.Main;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.json.Json;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.backup.restore.RestoreOrder;
import io.freshet.server.http.Bodies;
import io.freshet.testbed.sources.JsonServer;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A backup that exits 0 can be restored, and the cluster answers no query until it is whole. */
@Timeout(300)
class RestoreTest {
  @TempDir Path dir;

  @Test
  void largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince() throws Exception {
    Path backup = dir.resolve("backup");
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      String database = PostgresServer.DATABASE;
      postgres.execute(
          database,
          """
          CREATE TABLE v (id text PRIMARY KEY, state text, body text, extra jsonb);
          INSERT INTO v VALUES ('deep', 'ok', '', (repeat('[', 63) || repeat(']', 63))::jsonb),
            ('escaped', 'ok', repeat(chr(1), 800000), null),
            ('letter', 'ok', repeat('x', 1100000), null),
            ('down', 'ok', '', null), ('gone', 'ok', '', null)\
          """);
      String yaml =
          """
          owner: catalog
          groups:
            catalog:
              fields: {state: keyword, body: {type: text, index: false}, extra: json}
              hide_when: {state: [taken_down]}
            quality: {fields: {score: double}}
          sources:
            db: {type: postgres, url: "%s", tables: [{table: v, group: catalog}]}
          """
              .formatted(postgres.url(database));
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        await()
            .atMost(Duration.ofSeconds(90))
            .untilAsserted(() -> {
              assertThat(node.get("/v1/backup/restore/catch-up").body())
                  .doesNotContain("source db");
              assertThat(node.get("/v1/status").body()).contains("has 1 dead letters");
            });
        assertThat(node.command("backup", backup).err()).isEmpty();
      }
      postgres.execute(
          database,
          "UPDATE v SET state = 'taken_down' WHERE id = 'down'; DELETE FROM v WHERE id = 'gone'");
      // Its groups differ in a way that needs a second index.
      String other = Files.readString(backup.resolve("groups.yaml")).replace("double", "long");
      try (LocalCluster fresh = start("new", other)) {
        Caller node = new Caller(fresh.url(0));
        Caller.Run restore = node.command("restore", backup);
        assertThat(restore.out()).as(restore.err()).contains("up to date: quality.");
        assertThat(node.send("POST", "/v1/search", "{'fields':[]}").json().findValuesAsString("id"))
            .containsExactlyInAnyOrder("deep", "escaped");
        assertThat(node.command("restore", backup).exitCode()).as("a second run").isZero();
        assertThat(node.command("config", "rollback").err()).contains("no earlier configuration");
      }
    }
  }

  @Test
  void clusterStaysClosedUntilItsVerdictsAreMadeAgainAlsoAcrossARestart() throws Exception {
    Path backup = dir.resolve("backup");
    AtomicBoolean works = new AtomicBoolean(true);
    Object unsafe =
        Map.of("items", List.of(Map.of("id", "a", "fields", Map.of("verdict", "unsafe"))));
    try (JsonServer classifier =
        new JsonServer(_ -> new JsonServer.Reply(works.get() ? 200 : 503, unsafe))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            safety:
              derive: {from: [catalog.title], url: "%s"}
              fields: {verdict: keyword}
              hide_when: {verdict: [unsafe]}
              serve_stale: true
          """
              .formatted(classifier.url());
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        node.write(put("a", "catalog", 1, "{'title':'gore'}"));
        node.command("backup", backup);
      }
      try (LocalCluster fresh = start("new", yaml)) {
        Caller node = new Caller(fresh.url(0));
        works.set(false);
        String point =
            Json.MAPPER.readTree(backup.resolve("manifest.json")).get("cluster").asString();
        beginRestore(fresh, point, yaml);
        await()
            .atMost(Duration.ofSeconds(90))
            .until(() -> node.get("/health/ready").status() == 503);
        assertThat(node.write(put("a", "catalog", 2, "{}")).body()).contains("takes no writes");
        CompletableFuture<Caller.Run> restore =
            CompletableFuture.supplyAsync(
                () -> node.command("restore", backup, "--keep-closed"), Thread::startVirtualThread);
        await()
            .atMost(Duration.ofSeconds(90))
            .until(() ->
                restore.isDone()
                    || node.get("/v1/backup/restore?format=5").json().get("loaded").asBoolean());
        assertThat(restore.getNow(null)).isNull();
        assertClosed(node);
        assertThat(node.command("backup", dir.resolve("half")).err())
            .contains("closed for a restore");
        assertThat(node.get("/v1/backup/restore/catch-up").body()).contains("group safety");
        works.set(true);
        assertThat(restore.join().exitCode()).isZero();

        fresh.kill(0);
        fresh.restart(0);
        fresh.awaitServing();
        assertClosed(node);
        assertThat(node.write(put("b", "catalog", 1, "{}")).outcomes()).containsExactly("applied");
        assertThat(node.command("restore", backup, "--open-early").exitCode()).isZero();
        await().atMost(Duration.ofSeconds(90)).until(() -> node.get("/v1/items/a").status() != 503);
        assertThat(node.get("/v1/items/a").status()).isEqualTo(404);
      }
    }
  }

  @Test
  void restoreWaitsUntilARequiredGroupIsDerivedAgainButNotForAnInputThatFails() throws Exception {
    Path backup = dir.resolve("backup");
    AtomicBoolean works = new AtomicBoolean(false);
    Object tagged =
        Map.of(
            "items",
            List.of(
                Map.of("id", "a", "fields", Map.of("tag", "x")),
                Map.of("id", "b", "fields", Map.of("tag", "x"))));
    try (JsonServer tagger =
        new JsonServer(_ -> new JsonServer.Reply(works.get() ? 200 : 503, tagged))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            tags:
              derive: {from: [catalog.title], url: "%s"}
              fields: {tag: keyword}
              required: true
              serve_stale: true
          """
              .formatted(tagger.url());
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        for (String id : List.of("a", "b", "untagged")) {
          node.write(put(id, "catalog", 1, "{'title':'Rye'}"));
        }
        node.command("backup", backup);
      }
      try (LocalCluster fresh = start("new", yaml)) {
        Caller node = new Caller(fresh.url(0));
        CompletableFuture<Caller.Run> restore =
            CompletableFuture.supplyAsync(
                () -> node.command("restore", backup), Thread::startVirtualThread);
        await()
            .atMost(Duration.ofSeconds(90))
            .until(() ->
                restore.isDone()
                    || node.get("/v1/backup/restore?format=5")
                        .json()
                        .path("loaded")
                        .asBoolean(false));
        assertThat(node.get("/v1/backup/restore/catch-up").body()).contains("group tags");
        assertClosed(node);
        works.set(true);
        assertThat(restore.get(120, TimeUnit.SECONDS).exitCode()).isZero();
        assertThat(node.send("POST", "/v1/search", "{'fields':[]}").json().findValuesAsString("id"))
            .containsExactlyInAnyOrder("a", "b");
      }
    }
  }

  @Test
  void restoreEndsThoughMostItemsAreOwedANewerValueOfARequiredParent() throws Exception {
    Path backup = dir.resolve("backup");
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {by: keyword}}
          creator: {link: catalog.by, required: true, fields: {name: text}}
        """;
    try (LocalCluster old = start("old", yaml)) {
      Caller node = new Caller(old.url(0));
      node.write(
          put("ada", "creator", 1, "{'name':'Ada'}"),
          "{'id':'ada','group':'creator','announce':2}",
          put("a", "catalog", 1, "{'by':'ada'}"),
          put("b", "catalog", 1, "{'by':'ada'}"));
      node.command("backup", backup);
    }
    try (LocalCluster fresh = start("new", yaml)) {
      Caller node = new Caller(fresh.url(0));
      Caller.Run restore =
          CompletableFuture.supplyAsync(
                  () -> node.command("restore", backup), Thread::startVirtualThread)
              .get(90, TimeUnit.SECONDS);
      assertThat(restore.exitCode()).as(restore.err()).isZero();
      assertThat(restore.out() + restore.err()).doesNotContain("items stay hidden");
      assertThat(node.send("POST", "/v1/search", "{'fields':[]}").json().findValuesAsString("id"))
          .containsExactlyInAnyOrder("a", "b");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "price"})
  void restoreWaitsForALookupWithoutWhichItemsAreNotServed(String owed) throws Exception {
    Path backup = dir.resolve("backup");
    AtomicBoolean works = new AtomicBoolean(false);
    Object found =
        Map.of("items", List.of(Map.of("id", "a", "version", 2, "fields", Map.of("n", 2))));
    try (JsonServer lookup =
        new JsonServer(_ -> new JsonServer.Reply(works.get() ? 200 : 503, found))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {n: long}, lookup: {url: "%1$s", batch_size: 10}}
            price: {fields: {n: long}, lookup: {url: "%1$s", batch_size: 10}, required: true}
          """
              .formatted(lookup.url());
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        node.write(
            put("a", "catalog", 1, "{}"),
            put("a", "price", 1, "{}"),
            "{'id':'a','group':'%s','announce':2}".formatted(owed));
        node.command("backup", backup);
      }
      try (LocalCluster fresh = start("new", yaml)) {
        Caller node = new Caller(fresh.url(0));
        CompletableFuture<Caller.Run> restore =
            CompletableFuture.supplyAsync(
                () -> node.command("restore", backup), Thread::startVirtualThread);
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() ->
                restore.isDone()
                    || node.get("/v1/backup/restore/catch-up").body().contains("group " + owed));
        assertClosed(node);
        works.set(true);
        assertThat(restore.get(90, TimeUnit.SECONDS).exitCode()).isZero();
        assertThat(node.get("/v1/items/a").body()).contains("\"n\":2");
      }
    }
  }

  @Test
  void anItemWhoseLinkWasEmptiedIsServedAfterARestoreAsBefore() throws Exception {
    Path backup = dir.resolve("backup");
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {by: keyword, at: keyword}}
          creator: {link: catalog.by, fields: {n: long}, required: true}
          place: {link: catalog.at, fields: {n: long}, hide_when: {n: [0]}}
        """;
    List<String> served;
    try (LocalCluster old = start("old", yaml)) {
      Caller node = new Caller(old.url(0));
      String both = "{'by':'p','at':'p'}";
      node.get(
          "/v1/cut?wait_for="
              + node.write(
                      put("p", "creator", 1, "{'n':1}"),
                      put("p", "place", 1, "{'n':0}"),
                      put("a", "catalog", 1, both),
                      put("b", "catalog", 1, both))
                  .token());
      String token =
          node.write(put("a", "catalog", 2, "{}"), put("b", "catalog", 2, "{'by':'p'}")).token();
      served =
          node.send("POST", "/v1/search", "{'wait_for':'" + token + "'}")
              .json()
              .findValuesAsString("id");
      node.command("backup", backup);
    }
    try (LocalCluster fresh = start("new", yaml)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      assertThat(node.send("POST", "/v1/search", "{}").json().findValuesAsString("id"))
          .contains("b")
          .isEqualTo(served);
    }
  }

  @Test
  void restoreWaitsForStaleVerdictsButNotForAParentThatStaysOwed() throws Exception {
    Path backup = dir.resolve("backup");
    AtomicBoolean works = new AtomicBoolean(false);
    Object down =
        Map.of(
            "items", List.of(Map.of("id", "b", "version", 2, "fields", Map.of("state", "down"))));
    try (JsonServer moderation =
        new JsonServer(_ -> new JsonServer.Reply(works.get() ? 200 : 503, down))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {by: keyword}}
            creator: {link: catalog.by, fields: {state: keyword}, hide_when: {state: [banned]}}
            verdict:
              lookup: {url: "%s", batch_size: 10}
              fields: {state: keyword}
              hide_when: {state: [down]}
              serve_stale: true
          """
              .formatted(moderation.url());
      try (LocalCluster old = start("old", yaml)) {
        new Caller(old.url(0))
            .write(
                "{'id':'owed','group':'creator','announce':1}",
                put("a", "catalog", 1, "{'by':'owed'}"),
                put("b", "catalog", 1, "{}"),
                put("c", "catalog", 1, "{}"),
                put("b", "verdict", 1, "{'state':'ok'}"),
                "{'id':'b','group':'verdict','announce':2}");
        new Caller(old.url(0)).command("backup", backup);
      }
      try (LocalCluster fresh = start("new", yaml)) {
        Caller node = new Caller(fresh.url(0));
        CompletableFuture<Caller.Run> restore =
            CompletableFuture.supplyAsync(
                () -> node.command("restore", backup), Thread::startVirtualThread);
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() ->
                node.get("/v1/backup/restore/catch-up")
                    .json()
                    .path("waits")
                    .propertyNames()
                    .containsAll(List.of("group verdict", "group creator")));
        assertClosed(node);
        works.set(true);
        assertThat(restore.get(90, TimeUnit.SECONDS).exitCode()).isZero();
        assertThat(node.send("POST", "/v1/search", "{'fields':[]}").json().findValuesAsString("id"))
            .containsExactly("c");
      }
    }
  }

  @Test
  void restoreWaitsForASourceThatIsRenamedMeanwhileAndEndsIfAllAreRemoved() throws Exception {
    Path backup = dir.resolve("backup");
    String groups = "owner: catalog\ngroups: {catalog: {fields: {n: long}}}\n";
    String source =
        "sources: {%s: {type: postgres, url: '%s', tables: [{table: v, group: catalog}]}}";
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      String database = PostgresServer.DATABASE;
      String url = postgres.url(database);
      postgres.execute(
          database, "CREATE TABLE v (id text PRIMARY KEY, n int); INSERT INTO v VALUES ('a', 1)");
      try (LocalCluster old = start("old", groups + source.formatted("db", url))) {
        Caller node = new Caller(old.url(0));
        await().atMost(Duration.ofSeconds(90)).until(() -> node.get("/v1/items/a").status() == 200);
        assertThat(node.command("backup", backup).err()).isEmpty();
      }
      postgres.execute(database, "ALTER TABLE v RENAME TO away");
      try (LocalCluster fresh = start("new", groups)) {
        Caller node = new Caller(fresh.url(0));
        StringWriter told = new StringWriter();
        CompletableFuture<Integer> restore = startRestore(fresh, backup, told);
        awaitTold(restore, told, "Waiting for source db:");
        node.send("PUT", "/v1/config", groups + source.formatted("renamed", url));
        awaitTold(restore, told, "Waiting for source renamed:");
        assertClosed(node);

        node.send("PUT", "/v1/config", "# edited\n" + groups);
        assertThat(restore.join()).isEqualTo(1);
        assertThat(told.toString()).contains("lacks the backup's sources");
        assertClosed(node);
      }
    }
  }

  private static CompletableFuture<Integer> startRestore(
      LocalCluster cluster, Path backup, StringWriter told) {
    return CompletableFuture.supplyAsync(
        () ->
            Main.commandLine()
                .setOut(new PrintWriter(told, true))
                .setErr(new PrintWriter(told, true))
                .execute("restore", backup.toString(), "--url", cluster.url(0).toString()),
        Thread::startVirtualThread);
  }

  private static void awaitTold(CompletableFuture<?> command, StringWriter told, String words) {
    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> command.isDone() || told.toString().contains(words));
    assertThat(told.toString()).contains(words);
  }

  @Test
  void cancelledRestoreLeavesTheClusterClosedUntilAnotherRun() throws Exception {
    Path backup = Path.of("src/test/resources/backups/0.4.0");
    String yaml = Files.readString(backup.resolve("groups.yaml"));
    JsonNode manifest = Json.MAPPER.readTree(backup.resolve("manifest.json"));
    try (LocalCluster fresh = start("new", yaml)) {
      Caller node = new Caller(fresh.url(0));
      beginRestore(
          fresh,
          manifest.get("cluster").asString() + " " + manifest.get("takenAt").asString(),
          yaml);
      await()
          .atMost(Duration.ofSeconds(90))
          .untilAsserted(
              () -> assertThat(node.command("status").out()).contains(RestoreJob.TAKING_PARTS));

      assertThat(node.command("jobs", "cancel", "restore").exitCode()).isZero();
      await()
          .atMost(Duration.ofSeconds(90))
          .until(() -> node.get("/v1/backup/jobs/restore").body().contains("was cancelled"));
      assertClosed(node);

      assertThat(node.command("restore", backup).exitCode()).isZero();
      assertThat(node.get("/v1/items/a").body()).contains("newer");
      assertThat(node.get("/v1/jobs/restore").body()).contains("done");
    }
  }

  @Test
  void refusalsThatTheJobKeepsQuoteNoValue() throws Exception {
    String yaml = "{owner: a, groups: {a: {fields: {at: timestamp}}}}";
    try (LocalCluster fresh = start("new", yaml)) {
      Caller node = new Caller(fresh.url(0));
      beginRestore(fresh, "a point", yaml);
      await()
          .atMost(Duration.ofSeconds(90))
          .until(() -> node.command("status").out().contains(RestoreJob.TAKING_PARTS));
      JsonNode state = Json.MAPPER.readTree(node.get("/v1/backup/restore?format=5").body());
      List<byte[]> lines =
          Stream.of(
                  "{'id':'misfit','group':'a','version':1,'fields':{'at':'qzsecret'}}",
                  "{'id':'garbled','group':'a','version':1,'fields':{'at':qzsecret}}")
              .map(line -> line.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
              .toList();

      Caller.Answer receipt =
          node.send(
              "PUT",
              "/v1/backup/restore/rows?configuration=" + state.findValue("configuration"),
              Bodies.MAPPER.writeValueAsBytes(Map.of("lines", lines)));

      assertThat(receipt.body()).contains("misfit", "garbled").doesNotContain("qzsecret");
    }
  }

  @Test
  void noAuditRunsAgainstRowsThatAreStillBeingLoaded() throws Exception {
    try (JsonServer moderation = new JsonServer(_ -> new JsonServer.Reply(503, Map.of()))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            verdict:
              lookup: {url: "%s", batch_size: 10}
              fields: {state: keyword}
              hide_when: {state: [down]}
          """
              .formatted(moderation.url());
      try (LocalCluster fresh = start("new", yaml)) {
        Caller node = new Caller(fresh.url(0));
        beginRestore(fresh, "a point", yaml);
        await()
            .atMost(Duration.ofSeconds(60))
            .untilAsserted(() ->
                assertThat(node.command("audit", "--sources").err())
                    .contains("closed for a restore"));
      }
    }
  }

  @Test
  void restoreWaitsForTheLookupOfALinkThatCanHideButNotForOthers() throws Exception {
    try (JsonServer service = new JsonServer(_ -> new JsonServer.Reply(503, Map.of()))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {lookup: {url: "%1$s", batch_size: 10}, fields: {by: keyword}, serve_stale: true}
            stats: {lookup: {url: "%1$s", batch_size: 10}, fields: {n: long}, serve_stale: true}
            creator: {link: catalog.by, fields: {state: keyword}, hide_when: {state: [banned]}}
          """
              .formatted(service.url());
      try (LocalCluster cluster = start("new", yaml)) {
        Caller node = new Caller(cluster.url(0));
        node.write(
            put("a", "catalog", 1, "{}"),
            "{'id':'a','group':'catalog','announce':2}",
            "{'id':'a','group':'stats','announce':2}");
        await()
            .atMost(Duration.ofSeconds(30))
            .untilAsserted(() ->
                assertThat(
                        node.get("/v1/backup/restore/catch-up").json().get("waits").propertyNames())
                    .containsExactly("group catalog"));
      }
    }
  }

  @Test
  void clusterStaysClosedWhileASourceMayHaveMissedATakedown() throws Exception {
    Path backup = dir.resolve("backup");
    List<String> topics = List.of("moderation", "quality");
    try (KafkaBroker broker = new KafkaBroker();
        var producer = broker.producer();
        var admin = broker.admin()) {
      String yaml = Caller.YAML + "sources:\n";
      for (String topic : topics) {
        broker.createTopic(topic, 1);
        yaml +=
            "  %1$s: {type: kafka, brokers: '%2$s', topic: %1$s, group: %1$s}\n"
                .formatted(topic, broker.address());
        producer.send(new ProducerRecord<>(topic, "a", "{\"version\":1,\"fields\":{}}")).get();
      }
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        node.write(put("a", "catalog", 1, "{}"), put("b", "catalog", 1, "{}"));
        await()
            .atMost(Duration.ofSeconds(90))
            .untilAsserted(() ->
                assertThat(
                        node.get("/v1/backup/state")
                            .json()
                            .path("state")
                            .findValuesAsString("next"))
                    .containsExactly("1", "1"));
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }
      for (String topic : topics) {
        producer.send(new ProducerRecord<>(topic, "a", "{\"version\":2,\"fields\":{}}")).get();
        admin
            .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
            .all()
            .get();
      }
      try (LocalCluster fresh = start("new", Caller.YAML)) {
        Caller node = new Caller(fresh.url(0));
        CompletableFuture<Caller.Run> restore =
            CompletableFuture.supplyAsync(
                () -> node.command("restore", backup), Thread::startVirtualThread);
        await()
            .atMost(Duration.ofSeconds(90))
            .untilAsserted(() ->
                assertThat(node.get("/v1/backup/restore/catch-up").json().path("waits").toString())
                    .contains("source moderation\":\"it may have missed a takedown")
                    .doesNotContain("source quality"));
        assertClosed(node);

        node.write(put("a", "moderation", 2, "{'state':'taken_down'}"));
        assertThat(node.command("sources", "accept-gap", "moderation").exitCode()).isZero();
        assertThat(restore.get().exitCode()).isZero();
        assertThat(node.get("/v1/items/a").status()).isEqualTo(404);
        assertThat(node.get("/v1/items/b").status()).isEqualTo(200);
        assertThat(node.get("/v1/sources/quality/dead-letters").body()).contains("missed:");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatABackupInterruptedIsSweptAfterTheRestore(boolean hadLastRow) throws Exception {
    Path backup = dir.resolve("backup");
    String groups = "owner: catalog\ngroups: {catalog: {fields: {title: text}}}\n";
    try (KafkaBroker broker = new KafkaBroker();
        var producer = broker.producer()) {
      // The second partition stays quiet, so the sweep waits for it to show a later change.
      broker.createTopic("rows", 2);
      String source =
          "sources: {cdc: {type: kafka, brokers: '%s', topic: rows, group: catalog, format: debezium, unchecked: true}}"
              .formatted(broker.address());
      try (LocalCluster old = start("old", groups + source)) {
        Caller node = new Caller(old.url(0));
        producer.send(debeziumEvent(0, "a", "first", 1000)).get();
        producer.send(debeziumEvent(0, "gone", "true", 1000)).get();
        producer.send(debeziumEvent(0, "b", "last", 1000)).get();
        awaitCurrent(node, "a", "b", "gone");
        producer.send(debeziumEvent(0, "a", "first", 2000)).get();
        if (hadLastRow) {
          producer.send(debeziumEvent(0, "b", "last", 2000)).get();
        }
        await()
            .atMost(Duration.ofSeconds(90))
            .untilAsserted(() ->
                assertThat(
                        node.get("/v1/backup/state")
                            .json()
                            .path("state")
                            .findValuesAsString("next"))
                    .containsExactly(hadLastRow ? "5" : "4", "0"));
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }
      if (!hadLastRow) {
        producer.send(debeziumEvent(0, "b", "last", 2000)).get();
      }
      producer.send(debeziumEvent(1, "later", "false", 3000)).get();
      // The restored group gets another id.
      String other = groups.replace("{catalog:", "{other: {fields: {n: long}}, catalog:");
      try (LocalCluster fresh = start("new", other)) {
        Caller node = new Caller(fresh.url(0));
        Caller.Run restore = node.command("restore", backup);
        assertThat(restore.exitCode()).as(restore.err()).isZero();
        assertThat(node.get("/v1/items/gone").status()).isEqualTo(404);
        awaitCurrent(node, "a", "b", "later");
      }
    }
  }

  private static ProducerRecord<String, String> debeziumEvent(
      int partition, String id, String snapshot, long at) {
    String value =
        "{'op':'%s','after':{'id':'%s'},'source':{'table':'t','snapshot':'%s','lsn':%d,'ts_ms':%4$d}}"
            .formatted(snapshot.equals("false") ? "c" : "r", id, snapshot, at);
    return new ProducerRecord<>("rows", partition, id, value.replace('\'', '"'));
  }

  private static void awaitCurrent(Caller node, String... ids) {
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() -> {
          JsonNode reply = node.send("POST", "/v1/search", "{'fields':[]}").json();
          assertThat(reply.findValuesAsString("id")).containsExactlyInAnyOrder(ids);
          assertThat(reply.path("stale_sources")).isEmpty();
        });
  }

  @Test
  void owedLinkOfAnItemThatWasNeverWrittenOnlyKeepsItHidden() throws Exception {
    try (JsonServer service = new JsonServer(_ -> new JsonServer.Reply(503, Map.of()))) {
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {lookup: {url: "%s", batch_size: 10}, fields: {by: keyword}}
            creator: {link: catalog.by, fields: {state: keyword}, hide_when: {state: [banned]}}
          """
              .formatted(service.url());
      try (LocalCluster cluster = start("new", yaml)) {
        Caller node = new Caller(cluster.url(0));
        for (String id : List.of("a", "b", "c", "d")) {
          node.write(put(id, "catalog", 1, "{}"));
        }
        node.write("{'id':'gone','group':'catalog','announce':1}");
        awaitHiddenWhileCatalogIsOwed(node, "{\"group catalog\":1}");

        node.write("{'id':'a','group':'catalog','announce':2}");
        awaitHiddenWhileCatalogIsOwed(node, "{}");
      }
    }
  }

  private static void awaitHiddenWhileCatalogIsOwed(Caller node, String hidden) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> {
          var state = node.get("/v1/backup/restore/catch-up").json();
          assertThat(state.path("waits").propertyNames()).containsExactly("group catalog");
          assertThat(state.path("hidden").toString()).isEqualTo(hidden);
        });
  }

  /** As a command that dies before it has sent its first part. */
  private static void beginRestore(LocalCluster cluster, String point, String yaml) {
    RestoreOrder order =
        new RestoreOrder(
            point,
            "",
            RestoreOrder.digest(yaml),
            "",
            "",
            1,
            1,
            null,
            false,
            RestoreOrder.Opening.CAUGHT_UP);
    byte[] body =
        Bodies.MAPPER.writeValueAsBytes(Map.of("id", "dead", "yaml", yaml, "order", order));
    try (FreshetClient client = FreshetClient.builder(cluster.url(0)).build()) {
      client.call(Request.of("PUT", "/v1/backup/restore").withBody(body));
    }
  }

  private static void assertClosed(Caller node) {
    assertThat(
            List.of(
                node.get("/v1/items/a"),
                node.send("POST", "/v1/search", "{}"),
                node.get("/v1/feed/records"),
                node.get("/health/ready")))
        .allMatch(
            answer -> answer.status() == 503 && answer.body().contains("closed for a restore"));
    assertThat(node.get("/v1/status").body()).contains("closed for a restore");
  }

  @Test
  void runDoesNotBuildOnAFileThatIsGoneAndNoRestoreOnATombstone() throws Exception {
    Path backup = dir.resolve("backup");
    try (LocalCluster cluster = start("old", Caller.YAML)) {
      Caller node = new Caller(cluster.url(0));
      node.write(put("a", "catalog", 1, "{'title':'rye'}"));
      node.command("backup", backup);
      String part =
          Json.MAPPER.readTree(backup.resolve("manifest.json")).at("/runs/0/0/file").asString();
      Files.delete(backup.resolve(part));
      Caller.Run next = node.command("backup", backup);
      assertThat(next.out()).contains("A full backup of 1 changes");
      assertThat(next.err()).contains(part, "missing");

      node.write("{'id':'a','delete':true,'version':2}");
      assertThat(node.command("restore", backup).err()).contains("has been written to");
    }
  }

  @Test
  void runDoesNotBuildOnWritesThatAFolderPutBackHasLost() throws Exception {
    Path backup = dir.resolve("backup");
    Path copy = dir.resolve("copy");
    try (LocalCluster cluster = start("old", Caller.YAML)) {
      Caller node = new Caller(cluster.url(0));
      node.write(put("a", "catalog", 1, "{'title':'rye'}"));
      node.command("backup", backup);
      restart(cluster, () -> copy(cluster.data(0), copy));
      node.write(put("lost", "catalog", 1, "{'title':'rye'}"));
      assertThat(node.command("backup", backup).out()).contains("incremental backup of 1 changes");

      restart(
          cluster,
          () -> {
            MoreFiles.deleteRecursively(cluster.data(0));
            return copy(copy, cluster.data(0));
          });
      node.write(put("b", "catalog", 1, "{'title':'rye'}"), put("c", "catalog", 1, "{}"));
      assertThat(node.command("backup", backup).out()).contains("A full backup of 3 changes");
      assertThat(node.command("backup", backup).out()).contains("incremental backup of 0 changes");
    }
  }

  private static void restart(LocalCluster cluster, Callable<Integer> meanwhile) throws Exception {
    cluster.kill(0);
    assertThat(meanwhile.call()).isZero();
    cluster.restart(0);
    cluster.awaitServing();
  }

  private static int copy(Path from, Path to) throws Exception {
    return new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor();
  }

  @Test
  void lettersOfARemovedSourceComeBack() throws Exception {
    Path backup = dir.resolve("backup");
    String groups = "owner: catalog\ngroups: {catalog: {fields: {n: long}}}\n";
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      String database = PostgresServer.DATABASE;
      postgres.execute(
          database,
          "CREATE TABLE v (id text PRIMARY KEY, n numeric); INSERT INTO v VALUES ('a', 1e30)");
      String source =
          "sources: {db: {type: postgres, url: '%s', tables: [{table: v, group: catalog}]}}"
              .formatted(postgres.url(database));
      try (LocalCluster old = start("old", groups + source)) {
        Caller node = new Caller(old.url(0));
        await()
            .atMost(Duration.ofSeconds(90))
            .until(() -> node.get("/v1/status").body().contains("has 1 dead letters"));
        Path without = Files.writeString(dir.resolve("groups.yaml"), groups);
        assertThat(node.command("config", "apply", without, "--yes").exitCode()).isZero();
        assertThat(node.command("backup", backup).err()).isEmpty();
      }
    }
    try (LocalCluster fresh = start("new", groups)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).exitCode()).isZero();
      assertThat(node.get("/v1/backup/state?from=db/").json().findValuesAsString("kind"))
          .contains("letter");
    }
  }

  @Test
  void migrationSinceTheBackupRenamesNoItemUnasked() throws Exception {
    Path backup = dir.resolve("backup");
    String groups =
        "owner: catalog\ngroups: {catalog: {fields: {n: long}}, stats: {fields: {n: long}}}\n";
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      String database = PostgresServer.DATABASE;
      postgres.execute(
          database,
          """
          CREATE EXTENSION citext; CREATE TABLE v (id citext PRIMARY KEY, n int);
          CREATE TABLE s (id text PRIMARY KEY, n int); INSERT INTO v VALUES ('Abc', 1)\
          """);
      String source =
          "sources: {db: {type: postgres, url: '%s', tables: [{table: v, group: catalog}, {table: s, group: stats}]}}"
              .formatted(postgres.url(database));
      try (LocalCluster old = start("old", groups + source)) {
        Caller node = new Caller(old.url(0));
        await()
            .atMost(Duration.ofSeconds(90))
            .until(() -> node.get("/v1/items/Abc").status() == 200);
        assertThat(node.command("backup", backup).err()).isEmpty();
        assertSecondRunGoesOnButNotWithoutSources(node, backup, groups);
      }
      postgres.execute(database, "ALTER TABLE s ALTER id TYPE citext");
      try (LocalCluster fresh = start("new", groups)) {
        Caller node = new Caller(fresh.url(0));
        assertThat(node.command("restore", backup, "--open-early").exitCode()).isZero();
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> node.get("/v1/status").body().contains("would be in lower case"));
        assertThat(node.get("/v1/items/abc").status()).isEqualTo(404);
      }
    }
  }

  private void assertSecondRunGoesOnButNotWithoutSources(Caller old, Path backup, String groups)
      throws IOException {
    try (LocalCluster other = start("other", groups)) {
      Caller node = new Caller(other.url(0));
      assertThat(node.command("restore", backup, "--keep-closed").exitCode()).isZero();
      assertThat(old.command("backup", backup).exitCode()).isZero();
      Path edited = Files.writeString(dir.resolve("edited.yaml"), "# edited\n" + groups);
      assertThat(node.command("config", "apply", edited, "--yes").exitCode()).isZero();
      assertThat(node.command("restore", backup).err()).contains("lacks the backup's sources");
      assertClosed(node);
    }
  }

  private LocalCluster start(String name, String yaml) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .jvmOptions("-Xmx512m")
        .start();
  }
}
