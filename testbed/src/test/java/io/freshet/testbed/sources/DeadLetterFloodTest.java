package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.Run;
import io.freshet.testbed.load.Http;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A wrong path in the mapping turns a whole topic into dead letters, on three real nodes. */
class DeadLetterFloodTest {
  private static final int EVENTS = 20_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyLetterOutlivesCrashesAndASplitAndReplaysOnceTheMappingIsRight() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        KafkaProducer<String, String> producer = broker.producer()) {
      broker.createTopic("videos", 2);
      String yaml =
          """
          owner: catalog
          groups: {catalog: {fields: {title: text}}}
          sources:
            events: {type: kafka, brokers: "%s", topic: videos, group: catalog, paths: {fields: fields}}
          """
              .formatted(broker.address());
      try (LocalCluster cluster =
              LocalCluster.builder(folder).jvmOptions("-Xmx512m").yaml(yaml).start();
          Http http = new Http(cluster.urls(), Duration.ofSeconds(5))) {
        producer.send(
            new ProducerRecord<>("videos", "0", "{\"version\":1,\"fields\":{\"title\":\"old\"}}"));
        for (int n = 0; n < EVENTS; n++) {
          String title = n == 1 ? "new " + "long ".repeat(100_000) : "new";
          producer.send(
              new ProducerRecord<>(
                  "videos", "" + n, "{\"version\":2,\"data\":{\"title\":\"" + title + "\"}}"));
        }
        producer.send(
            new ProducerRecord<>(
                "videos", "last", "{\"version\":1,\"fields\":{\"title\":\"flowing\"}}"));
        producer.flush();
        cluster.kill(0);
        cluster.restart(0);
        Rig.eventually(() -> assertThat(letters(http)).isEqualTo(EVENTS));
        Rig.eventually(() -> assertThat(hits(http, "flowing")).isEqualTo(1));

        cluster.killAll();
        for (int node = 0; node < cluster.size(); node++) {
          cluster.restart(node);
        }
        cluster.awaitServing();
        Rig.eventually(() -> assertThat(letters(http)).isEqualTo(EVENTS));
        Rig.eventually(() -> assertThat(hits(http, "old")).isZero());

        Path fixed =
            Files.writeString(
                folder.resolve("fixed.yaml"), yaml.replace("fields: fields", "fields: data"));
        String url = " --url " + cluster.url(0);
        // The letters of a source with this name move to a new shard.
        Rig.eventually(() -> Run.of("split 6" + url).succeeded());
        Rig.eventually(() -> {
          Http.Reply status = http.get(http.pick(), "/v1/status");
          assertThat(number(status, "/shards/5/shard")).isEqualTo(5);
          assertThat(status.json().at("/splitting/splits")).isEmpty();
        });
        Rig.eventually(() -> assertThat(letters(http)).isEqualTo(EVENTS));

        Run.of("config apply " + fixed + url).succeeded();
        Rig.eventually(() -> Run.of("dead-letters replay events" + url).succeeded());
        Rig.eventually(() -> assertThat(hits(http, "new")).isEqualTo(EVENTS));
      }
    }
  }

  private static long letters(Http http) {
    return number(http.get(http.pick(), "/v1/sources"), "/sources/0/dead_letters");
  }

  private static long hits(Http http, String word) {
    JsonNode query = Json.MAPPER.createObjectNode().put("q", word).put("count", true);
    return number(http.post(http.pick(), "/v1/search", query), "/total");
  }

  private static long number(Http.Reply reply, String pointer) {
    assertThat(reply.isOk()).as("%s", reply).isTrue();
    return reply.json().at(pointer).asLong(-1);
  }
}
