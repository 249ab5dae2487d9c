package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import io.freshet.testbed.sources.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Replies say what they may lack, and a gap that may hold a takedown closes them. */
class StaleRepliesTest {
  @TempDir private Path dir;

  @Test
  void repliesNameASourceThatCannotBeReadUntilItIsCurrentAgain() throws Exception {
    try (KafkaBroker broker = new KafkaBroker()) {
      broker.createTopic("quality", 1);
      try (LocalCluster cluster = start("only", yaml(broker, "", "quality"));
          FreshetClient client = FreshetClient.builder(cluster.url(0)).build()) {
        Caller node = new Caller(cluster.url(0));
        node.write(put("a", "catalog", 1, "{}"));
        eventually(() -> assertNames(node));
        assertThat(search(node, "{'max_lag_ms':5000}").status()).isEqualTo(200);
        assertThat(search(node, "{'max_lag_ms':'soon'}").status()).isEqualTo(400);

        broker.kill();
        Thread.sleep(5100);

        assertNames(node, "quality");
        assertThat(client.search(Map.of()).staleSources()).containsExactly("quality");
        assertThat(client.get("a").item().id()).isEqualTo("a");
        assertThat(client.get("absent").staleSources()).containsExactly("quality");
        assertThat(search(node, "{'max_lag_ms':5000}").body()).contains("\"stale\"", "quality");
        assertThat(node.get("/v1/items/a?max_lag_ms=5000").status()).isEqualTo(503);
        assertThat(node.get("/es/default/_search?max_lag_ms=5000").status()).isEqualTo(503);
        assertThat(search(node, "{'max_lag_ms':600000}").status()).isEqualTo(200);
        assertThat(node.get("/v1/status").json().at("/groups/quality/behind_ms").asLong())
            .isGreaterThan(5000);
        assertThat(node.get("/metrics").body()).contains("freshet_sources_stale 1");

        broker.restart();
        eventually(() -> assertNames(node));
      }
    }
  }

  @Test
  void gapClosesOnlyIfItMayHoldATakedownAndOutlastsRestartsAndBackups() throws Exception {
    Path backup = dir.resolve("backup");
    try (KafkaBroker broker = new KafkaBroker()) {
      for (String topic : List.of("moderation", "quality")) {
        broker.createTopic(topic, 1);
        lose(broker, topic);
      }
      try (LocalCluster cluster = start("old", yaml(broker, "", "moderation", "quality"))) {
        Caller node = new Caller(cluster.url(0));
        node.write(put("a", "catalog", 1, "{}"));
        // What a topic had dropped before its first read is a gap only if its group can hide.
        eventually(
            () -> assertThat(node.get("/v1/status").body()).contains("dropped the first events"));
        assertThat(search(node, "{}").status()).isEqualTo(503);
        assertThat(node.command("backup", dir.resolve("unread")).exitCode()).isZero();
        String fence = freshFence(node);
        assertThat(importAll(node, export("other,1,ok"), fence)).contains("gap has ended");
        eventually(() -> assertNames(node));

        loseWhileDown(cluster, broker, "quality");
        eventually(() -> assertThat(node.get("/v1/status").body()).contains("quality has a gap"));
        eventually(() -> assertNames(node, "quality"));
        assertThat(search(node, "{'max_lag_ms':600000}").status()).isEqualTo(503);

        loseWhileDown(cluster, broker, "moderation");
        eventually(() -> assertClosed(node));
        assertThat(node.command("sources", "accept-gap", "moderation").exitCode()).isZero();
        assertNames(node, "moderation", "quality");

        loseWhileDown(cluster, broker, "moderation");
        eventually(() -> assertClosed(node));
        node.command("dead-letters", "discard", "moderation", "--all");
        cluster.kill(0);
        cluster.restart(0);
        cluster.awaitServing();
        assertClosed(node);
        assertThat(node.write(put("b", "catalog", 1, "{}")).status()).isEqualTo(200);
        assertThat(node.command("explain", "a").exitCode()).isZero();
        assertThat(node.command("backup", backup).exitCode()).isZero();
        assertThat(node.get("/v1/backup/state").json().findValuesAsString("kind")).contains("gap");

        Path serving =
            Files.writeString(
                dir.resolve("serve.yaml"),
                yaml(broker, ", on_gap: serve", "moderation", "quality"));
        assertThat(node.command("config", "apply", serving).exitCode()).isZero();
        assertNames(node, "moderation", "quality");
      }
      broker.kill();
      try (LocalCluster fresh = start("new", Caller.YAML)) {
        Caller node = new Caller(fresh.url(0));
        Caller.Run restore = node.command("restore", backup, "--open-early");
        assertThat(restore.exitCode()).as(restore.err()).isZero();
        assertThat(restore.err()).doesNotContain("Once this is loaded");
        assertClosed(node);
      }
      try (LocalCluster fresh = start("newer", Caller.YAML)) {
        assertThat(
                new Caller(fresh.url(0))
                    .command("restore", dir.resolve("unread"), "--open-early")
                    .err())
            .startsWith("Once this is loaded, source moderation would close searches")
            .contains("`freshet sources resume moderation`");
      }
    }
  }

