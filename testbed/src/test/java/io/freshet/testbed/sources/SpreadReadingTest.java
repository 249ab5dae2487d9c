package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.Run;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One source read by three nodes, of which one is killed while it reads a part. */
class SpreadReadingTest {
  private static final int ROWS = 300_000;
  private static final String GROUPS = "owner: catalog\ngroups: {catalog: {fields: {n: long}}}\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private long position = 1000;

  @Test
  void snapshotLosesNoRowWithAReaderAndBeatsNoLiveChange() throws IOException {
    try (PostgresServer server = PostgresServer.start("fsync=off");
        LocalCluster cluster = start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(30))) {
      server.execute(
          PostgresServer.DATABASE,
          """
          create table items (id bigint primary key, n bigint);
          insert into items select n, 1 from generate_series(1, %d) n
          """
              .formatted(ROWS));
      addSource(
          cluster,
          "{type: postgres, url: '%s', audit_per_second: 0, tables: [{table: items, group: catalog}]}"
              .formatted(server.url(PostgresServer.DATABASE)));
      int reader = awaitOtherReader(cluster, http);
      server.execute(
          PostgresServer.DATABASE,
          "update items set n = 2 where id % 100 = 0; delete from items where id % 100 = 1");
      killAndRestart(cluster, reader);

      expectCounts(http, ROWS / 100 * 98, ROWS / 100);
    }
  }

  /** A snapshot, a truncation in one partition, inserts, and then edits that leave a value out. */
  @Test
  void backlogLosesNoEventWithAReaderAndKeepsItsOrder() throws IOException {
    try (KafkaBroker broker = new KafkaBroker();
        KafkaProducer<String, String> producer = broker.producer();
        LocalCluster cluster = start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(30))) {
      broker.createTopic("items", 6);
      int truncated = 20_000;
      for (int id = 0; id < truncated; id++) {
        String marker = id == 0 ? "first" : id == truncated - 1 ? "last" : "true";
        send(producer, "r", -1 - id, "1", marker);
      }
      send(producer, "t", 0, "0", "false");
      IntStream.range(0, ROWS).forEach(id -> send(producer, "c", id, "1", "false"));
      for (int id = 0; id < ROWS; id += 100) {
        send(producer, "u", id, "2", "false");
        send(producer, "d", id + 1, "0", "false");
        producer.send(new ProducerRecord<>("items", keyOf(id + 1), null));
      }
      for (int id = 0; id < ROWS; id += 10_000) {
        send(producer, "u", id, "'__debezium_unavailable_value'", "false");
      }
      producer.flush();
      addSource(
          cluster,
          "{type: kafka, brokers: '%s', topic: items, group: catalog, format: debezium, unchecked: true}"
              .formatted(broker.address()));
      killAndRestart(cluster, awaitOtherReader(cluster, http));

      expectCounts(http, ROWS / 100 * 98, ROWS / 100);
    }
  }

  @Test
  void noReaderServesARowFromBeforeATruncationThatIsLongDone() throws IOException {
    try (KafkaBroker broker = new KafkaBroker();
        KafkaProducer<String, String> producer = broker.producer();
        LocalCluster cluster = start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(30))) {
      broker.createTopic("items", 6);
      long early = position;
      position += 1_000_000;
      send(producer, "c", -1, "2", "false");
      addSource(
          cluster,
          "{type: kafka, brokers: '%s', topic: items, group: catalog, format: debezium, unchecked: true}"
              .formatted(broker.address()));
      expectCounts(http, 0, 1);
      send(producer, "t", 0, "0", "false");
      expectCounts(http, 0, 0);
      for (int node = 0; node < cluster.urls().size(); node++) {
        cluster.kill(node);
      }
      IntStream.range(0, ROWS).forEach(id -> send(producer, "c", id, "1", "false"));
      position = early;
      IntStream.range(0, 1000).forEach(id -> send(producer, "c", ROWS + id, "2", "false"));
      producer.flush();
      for (int node = 0; node < cluster.urls().size(); node++) {
        cluster.restart(node);
      }
      cluster.awaitServing();
      awaitOtherReader(cluster, http);

      expectCounts(http, ROWS, 0);
    }
  }

  private void send(
      KafkaProducer<String, String> producer, String op, int id, String value, String snapshot) {
    position += op.equals("r") ? 0 : 100;
    String event =
        ("{'schema':{'type':'struct'},'payload':{'op':'%s','%s':{'id':%d,'n':%s},'source':"
                + "{'connector':'postgresql','table':'items','lsn':%d,'ts_ms':%5$d,'snapshot':'%s'}}}")
            .formatted(op, op.equals("d") ? "before" : "after", id, value, position, snapshot);
    producer.send(new ProducerRecord<>("items", keyOf(id), event.replace('\'', '"')));
  }

  private static String keyOf(int id) {
    return "{\"id\":" + id + "}";
  }

  private LocalCluster start() throws IOException {
    return LocalCluster.builder(folder.resolve("nodes")).jvmOptions("-Xmx1g").yaml(GROUPS).start();
  }

  private void addSource(LocalCluster cluster, String source) throws IOException {
    Path file =
        Files.writeString(folder.resolve("next.yaml"), GROUPS + "sources: {s: " + source + "}");
    Run.of("config apply " + file + " --url " + cluster.url(0)).succeeded();
  }

  /** A node other than the connector's that has begun a part. */
  private static int awaitOtherReader(LocalCluster cluster, Http http) {
    int[] reader = new int[1];
    Rig.eventually(() ->
        reader[0] =
            IntStream.range(0, cluster.urls().size())
                .filter(node -> {
                  String metrics = new String(http.get(node, "/metrics").body(), UTF_8);
                  return metrics.contains("freshet_source_errands_total")
                      && !metrics.matches("(?s).*freshet_source_changes_total\\S* [1-9].*");
                })
                .findAny()
                .orElseThrow(AssertionError::new));
    return reader[0];
  }

  private static void killAndRestart(LocalCluster cluster, int node) throws IOException {
    cluster.kill(node);
    cluster.restart(node);
    cluster.awaitServing();
  }

  private static void expectCounts(Http http, int ones, int twos) {
    await()
        .atMost(Duration.ofMinutes(5))
        .untilAsserted(() -> {
          JsonNode source = http.get(0, "/v1/sources").json().at("/sources/0");
          assertThat(source.path("state").asString("")).as("%s", source).isEqualTo("running");
          assertThat(source.path("dead_letters").asInt(-1)).isZero();
          assertThat(count(http, 1)).isEqualTo(ones);
          assertThat(count(http, 2)).isEqualTo(twos);
        });
  }

  private static int count(Http http, int value) {
    Map<String, Object> search =
        Map.of("filter", Map.of("catalog.n", value), "limit", 1, "count", true);
    return http.post(0, "/v1/search", Json.MAPPER.valueToTree(search))
        .json()
        .path("total")
        .asInt(-1);
  }
}
