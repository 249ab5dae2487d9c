package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real processes only: three nodes, PostgreSQL with its replica, and a Kafka broker. */
class SourceCrashTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration OUTAGE = Duration.ofSeconds(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexEqualsTheSourcesAfterEachProcessIsKilledInMidStream() throws IOException {
    try (RealSources sources = new RealSources(new Catalogue(7));
        LocalCluster cluster =
            LocalCluster.builder(folder).jvmOptions("-Xmx512m").yaml(sources.yaml()).start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(5))) {
      SourceTraffic traffic = new SourceTraffic(sources, http, 1000);
      traffic.load();
      traffic.awaitEqual(PATIENCE);
      AtomicBoolean stop = new AtomicBoolean();
      try (Tasks tasks = new Tasks()) {
        tasks.start(() -> traffic.run(300, stop::get));
        try {
          int node = nodeOf(cluster, http, "catalog-db");
          cluster.kill(node);
          awaitTakeover(cluster, http, "catalog-db", node);
          cluster.restart(node);
          cluster.awaitServing();

          int frozen = nodeOf(cluster, http, "catalog-db");
          cluster.pause(frozen);
          awaitTakeover(cluster, http, "catalog-db", frozen);
          cluster.resume(frozen);

          node = nodeOf(cluster, http, "moderation-events");
          cluster.kill(node);
          awaitTakeover(cluster, http, "moderation-events", node);
          cluster.restart(node);
          cluster.awaitServing();

          sources.postgres().kill();
          Tasks.sleep(OUTAGE);
          sources.postgres().restart();
          nodeOf(cluster, http, "catalog-db");

          sources.broker().kill();
          Tasks.sleep(OUTAGE);
          sources.broker().restart();
          nodeOf(cluster, http, "engagement-events");
        } finally {
          stop.set(true);
        }
      }
      traffic.awaitEqual(PATIENCE);
      assertThat(http.get(0, "/v1/sources").json().path("sources"))
          .allSatisfy(
              source -> assertThat(source.path("dead_letters").asLong()).as("%s", source).isZero());
    }
  }

  private static void awaitTakeover(LocalCluster cluster, Http http, String source, int from) {
    Rig.eventually(() -> assertThat(nodeOf(cluster, http, source)).isNotEqualTo(from));
  }

  /** The node that runs a source, once that has been seen to make progress. */
  private static int nodeOf(LocalCluster cluster, Http http, String source) {
    AtomicReference<JsonNode> before = new AtomicReference<>(Json.MAPPER.missingNode());
    AtomicInteger node = new AtomicInteger();
    Rig.eventually(() -> {
      Http.Reply reply = http.get(http.pick(), "/v1/status");
      assertThat(reply.isOk()).as("%s", reply).isTrue();
      JsonNode now = find(reply.json().path("sources"), "name", source);
      JsonNode last = before.getAndSet(now);
      assertThat(now.path("node")).as("%s", now).isEqualTo(last.path("node"));
      assertThat(now.path("changes").asLong(0))
          .as("%s", now)
          .isGreaterThan(last.path("changes").asLong(0));
      String url =
          find(reply.json().path("nodes"), "id", now.path("node").asString())
              .path("url")
              .asString();
      node.set(cluster.urls().indexOf(url));
    });
    return node.get();
  }

  private static JsonNode find(JsonNode list, String key, String value) {
    return list.valueStream()
        .filter(each -> each.path(key).asString().equals(value))
        .findFirst()
        .orElse(Json.MAPPER.missingNode());
  }
}
