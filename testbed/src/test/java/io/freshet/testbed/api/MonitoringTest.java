package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, and the files that Prometheus and Grafana take. */
@Timeout(300)
class MonitoringTest {
  private static final String MARKUP = "<img src=x onerror=document.title=1>";

  private Browser browser;
  private static PostgresServer postgres;
  private static LocalCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    postgres = PostgresServer.start();
    postgres.execute(
        PostgresServer.DATABASE, "CREATE TABLE scores (id text PRIMARY KEY, score text)");
    String source =
        "sources:\n  scores: {type: postgres, url: \"%s\", tables: [{table: scores, group: quality}]}\n"
            .formatted(postgres.url(PostgresServer.DATABASE));
    // No connector feeds this group, so what is announced for it stays owed.
    String pushedGroup = "  rating:\n    fields: {stars: long}\n";
    cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(Caller.YAML + pushedGroup + source)
            .jvmOptions("-Xmx256m")
            .start();
    node = new Caller(cluster.url(0));
  }

  @AfterAll
  static void stop() throws Exception {
    for (AutoCloseable part : Stream.of(cluster, postgres).filter(Objects::nonNull).toList()) {
      part.close();
    }
  }

  @Test
  void overviewShowsALookupThatBreaksThePromise() {
    node.write("{'id':'late','group':'moderation','announce':3}");
    open("overview");
    browser.await("group moderation is owed for");
    assertThat(browser.texts("td .bad")).isNotEmpty();
  }

  @Test
  void searchLeadsToAnItemAndUsersTextStaysText() {
    String token =
        node.write(
                put(MARKUP, "catalog", Long.MAX_VALUE, "{'title':'bagel " + MARKUP + "'}"),
                "{'id':'" + MARKUP + "','group':'rating','announce':5}")
            .token();
    node.get("/v1/cut?timeout_ms=60000&wait_for=" + token);
    open("search");
    browser.type("main input", "bagel\n");
    browser.await("bagel " + MARKUP);
    browser.click("main h2 a");
    browser.await("Announced");
    assertThat(browser.texts("main td"))
        .containsSubsequence("catalog", "9223372036854775807", "rating", "5", "source");
    assertThat(browser.texts("main img")).isEmpty();
  }

  @Test
  void jobIsCancelledOnlyAfterAYes() {
    node.send("PUT", "/v1/jobs/nightly", "{'group':'quality','rows':1200,'progress':0.4}");
    open("jobs");
    browser.await("at least 1,200");
    browser.click("[aria-label='Cancel nightly']");
    assertThat(browser.answer(false)).contains("nightly", "quality");
    node.send("PUT", "/v1/jobs/nightly", "{'group':'quality','rows':1300,'progress':0.5}");
    browser.await("at least 1,300");
    assertThat(node.get("/v1/jobs/nightly").body()).contains("running");

    browser.click("[aria-label='Cancel nightly']");
    browser.answer(true);
    browser.await("cancelled");
  }

  @Test
  void jobsKeepTheirRowsWhileTheyReportAndOthersBegin() {
    node.send("PUT", "/v1/jobs/first", "{'group':'quality','rows':7100}");
    node.send("PUT", "/v1/jobs/second", "{'group':'quality','rows':7200}");
    open("jobs");
    browser.await("7,200");
    String[] before = browser.texts("main td:first-child").toArray(String[]::new);
    node.send("PUT", "/v1/jobs/first", "{'group':'quality','rows':7300}");
    node.send("PUT", "/v1/jobs/third", "{'group':'quality','rows':7400,'done':true}");
    browser.await("7,400");
    assertThat(browser.texts("main td:first-child")).startsWith(before).endsWith("third");
    assertThat(browser.texts("main td")).contains("at least 7,300", "7,400");
  }

  @Test
  void pageGoesOnAfterAButtonThatFails() {
    node.send("PUT", "/v1/jobs/brief", "{'group':'quality','rows':3400,'progress':0.4}");
    open("jobs");
    browser.await("3,400");
    browser.run("window.cancel = document.querySelector(`[aria-label='Cancel brief']`)");
    node.send("PUT", "/v1/jobs/brief", "{'group':'quality','rows':3500,'progress':1,'done':true}");
    browser.run("window.confirm = () => true; window.cancel.click()");
    browser.await("already done");
    node.send("PUT", "/v1/jobs/later", "{'group':'quality','rows':5600,'progress':1,'done':true}");
    browser.await("5,600");
    browser.await("already done");
  }

  @Test
  void frozenNodeLeavesNoOldAnswerOnThePage() {
    open("search/nothing");
    browser.await("No hits.");
    cluster.pause(0);
    try {
      browser.type("main input", "bagel\n");
      assertThat(browser.texts("main")).noneMatch(text -> text.contains("No hits."));
      browser.await("This node does not answer");
      assertThat(browser.texts("main input")).hasSize(4);
    } finally {
      cluster.resume(0);
    }
    cluster.awaitServing();
  }

  @Test
  void figuresThatNoShardGivesAreUnknown() {
    open("item");
    browser.run(
        """
        const status = await (await fetch("v1/status")).json();
        Object.assign(status, {partial: true, items: 0, sources: [], problems: ["the state of the sources cannot be read"]});
        status.shards = status.shards.map(({shard, staging, search}) => ({shard, staging, search}));
        Object.values(status.groups).forEach(group => Object.assign(group, {unserved_ms: 0, owed: 0, owed_ms: 0}));
        const history = {from_ms: 0, until_ms: 2000, step_ms: 2000, points: []};
        window.fetch = async (path) => Response.json(path.includes("history") ? history : status);
        location.hash = "overview";
        """);
    browser.await("These figures leave out");
    assertThat(browser.texts("main h2, main td"))
        .anyMatch(text -> text.contains("items: unknown"))
        .contains("owed: unknown", "dead letters: unknown")
        .doesNotContain("0 ms");
  }

  @Test
  void deadLettersPageAndAReplaySaysWhatItDid() {
    postgres.execute(PostgresServer.DATABASE, "INSERT INTO scores VALUES ('spoilt', 'high')");
    open("letters");
    browser.await("expected a number, but found 'high'");
    assertThat(node.command("dead-letters", "list", "scores").out()).contains("spoilt");
    assertThat(node.get("/v1/sources/scores/dead-letters").status()).isEqualTo(200);
    browser.click("main td a");
    browser.await("has a dead letter for it");
    browser.visit(cluster.url(0) + "/#letters");
    browser.click("main td button");
    browser.await("0 replayed, 1 remaining");

    postgres.execute(
        PostgresServer.DATABASE,
        "INSERT INTO scores SELECT 'bad' || n, 'low' FROM generate_series(1, 52) n");
    browser.await("53 dead letters");
    List<String> firstPage = browser.texts("main td a");
    assertThat(firstPage).hasSize(50);
    browser.click("[rel=next]");
    browser.await("First page");
    assertThat(browser.texts("main td a")).hasSize(3).doesNotContainAnyElementsOf(firstPage);
    assertThat(node.command("dead-letters", "discard", "scores", "--all").exitCode()).isZero();
  }

  @Test
  void alertsAndDashboardUseMetricsThatExistAndEachAlertHasItsRunbook() throws IOException {
    node.get("/v1/status");
    String alerts = Files.readString(Path.of("../deploy/alerts.yml"));
    String runbooks = Files.readString(Path.of("../docs/tasks/monitoring.md"));
    String used = alerts + Files.readString(Path.of("../deploy/grafana-dashboard.json")) + runbooks;
    // A node without credentials has no certificate to report.
    assertThat(node.get("/metrics").body()).contains(matches("freshet_(?!certificate)\\w+", used));
    assertThat(runbooks).contains(matches("(?<=alert:) \\w+\\n", alerts));
  }

  @Test
  void failuresOfEachKindOfQueryPage() throws IOException {
    String alerts = Files.readString(Path.of("../deploy/alerts.yml"));
    assertThat(matches("(?<=route=~\")POST /v1/[^\"]*search[^\"]+", alerts))
        .hasSize(2)
        .allSatisfy(routes ->
            assertThat(
                    List.of(
                        "POST /v1/search",
                        "POST /v1/searches",
                        "GET /v1/items/{id}",
                        "POST /v1/collections/{collection}/search",
                        "GET /v1/collections/{collection}/items/{id}"))
                .allMatch(route -> route.matches(routes)));
  }

  @Test
  void shardWithoutNodesIsLeaderlessAndItsReplayedChangesHaveNoTime(@TempDir Path dir)
      throws IOException {
    try (LocalCluster four =
        LocalCluster.builder(dir)
            .nodes(4)
            .yaml(Caller.YAML)
            .nodeFlags("--shards=1")
            .flagsOf(0, "--roles=control,gateway")
            .flagsOf(1, "--roles=control,gateway")
            .flagsOf(2, "--roles=control,gateway")
            .flagsOf(3, "--roles=gateway,staging,assembler,search,source")
            .jvmOptions("-Xmx256m")
            .start()) {
      Caller gateway = new Caller(four.url(0));
      gateway.write(Caller.put("a", "catalog", 1, "{}"));
      four.kill(3);
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(gateway.get("/metrics").body())
                  .containsPattern("\nfreshet_shards_leaderless\\S* 1"));
      four.restart(3);
      four.awaitServing();
      assertThat(gateway.get("/v1/explain/a").body())
          .contains("arrived")
          .doesNotContain("changed_at");
    }
  }

  private void open(String page) {
    browser = Browser.openOrSkip();
    browser.visit(cluster.url(0) + "/#" + page);
  }

  @AfterEach
  void closeBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }

  @Test
  void mapOfAThousandNodesFitsOneScreen() {
    open("search");
    browser.await("Dead letters");
    List<?> heightAndDown =
        (List<?>)
            browser.run(
                """
                const ids = Array.from({length: 1000}, (_, n) => `node${n}:7500`);
                const nodes = ids.map((id, n) => ({id, zone: `z${n % 3}`, alive: n !== 17, roles: []}));
                const shards = ids.map((id, n) => ({shard: n, leader: id, head: 9, cut: 9, items: 5, staging: [id], search: [id]}));
                const map = (await import("/console/map.js")).clusterMap({problems: [], nodes, shards, control: {leader: ids[0]}});
                map.style.width = "560px";
                document.body.append(map);
                const found = [map.offsetHeight, map.querySelectorAll("button.bad").length];
                map.remove();
                return found;
                """);
    assertThat((Long) heightAndDown.get(0)).isLessThan(800);
    assertThat(heightAndDown.get(1)).isEqualTo(1L);
  }
}
