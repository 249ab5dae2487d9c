package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.LogFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A connector that a real node finds on its class path. Each test has a collection of its own. */
@Timeout(300)
class ConnectorTest {
  private static final String GROUPS =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, views: long}}
        moderation: {fields: {state: keyword}, hide_when: {state: down}}
      """;

  private static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    folder = dir;
    cluster =
        LocalCluster.builder(dir.resolve("nodes"))
            .nodes(1)
            .yaml(GROUPS)
            .jvmOptions("-Xmx256m")
            .start();
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static Caller configured(String name, String yaml) {
    Caller collection = new Caller(cluster.url(0)).in(name);
    Caller.Answer answer = collection.send("PUT", "/v1/config", yaml);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return collection;
  }

  private static String with(LogFile file, String group) {
    return GROUPS + "sources:\n  log: " + file.sourceOf(group) + "\n";
  }

  private static void await(Caller node, String path, String... parts) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() -> assertThat(node.get(path).body()).contains(parts));
  }

  @Test
  void aRowThatDoesNotFitIsWithheldAndReplayedOnceItDoes() {
    LogFile file = new LogFile(folder.resolve("letters"));
    file.put("a", 1, "{'title':'rye'}");
    Caller node = configured("letters", with(file, "catalog"));
    await(node, "/v1/items/a", "rye");

    file.put("a", 2, "{'title':'wheat','shop':'corner'}");
    await(node, "/v1/sources/log/dead-letters", "shop");
    await(node, "/v1/items/a", "\"pending\":2");

    configured(
        "letters",
        with(file, "catalog")
            .replace("views: long", "views: long, shop: {type: keyword, index: false}"));
    Awaitility.await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() -> {
          node.send("POST", "/v1/sources/log/dead-letters/replay", "");
          assertThat(node.get("/v1/items/a").body()).contains("wheat", "corner");
        });
  }

  @Test
  void aCopyThatLacksMostRowsWaitsForAYesWithSearchesClosed() {
    LogFile file = new LogFile(folder.resolve("most"));
    IntStream.range(0, 150).forEach(n -> file.put("i" + n, 1, "{'title':'rye'}"));
    Caller node = configured("most", with(file, "catalog"));
    await(node, "/v1/sources", "\"running\"");

    IntStream.range(1, 150).forEach(n -> file.forget("i" + n));
    file.compact();
    await(node, "/v1/sources", "lacks 149 of the group's 150 rows");
    await(node, "/v1/items/i1", "has a gap");
    assertThat(node.get("/v1/staging/i1").body()).contains("rye").doesNotContain("withdrawn");

    assertThat(node.send("POST", "/v1/sources/log/resume", "").status()).isEqualTo(200);
    await(node, "/v1/items/i0", "rye");
    assertThat(node.get("/v1/items/i1").status()).isEqualTo(404);
  }

  @Test
  void aTakedownWhoseRowIsLostStands() {
    LogFile file = new LogFile(folder.resolve("verdicts"));
    file.put("a", 1, "{'state':'down'}");
    Caller node = configured("verdicts", with(file, "moderation"));
    node.write(
        Caller.put("a", "catalog", 1, "{}"), Caller.put("b", "catalog", 1, "{'title':'rye'}"));
    await(node, "/v1/items/b", "rye");
    assertThat(node.get("/v1/items/a").status()).isEqualTo(404);

    file.forget("a");
    file.compact();
    await(node, "/v1/sources/log/dead-letters", "No delete was read, so it stands");
    await(node, "/v1/items/b", "rye");
    assertThat(node.get("/v1/items/a").status()).isEqualTo(404);
  }

  @Test
  void wrongSettingsAreRefusedWithTheirPlace() {
    String yaml = GROUPS + "sources:\n  log: {type: logfile, group: catalog, path: here}\n";
    Caller node = new Caller(cluster.url(0));
    assertThat(node.send("PUT", "/v1/config", yaml).body())
        .contains("sources.log.path", "absolute");
    assertThat(node.send("PUT", "/v1/config", yaml.replace("path:", "pth:")).body())
        .contains("did you mean 'path'");
  }

  @Test
  void theManualShowsThisConnector() throws IOException {
    String code =
        Files.readString(Path.of("src/test/java/io/freshet/testbed/sources/LogFileConnector.java"));
    assertThat(code.lines().count()).isLessThan(200);
    String shown =
        Files.readString(Path.of("../docs/tasks/connectors.md"))
            .split("```java\n", -1)[1]
            .split("```", -1)[0];
    assertThat(code.replaceAll("\\s+", " ")).contains(shown.replaceAll("\\s+", " ").strip());
  }
}
