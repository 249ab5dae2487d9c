package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An embargo that ends in three hours in Los Angeles has long ended if it is read as UTC. */
@Timeout(300)
class TimeZonesTest {
  private static final String ZONED = "{type: timestamp, time_zone: America/Los_Angeles}";
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, publish_at: timestamp}}
      serve: {from: catalog.publish_at}
      """;

  private final LocalDateTime now = LocalDateTime.now(ZoneId.of("America/Los_Angeles")).withNano(0);
  @TempDir Path dir;

  private LocalCluster start(String yaml) throws IOException {
    return LocalCluster.builder(dir.resolve("cluster"))
        .nodes(1)
        .yaml(yaml)
        .jvmOptions("-Xmx512m")
        .start();
  }

  private Caller.Run apply(Caller node, String yaml) throws IOException {
    return node.command("config", "apply", Files.writeString(dir.resolve("next.yaml"), yaml));
  }

  @Test
  void writesAndImportsNeedTheZoneAndThenKeepTheEmbargo() throws IOException {
    String embargoed = put("a", "catalog", 1, "{'publish_at':'" + now.plusHours(3) + "'}");
    Path file =
        Files.writeString(
            dir.resolve("a.csv"),
            "id,title,publish_at\nsoon,x,%s\nout,x,%s\n"
                .formatted(now.plusHours(3), now.minusHours(3)));
    try (LocalCluster cluster = start(YAML)) {
      Caller node = new Caller(cluster.url(0));
      Caller.Answer refusal = node.write(embargoed);
      assertThat(refusal.outcomes()).containsExactly("invalid");
      assertThat(refusal.body()).contains("time_zone");
      assertThat(node.command("import", file, "--group=catalog", "--version=1").err())
          .contains("--time-zone");

      assertThat(apply(node, YAML.replace("timestamp", ZONED)).exitCode()).isZero();
      assertThat(node.write(embargoed).outcomes()).containsExactly("applied");
      assertThat(node.command("import", file, "--group=catalog", "--version=1").exitCode())
          .isZero();
      assertThat(node.get("/v1/items/out").status()).isEqualTo(200);
      assertThat(node.get("/v1/items/soon").status()).isEqualTo(404);
      assertThat(node.get("/v1/items/a").status()).isEqualTo(404);
    }
  }

  @Test
  void boundOnAColumnWithoutAZoneIsRefusedAndWithOneTheTableIsReadAgain() throws IOException {
    try (PostgresServer server = PostgresServer.start("fsync=off")) {
      server.execute(
          "postgres",
          """
          create table videos (id text primary key, title text, publish_at timestamp);
          insert into videos values ('soon', 'x', '%s'), ('out', 'x', '%s')
          """
              .formatted(now.plusHours(3), now.minusHours(3)));
      String yaml =
          YAML
              + "sources: {db: {type: postgres, url: '%s', tables: [{table: videos, group: catalog}]}}\n"
                  .formatted(server.url("postgres"));
      try (LocalCluster cluster = start(yaml.replace("serve: {from: catalog.publish_at}\n", ""))) {
        Caller node = new Caller(cluster.url(0));
        awaitStatus(node, "soon", 200);
        assertThat(apply(node, yaml).err())
            .contains("nothing was applied", "publish_at", "time_zone");

        assertThat(apply(node, yaml.replace("timestamp", ZONED)).exitCode()).isZero();
        awaitStatus(node, "soon", 404);
        awaitStatus(node, "out", 200);
      }
    }
  }

  private static void awaitStatus(Caller node, String id, int status) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> node.get("/v1/items/" + id).status() == status);
  }
}
