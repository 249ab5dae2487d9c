package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The history on real nodes, and what the overview makes of it in a real browser. */
@Timeout(300)
class ConsoleHistoryTest {
  private static final String MARKUP = "<img src=x>";

  /**
   * Answers the page for a calm cluster of 384 nodes. {@code change} alters the point that began so
   * many seconds ago, and may return false to leave it out.
   */
  private static final String FLEET =
      """
      const status = await (await fetch("v1/status")).json();
      const ids = Array.from({length: 384}, (_, n) => `host${n}:7500`);
      Object.assign(status, {
        healthy: true, partial: false, problems: [], warnings: [], items: 9e8, control: {leader: ids[0]},
        nodes: ids.map((id, n) => ({id, zone: `z${n % 3}`, alive: true, roles: []})),
        shards: ids.slice(0, 128).map((leader, shard) => ({shard, leader, head: 9, cut: 9, items: 5, staging: [leader], search: [leader]})),
        groups: {catalog: {unserved_ms: 90, owed: 0, owed_ms: 0, behind_ms: 400, sources: ["shop"]}},
        sources: [{name: "shop", kind: "postgres", node: ids[5], state: "running", detail: "", changes: 1, dead_letters: 0, lag_ms: 300, gaps: []}],
      });
      const searches = (answered) => ({answered, refused: 0, failed: 0, median_ms: 20, p99_ms: 90});
      const until = 1_800_000_000_000;
      const point = (ago, nodes) => {
        const calm = {
          at_ms: until - 1000 * ago, has_hole: false, partial: false, searches: searches(3840), silent: [], down: [],
          nodes: ids.slice(0, nodes).map((id) => ({id, searches: searches(10), calls: {rate: 50, mean_ms: 4}, busy: 0.4, taken: 0, stalled: 0})),
          shards: [{shard: 0, unserved_ms: 90}], behind_ms: {catalog: 400}, owed_ms: {}, source_lag_ms: {shop: 300}, troubles: {}, collections: {},
        };
        return change(calm, ago) === false ? [] : [calm];
      };
      window.fetch = async (path) => {
        const seconds = Number(path.split("seconds=")[1]);
        const step = 2 * Math.ceil(seconds / 300);
        return Response.json(!seconds ? status : {
          from_ms: until - 1000 * seconds, until_ms: until, step_ms: 1000 * step, recent: point(2, 384)[0],
          points: Array.from({length: seconds / step}, (_, n) => point(seconds - n * step, 8)).flat(),
        });
      };
      location.hash = "overview//range=300";
      """;

  private static LocalCluster cluster;
  private Browser browser;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(3).yaml(Caller.YAML).jvmOptions("-Xmx256m").start();
    new Caller(cluster.url(0)).write(put("a", "catalog", 1, "{'title':'rye'}"));
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void closeBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void searchesOfEveryNodeAreRecordedAndOutlastTheControlLeader() throws IOException {
    await(() -> {
      cluster.urls().forEach(url -> new Caller(url).send("POST", "/v1/search", "{}"));
      return points(0).stream().anyMatch(ConsoleHistoryTest::hasSearchesOfAllNodes);
    });
    JsonNode recorded =
        points(0).stream()
            .filter(ConsoleHistoryTest::hasSearchesOfAllNodes)
            .findFirst()
            .orElseThrow();
    long at = recorded.path("at_ms").asLong();
    await(() -> points(0).stream().anyMatch(point -> point.path("at_ms").asLong() > at + 6000));
    JsonNode status =
        Awaitility.await()
            .atMost(Duration.ofSeconds(90))
            .until(
                () -> new Caller(cluster.url(0)).get("/v1/status").json(),
                found -> found.at("/control/leader").isString());
    JsonNode leading =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("id").equals(status.at("/control/leader")))
            .findFirst()
            .orElseThrow();
    int leader = cluster.urls().indexOf(leading.path("url").asString());
    int other = (leader + 1) % 3;

