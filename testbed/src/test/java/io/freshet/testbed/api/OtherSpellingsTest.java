package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.KafkaBroker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bans and takedowns from Debezium, whose items spell their names in another case. */
@Timeout(300)
class OtherSpellingsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator_id: keyword}}
        creator: {link: catalog.creator_id, fields: {down: boolean}, hide_when: {down: true}}
        verdict: {fields: {down: boolean}, hide_when: {down: true}}
      sources:
        creators: {KAFKA, topic: creators, group: creator}
        verdicts: {KAFKA, topic: verdicts, group: verdict}
      """;

  @TempDir Path folder;
  private KafkaProducer<String, String> producer;
  private Caller node;
  private long position = 100;

  @Test
  void earlierAndLaterItemsAreHiddenUntilThePardon() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        var events = broker.producer()) {
      producer = events;
      broker.createTopic("creators", 1);
      broker.createTopic("verdicts", 1);
      String source =
          "type: kafka, format: debezium, unchecked: true, on_gap: serve, brokers: '%s'"
              .formatted(broker.address());
      try (LocalCluster cluster =
          LocalCluster.builder(folder)
              .nodes(1)
              .jvmOptions("-Xmx512m")
              .yaml(YAML.replace("KAFKA", source))
              .start()) {
        node = new Caller(cluster.url(0));
        send("creators", "Ada", false);
        send("creators", "Bo", false);
        put("exact", "Ada");
        put("early", "ADA");
        put("other", "bo");
        expectServed("early", "exact", "other");

        send("creators", "Ada", true);
        send("verdicts", "LATE-2", true);
        expectServed("other");
        put("late-1", "ada");
        put("late-2", "Bo");
        put("last", "Bo");
        expectServed("last", "other");

        cluster.kill(0);
        cluster.restart(0);
        cluster.awaitServing();
        put("LATE-3", "aDa");
        put("last-2", "Bo");
        expectServed("last", "last-2", "other");

        send("creators", "Ada", false);
        send("verdicts", "LATE-2", false);
        expectServed("LATE-3", "early", "exact", "last", "last-2", "late-1", "late-2", "other");
      }
    }
  }

  private void send(String topic, String id, boolean isDown) throws Exception {
    String value =
        "{'op':'u','after':{'id':'%s','down':%s},'source':{'lsn':%d,'ts_ms':%3$d}}"
            .formatted(id, isDown, position += 10);
    String key = "{'id':'%s'}".formatted(id);
    producer
        .send(new ProducerRecord<>(topic, key.replace('\'', '"'), value.replace('\'', '"')))
        .get();
  }

  /** Returns once searches have it, so that its absence shows that it is hidden. */
  private void put(String id, String creator) {
    String token =
        node.write(Caller.put(id, "catalog", 1, "{'creator_id':'%s'}".formatted(creator))).token();
    assertThat(node.get("/v1/cut?timeout_ms=30000&wait_for=" + token).status()).isEqualTo(200);
  }

  private void expectServed(String... ids) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> {
          List<String> hits =
              node.send("POST", "/v1/search", "{}").json().path("hits").findValuesAsString("id");
          assertThat(hits).containsExactlyInAnyOrder(ids);
        });
  }
}
