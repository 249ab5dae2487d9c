package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClosedLoadTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text}
      """;
  private static final int ITEMS_A_FILE = 60_000;

  @TempDir Path folder;

  @Test
  void itIsBuiltOnceThroughKillsAndOpensOnTwoCopies() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(folder.resolve("cluster"))
            .nodes(3)
            .nodeFlags("--shards=1")
            .yaml(YAML)
            .jvmOptions("-Xmx512m")
            .start()) {
      Caller node = new Caller(cluster.url(0));
      assertThat(node.command("load", "begin").exitCode()).isZero();
      assertThat(node.command("load", "begin").exitCode()).isZero();
      String wider = YAML + "  extra: {fields: {year: long}}\n";
      assertThat(node.send("PUT", "/v1/config", wider).status()).isEqualTo(200);
      assertThat(node.send("POST", "/v1/config/rollback", "").body()).contains("load finish");
      importFile(node, 0);
      Caller.Answer refused = node.get("/v1/items/item-1");
      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.body()).contains("freshet load finish");
      assertThat(node.get("/health/ready").status()).isEqualTo(200);

      restartAll(cluster);
      importFile(node, 1);
      await().atMost(Duration.ofSeconds(30)).until(() -> missingSearchCopies(node) == 2);
      assertThat(node.send("POST", "/v1/load/finish", "").body()).contains("copying");
      restartAll(cluster);
      assertThat(node.command("load", "finish").out()).contains("The cluster is open.");

      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> node.get("/v1/status").json().path("healthy").asBoolean());
      assertThat(node.command("audit").exitCode()).isZero();
      assertThat(
              node.send("POST", "/v1/search", "{\"q\":\"loaded\",\"count\":true}")
                  .json()
                  .path("total")
                  .asInt())
          .isEqualTo(2 * ITEMS_A_FILE);
      node.write(put("late", "catalog", 1, "{'title':'late'}"));
      assertThat(node.send("POST", "/v1/load/begin", "").status()).isEqualTo(409);
    }
  }

  private static void restartAll(LocalCluster cluster) throws IOException {
    cluster.killAll();
    for (int node = 0; node < cluster.size(); node++) {
      cluster.restart(node);
    }
    cluster.awaitServing();
  }

  private static long missingSearchCopies(Caller node) {
    return node.get("/v1/status")
        .json()
        .path("problems")
        .valueStream()
        .filter(problem -> problem.asString().contains("s search copy on "))
        .count();
  }

  private void importFile(Caller node, int number) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve(number + ".csv"),
            IntStream.range(number * ITEMS_A_FILE, (number + 1) * ITEMS_A_FILE)
                .mapToObj(item -> "item-%d,loaded as number %d\n".formatted(item, item))
                .collect(Collectors.joining("", "id,title\n", "")));
    Caller.Run run = node.command("import", file, "--group", "catalog", "--version", 1);
    assertThat(run.exitCode()).as(run.err()).isZero();
  }
}
