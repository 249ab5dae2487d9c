package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.Run;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import java.util.Map;
import io.freshet.model.json.Json;

/** One source read by three nodes, of which one is killed while it reads a part. */
class SpreadReadingTest {
  private static final int ROWS = 300_000;
  private static final String GROUPS = "owner: catalog\ngroups: {catalog: {fields: {n: long}}}\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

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

  private LocalCluster start() throws IOException {
    return LocalCluster.builder(folder.resolve("nodes")).jvmOptions("-Xmx1g").yaml(GROUPS).start();
  }

  private void addSource(LocalCluster cluster, String source) throws IOException {
    Path file = Files.writeString(folder.resolve("next.yaml"), GROUPS + "sources: {s: " + source + "}");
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
    Map<String, Object> search = Map.of("filter", Map.of("catalog.n", value), "limit", 1, "count", true);
    return http.post(0, "/v1/search", Json.MAPPER.valueToTree(search)).json().path("total").asInt(-1);
  }
}
