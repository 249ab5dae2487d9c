package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A table's next change replaces what another writer has stored in its group. */
@Timeout(300)
class TableWritersTest {
  @TempDir Path dir;

  @Test
  void noTakedownIsTakenThatAnEditOfTheRowWouldLift() throws IOException {
    try (PostgresServer server = PostgresServer.start("fsync=off")) {
      server.execute(
          "postgres",
          """
          create table videos (id text primary key, title text, down boolean);
          insert into videos values ('a', 'old', false), ('b', 'old', false)
          """);
      String yaml =
          """
          owner: catalog
          groups: {catalog: {fields: {title: text, down: boolean}, hide_when: {down: true}}}
          sources:
            db: {type: postgres, url: '%s', tables: [{table: videos, group: catalog}]}
          """
              .formatted(server.url("postgres"));
      try (LocalCluster cluster =
          LocalCluster.builder(dir.resolve("cluster"))
              .nodes(1)
              .yaml(yaml)
              .jvmOptions("-Xmx512m")
              .start()) {
        Caller node = new Caller(cluster.url(0));
        await().atMost(Duration.ofMinutes(1)).until(() -> node.get("/v1/items/a").status() == 200);

        Caller.Answer takedown = node.write(put("a", "catalog", 1000, "{'down':true}"));
        assertThat(takedown.outcomes()).containsExactly("invalid");
        assertThat(takedown.body()).contains("Change the row in the database");
        assertThat(node.write("{\"id\":\"b\",\"delete\":true,\"version\":1000}").outcomes())
            .containsExactly("applied");
      }
    }
  }
}