  @Test
  void backupHoldsTheTimesOfAMoveAndOfACompleteImport() throws Exception {
    Path backup = dir.resolve("backup");
    try (KafkaBroker broker = new KafkaBroker();
        var producer = broker.producer()) {
      broker.createTopic("quality", 1);
      String event = "{\"op\":\"u\",\"after\":{\"id\":\"a\"},\"source\":{\"lsn\":%d,\"ts_ms\":%d}}";
      producer.send(new ProducerRecord<>("quality", "a", event.formatted(900, 1))).get();
      producer.send(new ProducerRecord<>("quality", "a", event.formatted(5, 2))).get();
      List<JsonNode> times;
      try (LocalCluster cluster =
          start("old", yaml(broker, ", format: debezium, unchecked: true", "quality"))) {
        Caller node = new Caller(cluster.url(0));
        importAll(node, export("a,1,ok"));
        eventually(() -> assertThat(savedTimes(node)).hasSize(2));
        times = savedTimes(node);
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }
      broker.kill();
      try (LocalCluster fresh = start("new", Caller.YAML)) {
        Caller node = new Caller(fresh.url(0));
        Caller.Run restore = node.command("restore", backup, "--open-early");
        assertThat(restore.exitCode()).as(restore.err()).isZero();
        assertThat(savedTimes(node)).isEqualTo(times);
      }
    }
  }

  private static List<JsonNode> savedTimes(Caller node) {
    return node.get("/v1/backup/state")
        .json()
        .path("state")
        .valueStream()
        .filter(entry -> entry.path("kind").asString().matches("epoch|import"))
        .toList();
  }

  @Test
  void completeImportBringsTheLostTakedownsAndOpensTheCluster() throws Exception {
    try (KafkaBroker broker = new KafkaBroker()) {
      broker.createTopic("moderation", 1);
      try (LocalCluster cluster = start("only", yaml(broker, "", "moderation"))) {
        Caller node = new Caller(cluster.url(0));
        node.write(put("a", "catalog", 1, "{}"), put("bad", "catalog", 1, "{}"));
        eventually(() -> assertNames(node));
        String early = node.send("POST", "/v1/reloads", "").json().get("reload").asString();
        String earlyFence = node.command("fence").out().strip();
        assertThat(node.get("/v1/feed/records?cursor=" + earlyFence).status()).isEqualTo(200);
        Path earlyFile = export("bad,1,ok");
        String undated = node.get("/v1/fence").json().get("fence").asString();
        loseWhileDown(cluster, broker, "moderation");
        eventually(() -> assertClosed(node));

        // A reload that began before the gap cannot make up for it.
        assertThat(
                node.send("POST", "/v1/sweep?group=moderation&withdraw=all&reload=" + early, "")
                    .status())
            .isEqualTo(200);
        assertClosed(node);

        // Nor can an export from before it, though its import begins later.
        assertThat(importAll(node, export("bad,1,ok"), "--fence=" + earlyFence))
            .contains("gap stays open");
        assertThat(importAll(node, export("bad,1,ok"), "--fence=" + undated)).contains("no date");
        assertThat(importAll(node, earlyFile)).contains("gap stays open");
        assertThat(importAll(node, earlyFile, freshFence(node))).contains("gap stays open");
        // A copy of it has a new time.
        assertThat(importAll(node, export("bad,1,ok"))).contains("gap stays open");
        assertClosed(node);

        node.write(put("tied", "moderation", 1, "{'state':'ok'}"));
        // The sweep would spare the rows of an older export that is loaded meanwhile.
        String overlapped = freshFence(node);
        importAll(node, export("bad,1,ok"), "--fence=" + earlyFence);
        assertThat(importAll(node, export("bad,1,ok\ntied,1,ok"), overlapped))
            .contains("gap stays open");

        String fence = freshFence(node);
        assertThat(importAll(node, export("bad,2,taken_down\ntied,1,taken_down"), fence))
            .contains("gap has ended");
        assertThat(node.get("/v1/staging/tied").body()).contains("taken_down");
        assertThat(node.get("/v1/items/bad").status()).isEqualTo(404);
        eventually(() -> assertNames(node));
      }
    }
  }

