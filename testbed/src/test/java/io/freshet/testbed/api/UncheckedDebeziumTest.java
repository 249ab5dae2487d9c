package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.KafkaBroker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncheckedDebeziumTest {
  private static final String GROUPS =
      "owner: catalog\ngroups: {catalog: {fields: {title: text}}}\n";

  @TempDir Path folder;

  @Test
  void newSourceNeedsItsWaiverWhichStatusThenNotes() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        LocalCluster cluster =
            LocalCluster.builder(folder.resolve("nodes")).nodes(1).yaml(GROUPS).start()) {
      broker.createTopic("videos", 1);
      Caller node = new Caller(cluster.url(0));
      String yaml =
          GROUPS
              + "sources: {videos: {type: kafka, brokers: '%s', topic: videos, group: catalog, format: debezium}}"
                  .formatted(broker.address());
      Path file = Files.writeString(folder.resolve("freshet.yaml"), yaml);

      var refused = node.command("config", "apply", file);
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("connect:", "database:", "unchecked: true");

      Files.writeString(file, yaml.replace("format:", "unchecked: true, format:"));
      assertThat(node.command("config", "apply", file).exitCode()).isZero();
      await()
          .atMost(Duration.ofSeconds(90))
          .untilAsserted(() -> {
            var status = node.command("status", "--check");
            assertThat(status.out()).contains("Note on source videos: it says `unchecked: true`");
            assertThat(status.exitCode()).isZero();
          });
    }
  }
}