    cluster.kill(leader);
    long killedAt = System.currentTimeMillis();
    try {
      await(() ->
          points(other).stream()
              .anyMatch(point ->
                  point.path("at_ms").asLong() >= killedAt
                      && point.path("down").valueStream().anyMatch(leading.path("id")::equals)));
      assertThat(points(other)).contains(recorded);
    } finally {
      cluster.restart(leader);
      cluster.awaitServing();
    }
  }

  private static boolean hasSearchesOfAllNodes(JsonNode point) {
    return point.path("nodes").size() == 3
        && !point.path("partial").asBoolean()
        && point
            .path("nodes")
            .valueStream()
            .allMatch(node -> node.at("/searches/median_ms").isNumber());
  }

  @Test
  void anOutageIsAHole() {
    await(() -> points(0).stream().anyMatch(point -> !point.path("partial").asBoolean()));
    long before = history(0).path("until_ms").asLong();
    IntStream.of(1, 2).forEach(cluster::pause);
    long during;
    try {
      await(() -> history(0).path("until_ms").asLong() >= before + 16_000);
      during = history(0).path("until_ms").asLong();
    } finally {
      IntStream.of(1, 2).forEach(cluster::resume);
    }
    cluster.awaitServing();
    await(() ->
        points(0).stream()
            .anyMatch(point ->
                point.path("at_ms").asLong() > during && !point.path("partial").asBoolean()));

    assertThat(points(0))
        .filteredOn(point -> point.path("at_ms").asLong() >= during - 4000)
        .filteredOn(point -> point.path("at_ms").asLong() < during)
        .allMatch(point -> point.path("partial").asBoolean());
    browser = Browser.openOrSkip();
    browser.visit(cluster.url(0) + "/#overview//range=300&all=incidents");
    browser.await("Nothing was recorded");
    assertThat(browser.texts("tr[data-key=catalog] polyline").size()).isGreaterThan(1);
    assertThat(browser.texts("tr[data-key=catalog] td").get(4)).matches("at least .*|unknown");
  }

  @Test
  void aCalmFleetIsHealthyAndFitsAFewScreens() throws IOException {
    showFleet("");
    assertThat(browser.texts(".verdict h2").getFirst()).startsWith("Healthy");
    assertThat(browser.texts(".incidents li")).isEmpty();
    assertThat((Long) browser.run("return document.body.scrollHeight")).isLessThan(2000);
    assertThat(
            browser.run(
                "return [...document.querySelectorAll('section')].some(card => card.scrollWidth > card.clientWidth)"))
        .isEqualTo(false);
    Files.write(Path.of("target", "console-fleet.png"), browser.screenshot());
  }

  @Test
  void aFloodIsNamedThoughTheStatusIsHealthy() {
    showFleet(
        "if (ago < 40) point.searches = {answered: 9000, refused: 21000, failed: 0, median_ms: 2100, p99_ms: 6000}");
    assertThat(browser.texts(".verdict").getFirst())
        .startsWith("Searches are refused")
        .contains("70% of searches were refused", "6.0 s", "A flood: 30,000 searches a second");
  }

  @Test
  void aFloodIsNamedThoughSearchesStayWithinTheirLimits() {
    showFleet(
        "if (ago < 200) Object.assign(point.searches, {answered: 30000, median_ms: 90, p99_ms: 300})");
    assertThat(browser.texts(".verdict h2").getFirst()).startsWith("A flood of searches");
    assertThat(browser.texts(".incidents li"))
        .singleElement()
        .asString()
        .contains("30,000 searches a second came, against the usual 3,840", "90 ms at the median");
  }

  @Test
  void aNodeThatStandsStillIsNamedAndMarkedOnTheMap() {
    showFleet("if (ago < 40) point.nodes[0].stalled = 0.8");
    assertThat(browser.texts(".verdict").getFirst())
        .startsWith("A node is slow")
        .contains("host0:7500 was slow: it stood still for 80%");
    assertThat(browser.texts(".cells .warn")).hasSize(1);
  }

  @Test
  void nodesThatSendNoFiguresKeepItFromSayingHealthy() {
    showFleet("point.silent = [point.nodes.pop().id]");
    assertThat(browser.texts(".verdict").getFirst())
        .startsWith("No problem seen")
        .contains("1 node are not measured");
  }

  @Test
  void aSourceThatHasRecoveredIsNamedWithWhatItSaidAsText() {
    showFleet(
        """
        if (ago > 100 && ago <= 130) {
          point.source_lag_ms.shop = point.behind_ms.catalog = 1000 * (132 - ago);
          point.troubles.shop = {node: "host5:7500", state: "retrying", detail: "%s"};
        }
        """
            .formatted(MARKUP));
    assertThat(browser.texts(".verdict h2").getFirst()).startsWith("Healthy");
    assertThat(browser.texts(".incidents li"))
        .singleElement()
        .asString()
        .contains("Source shop was 30.0 s behind. On host5:7500 it was retrying: " + MARKUP);

    browser.click(".incidents a");

    browser.await("Back to now");
    assertThat(browser.texts("tr[data-key=shop]").getFirst()).contains(MARKUP);
    assertThat(browser.texts("main img")).isEmpty();
  }

  @Test
  void noLineCrossesWhatWasNotMeasured() {
    showFleet("if (ago > 100 && ago <= 130) return false; point.partial = ago > 200 && ago < 220");
    assertThat(browser.texts("tr[data-key=catalog] polyline")).hasSize(3);
    assertThat(browser.texts("tr[data-key=catalog] .hole")).hasSize(2);
    assertThat(browser.texts("tr[data-key=catalog] td")).contains("at least 400 ms");
  }

  private void showFleet(String change) {
    browser = Browser.openOrSkip();
    browser.setWidth(1280);
    browser.visit(cluster.url(0) + "/#item");
    browser.run("const change = (point, ago) => {" + change + "\n};" + FLEET);
    browser.await("384 nodes");
  }

  private static JsonNode history(int node) {
    return Awaitility.await()
        .atMost(Duration.ofSeconds(90))
        .until(
            () -> new Caller(cluster.url(node)).get("/v1/status/history?seconds=300"),
            answer -> answer.status() == 200)
        .json();
  }

  private static List<JsonNode> points(int node) {
    return history(node).path("points").valueStream().toList();
  }

  private static void await(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