  @Test
  void completeImportBesideALogBringsWhatTheGapLostAndNoOldExportBeatsTheLog() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        var producer = broker.producer()) {
      broker.createTopic("videos", 1);
      String event =
          "{'op':'%s','%s':{'id':'%s','state':'%s'},'source':{'lsn':%d,'ts_ms':%5$d}}"
              .replace('\'', '"');
      Stream.of(
              event.formatted("c", "after", "bad", "ok", 100),
              event.formatted("c", "after", "banned", "taken_down", 101),
              event.formatted("c", "after", "again", "ok", 102),
              event.formatted("d", "before", "again", "ok", 103),
              event.formatted("c", "after", "late", "ok", 104))
          .forEach(each ->
              producer.send(
                  new ProducerRecord<>(
                      "videos", each.replaceAll(".*(\\{\"id\":[^,]*).*", "$1}"), each)));
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
          sources:
            videos: {type: kafka, brokers: "%s", topic: videos, group: catalog, format: debezium, unchecked: true}
          """
              .formatted(broker.address());
      try (LocalCluster cluster = start("only", yaml)) {
        Caller node = new Caller(cluster.url(0));
        eventually(() -> assertThat(node.get("/v1/items/late").status()).isEqualTo(200));
        node.send("POST", "/v1/changes?bulk=old", put("banned", "catalog", 999, "{'state':'ok'}"));
        assertThat(node.get("/v1/staging/banned").body()).contains("taken_down");
        loseWhileDown(cluster, broker, "videos");
        eventually(() -> assertThat(search(node, "{}").status()).isEqualTo(503));
        String fence = freshFence(node);
        Path rows = export("bad,2,taken_down\nbanned,2,ok\nagain,1,ok\nlate,1,ok");
        producer.send(
            new ProducerRecord<>(
                "videos",
                "{\"id\":\"late\"}",
                event.formatted("u", "after", "late", "taken_down", 200)));
        eventually(() -> assertThat(node.get("/v1/staging/late").body()).contains("taken_down"));

        var run =
            node.command(
                "import", rows, "--group=catalog", "--version-column=v", "--complete", fence);

        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(run.err()).contains("Withdrew 0", "gap has ended");
        assertThat(List.of("bad", "late"))
            .allMatch(id -> node.get("/v1/items/" + id).status() == 404);
        assertThat(node.get("/v1/items/banned").status()).as("the lost pardon").isEqualTo(200);
        // The gap's own letter goes a moment after it, and no replay takes that.
        eventually(() ->
            assertThat(node.get("/v1/sources/videos/dead-letters").body())
                .doesNotContain("missed:"));
        assertThat(node.get("/v1/sources/videos/dead-letters").body())
            .contains("again", "--as-new");
        assertThat(node.command("dead-letters", "replay", "videos", "--as-new").exitCode())
            .isZero();
        producer.send(
            new ProducerRecord<>(
                "videos", "{\"id\":\"bad\"}", event.formatted("u", "after", "bad", "ok", 201)));
        eventually(() ->
            assertThat(List.of("again", "bad"))
                .allMatch(id -> node.get("/v1/items/" + id).status() == 200));

        // Without a gap the stream lacks no pardon, so this export is from a replica that lags.
        fence = freshFence(node);
        rows = export("bad,3,ok\nbanned,2,ok\nagain,1,ok\nlate,1,ok");
        run =
            node.command(
                "import", rows, "--group=catalog", "--version-column=v", "--complete", fence);
        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(node.get("/v1/items/late").status()).isEqualTo(404);
      }
    }
  }

  @Test
  void repliesAreMarkedWhileAShardsCutStandsStill() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(dir)
            .nodes(4)
            .yaml(Caller.YAML)
            .jvmOptions("-Xmx384m")
            .flagsOf(0, "--roles=control,staging,search,gateway")
            .flagsOf(1, "--roles=control,staging,search,gateway")
            .flagsOf(2, "--roles=control,staging,search,gateway")
            .flagsOf(3, "--roles=assembler,gateway")
            .start()) {
      Caller node = new Caller(cluster.url(0));
      eventually(() -> assertThat(node.get("/v1/items/a").json().has("lagging")).isFalse());

      cluster.pause(3);
      assertThat(node.write(put("a", "catalog", 1, "{}")).status()).isEqualTo(200);
      Thread.sleep(5100);

      for (int gateway = 0; gateway < 3; gateway++) {
        Caller.Answer absent = new Caller(cluster.url(gateway)).get("/v1/items/a");
        assertThat(absent.status()).isEqualTo(404);
        assertThat(absent.json().path("lagging_shards")).isNotEmpty();
      }
      assertThat(search(node, "{'max_lag_ms':5000}").status()).isEqualTo(503);

      cluster.resume(3);
      eventually(() -> assertThat(node.get("/v1/items/a?max_lag_ms=3000").status()).isEqualTo(200));
    }
  }

  private Path export(String row) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "all", ".csv"), "id,v,state\n" + row + "\n");
  }

  private static String freshFence(Caller node) {
    return "--fence=" + node.command("fence").out().strip();
  }

  private static String importAll(Caller node, Path file, String... flags) {
    Stream<Object> command =
        Stream.of("import", file, "--group=moderation", "--version-column=v", "--complete");
    return node.command(Stream.concat(command, Stream.of(flags)).toArray()).err();
  }

  private static void assertNames(Caller node, String... sources) {
    List<Caller.Answer> answers =
        List.of(search(node, "{}"), node.get("/v1/items/a"), node.get("/v1/items/absent"));
    assertThat(answers).extracting(Caller.Answer::status).containsExactly(200, 200, 404);
    for (Caller.Answer answer : answers) {
      assertThat(answer.json().path("stale_sources").valueStream().map(JsonNode::asString))
          .containsExactly(sources);
    }
    for (String path : List.of("/es/default/_search", "/es/_count", "/es/default/_doc/absent")) {
      Caller.Answer answer = node.get(path);
      assertThat(answer.json().at("/freshet/stale_sources").valueStream().map(JsonNode::asString))
          .containsExactly(sources);
      assertThat(answer.headers().firstValue("Warning").isPresent() || sources.length == 0)
          .isTrue();
    }
  }

  private static void assertClosed(Caller node) {
    for (Caller.Answer answer :
        List.of(search(node, "{}"), node.get("/es/default/_search"), node.get("/v1/items/a"))) {
      assertThat(answer.status()).isEqualTo(503);
      assertThat(answer.body()).contains("freshet sources accept-gap moderation");
    }
  }

  private static Caller.Answer search(Caller node, String body) {
    return node.send("POST", "/v1/search", body);
  }

  private static void loseWhileDown(LocalCluster cluster, KafkaBroker broker, String topic)
      throws Exception {
    cluster.kill(0);
    lose(broker, topic);
    cluster.restart(0);
    cluster.awaitServing();
  }

  private static void lose(KafkaBroker broker, String topic) throws Exception {
    try (var producer = broker.producer();
        var admin = broker.admin()) {
      long offset =
          producer
              .send(new ProducerRecord<>(topic, "a", "{\"version\":1,\"fields\":{}}"))
              .get()
              .offset();
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset + 1)))
          .all()
          .get();
    }
  }

  private static String yaml(KafkaBroker broker, String more, String... topics) {
    StringBuilder yaml = new StringBuilder(Caller.YAML + "sources:\n");
    for (String topic : topics) {
      yaml.append(
          "  %1$s: {type: kafka, brokers: '%2$s', topic: %1$s, group: %1$s%3$s}\n"
              .formatted(topic, broker.address(), more));
    }
    return yaml.toString();
  }

  private static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofSeconds(60)).untilAsserted(check);
  }

  private LocalCluster start(String name, String yaml) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .jvmOptions("-Xmx512m")
        .start();
  }
}
