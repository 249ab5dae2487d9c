package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Sources that can hide items, but have nothing to say, hold none up. Debezium's need a yes. */
@Timeout(300)
class EmptyTakedownsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        plain: {fields: {down: boolean}, hide_when: {down: true}}
        captured: {fields: {down: boolean}, hide_when: {down: true}}
        written: {fields: {down: boolean}, hide_when: {down: true}}
        blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
      sources:
        catalog: {KAFKA, topic: catalog, group: catalog, format: debezium, unchecked: true}
        plain: {KAFKA, topic: plain, group: plain}
        captured: {KAFKA, topic: captured, group: captured, format: debezium, unchecked: true}
        blocks: {KAFKA, topic: blocks, group: blocks, format: debezium, unchecked: true, many: true, paths: {id: after.video}}
      """;
  private static final String ROW =
      """
      {"op":"r","after":{"id":"a"},"source":{"name":"db","lsn":1,"ts_ms":1,"snapshot":"last"}}
      """;

  @TempDir Path folder;

  @Test
  void itemsAreServedAfterAFirstLoadAndAfterARestore() throws IOException {
    try (KafkaBroker broker = new KafkaBroker();
        var producer = broker.producer()) {
      for (String topic : new String[] {"catalog", "plain", "captured", "blocks"}) {
        broker.createTopic(topic, 1);
      }
      var _ = producer.send(new ProducerRecord<>("catalog", "{\"id\":\"a\"}", ROW));
      Path backup = folder.resolve("backup");
      try (LocalCluster old =
          start(
              "old", YAML.replace("KAFKA", "type: kafka, brokers: \"" + broker.address() + "\""))) {
        Caller node = new Caller(old.url(0));
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> node.send("POST", "/v1/search", "{}").status() == 200);
        String written = "{\"id\":\"b\",\"group\":\"catalog\",\"version\":1,\"fields\":{}}";
        // The row's next change would replace a live write, whose version orders nothing.
        assertThat(node.send("POST", "/v1/changes", written).toString()).contains("paths.version");
        assertThat(node.send("POST", "/v1/changes?bulk=true", written).status()).isEqualTo(200);
        assertThat(node.send("POST", "/v1/search", "{}").status()).isEqualTo(503);
        for (String source : new String[] {"blocks", "captured"}) {
          await()
              .atMost(Duration.ofMinutes(1))
              .untilAsserted(() -> expectRunningWithOneProblem(node, source));
          assertThat(node.command("sources", "accept-gap", source).exitCode()).isZero();
        }
        // Only for a child table does that say that the table is empty.
        expectRunningWithOneProblem(node, "captured");
        assertThat(node.command("sources", "resume", "captured").exitCode()).isZero();
        expectTheItem(node);
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }
      try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")))) {
        Caller node = new Caller(fresh.url(0));
        var restore = CompletableFuture.supplyAsync(() -> node.command("restore", backup));
        expectTheItem(node);
        assertThat(restore.join().exitCode()).as(restore.join().toString()).isZero();
        expectTheItem(node);
      }
    }
  }

  private LocalCluster start(String name, String yaml) throws IOException {
    return LocalCluster.builder(folder.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .jvmOptions("-Xmx512m")
        .start();
  }

  private static void expectRunningWithOneProblem(Caller node, String source) {
    assertThat(node.get("/v1/sources").json().path("sources"))
        .filteredOn(each -> each.path("name").asString().equals(source))
        .singleElement()
        .matches(each -> each.path("state").asString().equals("running"));
    assertThat(node.get("/v1/status").json().path("problems"))
        .map(JsonNode::asString)
        .filteredOn(problem -> problem.startsWith("source " + source))
        .singleElement(STRING)
        .contains("freshet sources resume " + source);
  }

  private static void expectTheItem(Caller node) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(node.send("POST", "/v1/search", "{}").body())
                .as(() -> node.get("/v1/sources").body())
                .contains("\"id\":\"a\"")
                .doesNotContain("stale_sources"));
  }
}
