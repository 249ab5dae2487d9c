package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Partial events on real nodes, with values too large for their rows, and across a restore. */
@Timeout(300)
class PartialEventsApiTest {
  private static final String NOTE = "'note':'" + "long ".repeat(100) + "'";
  private static final String TAKEDOWN = "{'state':'down'," + NOTE + "}";

  @TempDir Path folder;

  @Test
  void neitherOrderOfATakedownAndAPartialEventRevealsItsItem() throws IOException {
    try (KafkaBroker kafka = new KafkaBroker();
        KafkaProducer<String, String> producer = kafka.producer()) {
      kafka.createTopic("verdicts", 1);
      String yaml =
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            verdict: {fields: {note: text, state: keyword}, hide_when: {state: [down]}}
          sources:
            events: {type: kafka, brokers: '%s', topic: verdicts, group: verdict}
          """
              .formatted(kafka.address());
      send(producer, "first", 1, TAKEDOWN);
      send(producer, "first", 2, "{" + NOTE + "}");
      send(producer, "late", 2, "{" + NOTE + "}");
      send(producer, "late", 1, TAKEDOWN);
      send(producer, "restored", 2, "{" + NOTE + "}");
      Path backup = folder.resolve("backup");
      try (LocalCluster old = start("old", yaml)) {
        Caller node = new Caller(old.url(0));
        for (String id : new String[] {"first", "late", "restored"}) {
          node.write(put(id, "catalog", 1, "{'title':'a video'}"));
        }
        expectOnlyTheThirdServed(node);
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }

      try (LocalCluster fresh = start("new", yaml.substring(0, yaml.indexOf("sources:")))) {
        Caller node = new Caller(fresh.url(0));
        Caller.Run restore = node.command("restore", backup);
        assertThat(restore.exitCode()).as(restore.err()).isZero();
        expectOnlyTheThirdServed(node);
        send(producer, "restored", 1, TAKEDOWN);
        eventually(() -> assertThat(node.get("/v1/items/restored").status()).isEqualTo(404));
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

  private static void expectOnlyTheThirdServed(Caller node) {
    eventually(() -> {
      assertThat(node.get("/v1/items/restored").body()).contains("long long");
      assertThat(node.command("dead-letters", "list", "events").out()).contains("leaves out state");
    });
    assertThat(node.get("/v1/items/first").status()).isEqualTo(404);
    assertThat(node.get("/v1/items/late").status()).isEqualTo(404);
  }

  private static void send(
      KafkaProducer<String, String> producer, String id, int version, String fields) {
    String event = "{'version':%d,'fields':%s}".formatted(version, fields).replace('\'', '"');
    producer.send(new ProducerRecord<>("verdicts", id, event));
    producer.flush();
  }

  private static void eventually(ThrowingRunnable assertion) {
    await().atMost(Duration.ofSeconds(90)).untilAsserted(assertion);
  }
}
