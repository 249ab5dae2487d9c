package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console's search and refreshes, in a real browser. It leaves screenshots in target/. */
@Timeout(300)
class ConsoleTest {
  private static final int PHONE = 390;
  private static final int DESK = 1280;

  private static LocalCluster cluster;
  private static Caller node;
  private Browser browser;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(1).yaml(Caller.YAML).jvmOptions("-Xmx256m").start();
    node = new Caller(cluster.url(0));
    List<String> changes = new ArrayList<>();
    for (int n = 0; n < 25; n++) {
      String state = n % 2 == 0 ? "even" : "<img src=x>";
      changes.add(put("b" + n, "catalog", 1, "{'title':'fresh bagel'}"));
      changes.add(put("b" + n, "quality", 1, "{'score':" + n + "}"));
      changes.add(put("b" + n, "moderation", 1, "{'state':'" + state + "'}"));
    }
    node.get(
        "/v1/cut?timeout_ms=60000&wait_for=" + node.write(changes.toArray(String[]::new)).token());
  }

  @AfterAll
  static void stop() throws Exception {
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
  void showsTheCollectionThatIsChosen() throws IOException {
    Caller channels = node.in("channels");
    assertThat(channels.send("PUT", "/v1/config", Caller.YAML).status()).isEqualTo(200);
    channels.get(
        "/v1/cut?timeout_ms=60000&wait_for="
            + channels.load(put("b0", "catalog", 1, "{'title':'bagel channel'}")));
    open("search/bagel", PHONE);
    browser.await("25 hits");
    browser.await("channels");
    assertFits("collections", PHONE);

    browser.click("#collection option:first-child");

    browser.await("bagel channel");
    assertThat(browser.texts("h2 a")).containsExactly("b0");
    assertThat(node.command("collections", "drop", "channels", "--yes").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {PHONE, DESK})
  void searchFiltersSortsCountsExplainsAndPages(int width) throws IOException {
    open("search/bagel", width);
    browser.await("25 hits");
    browser.type("[name=filter]", "{\"quality.score\": {\"gte\": 12}}");
    browser.type("[name=sort]", "quality.score:desc, score");
    browser.type("[name=facets]", "moderation.state\n");
    browser.await("13 hits");
    assertThat(browser.texts("h2 a")).hasSize(10).startsWith("b24", "b23");
    assertThat(browser.texts(".facets td")).containsExactly("even", "7", "<img src=x>", "6");
    browser.click("#curl summary");
    browser.click(".why summary");
    browser.await("catalog.title");
    assertFits("search", width);

    browser.click("[rel=next]");
    browser.await("11 to 13");
    assertThat(browser.texts("h2 a")).containsExactly("b14", "b13", "b12");
    assertThat(browser.texts("[rel=next]")).isEmpty();
    browser.click("[rel=prev]");
    browser.await("1 to 10");
  }

  @Test
  void shellPassesCurlWhatWasTyped() throws IOException {
    open("search", DESK);
    browser.type("[name=filter]", "{\"engagement.views\": 9007199254740993}");
    browser.type("[name=q]", "it's $(echo a) `echo b` \\ \"c\"\n");
    browser.await("No hits.");
    String script = "curl() { printf '%s\\n' \"$@\"; }\n" + browser.texts("#curl pre").getFirst();
    Process shell = new ProcessBuilder("sh", "-c", script).start();
    assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8))
        .contains(cluster.url(0) + "/v1/search\n")
        .endsWith(
            """
            -d
            {"q":"it's $(echo a) `echo b` \\\\ \\"c\\"","filter":{"engagement.views": 9007199254740993},"limit":10,"count":true,"explain":true}
            """);
  }

  @Test
  void misplacedOrMalformedFilterIsNamed() {
    open("search/moderation.state:even", DESK);
    browser.await("Put a filter in the box named Filter");
    browser.type("[name=filter]", "moderation.state:even\n");
    browser.await("Filter is not valid JSON");
  }

  @Test
  void filterThatNamesAFieldTwiceIsRefusedWithAdvice() {
    open("search", DESK);
    browser.type(
        "[name=filter]", "{\"quality.score\": {\"gte\": 4}, \"quality.score\": {\"lte\": 6}}\n");
    browser.await("duplicate key \"quality.score\". Name it once");
    assertThat(browser.texts("h2 a")).isEmpty();
  }

  @Test
  void sortMayHaveASpaceAfterItsColon() {
    open("search/bagel", DESK);
    browser.type("[name=sort]", "quality.score: desc\n");
    browser.until("the best first", () -> browser.texts("h2 a").indexOf("b23") == 1);
  }

  @Test
  void idWithAPastedSpaceLeadsToTheItem() {
    open("item/b1%20", DESK);
    browser.await("begins or ends with a space");
    browser.click("main p a");
    browser.await("visible in search");
  }

  @Test
  void longValueIsNotCutInsideAnEmoji() {
    node.write(
        put("long", "moderation", 1, "{'state':'taken_down'}"),
        put("long", "catalog", 1, "{'title':'" + "a".repeat(239) + "🥯 more'}"));
    open("item/long", DESK);
    browser.await("a…");
  }

  @Test
  void percentSignInTheAddressIsText() {
    open("search/bagel%", DESK);
    browser.await("25 hits");
  }

  @Test
  void keyInCurlyQuotesIsNamed() {
    open("item", DESK);
    browser.run("sessionStorage.setItem('freshet-key', '“key”'); location.hash = 'search'");
    browser.await("curly quote");
  }

  @Test
  void idOfDotsIsExplained() {
    node.write(put("..", "moderation", 1, "{'state':'taken_down'}"), put("..", "catalog", 1, "{}"));
    open("item/..", DESK);
    browser.await("state taken_down");
  }

  @Test
  void mapWarnsOfTheNodesAndShardsThatAProblemNames() {
    open("item", DESK);
    Object styles =
        browser.run(
            """
            const script = document.querySelector("script[type=module]").src;
            const { clusterMap } = await import(new URL("map.js", script));
            const ids = ["a:7500", "b:7500"];
            const status = {
              problems: ["the disk of a:7500 is full", "shard 0 lacks a copy"],
              control: {leader: ids[0]},
              nodes: ids.map((id) => ({id, alive: true, roles: []})),
              shards: ids.map((leader, shard) => ({shard, leader, head: 1, cut: 1, items: 1, staging: ids, search: ids})),
            };
            return [...clusterMap(status).querySelectorAll(".warn")].length;
            """);
    assertThat(styles).isEqualTo(2L);
  }

  @Test
  void facetsInJsonGiveRanges() {
    open("search", DESK);
    browser.type("[name=facets]", "{\"quality.score\": {\"edges\": [4.5]}}\n");
    browser.await("below 4.5");
    assertThat(browser.texts(".facets td")).containsExactly("below 4.5", "5", "from 4.5", "20");
  }

  @ParameterizedTest
  @ValueSource(ints = {PHONE, DESK})
  void clickAndFocusOnTheMapOutlastARefresh(int width) throws IOException {
    open("item", width);
    showSteadyOverview();
    browser.run("document.querySelector('.cells button').scrollIntoView()");
    Object scrolled = browser.run("return scrollY");
    browser.clickSlowly(".cells button", this::awaitRefresh);
    assertThat(browser.texts("main p")).anyMatch(text -> text.contains("up, leads"));
    awaitRefresh();
    assertThat(browser.texts(".cells button:focus")).hasSize(1);
    assertThat(browser.run("return scrollY")).isEqualTo(scrolled);
    assertFits("overview", width);
  }

  @Test
  void jobsStayScrolledWhileOneFailsWithItsReason() throws IOException {
    reportJob("{'group':'quality','rows':1200}");
    open("jobs", PHONE);
    browser.await("1,200");
    browser.run("document.querySelector('section').scrollLeft = 150");
    reportJob("{'group':'quality','rows':1300,'error':'<b>cut short'}");
    browser.await("1,300");
    assertThat(browser.run("return document.querySelector('section').scrollLeft")).isEqualTo(150L);
    assertThat(browser.texts("main td")).contains("failed", "<b>cut short");
    assertFits("jobs", PHONE);
  }

  /** As an importer does, it sends a report again that the node could not take just then. */
  private static void reportJob(String report) {
    Caller.Answer answer =
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> node.send("PUT", "/v1/jobs/nightly", report),
                sent -> sent.status() != 429 && sent.status() < 500);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
  }

  @Test
  void itemShowsTheValueThatHidesItAndTheVersionOfItsDelete() throws IOException {
    node.write(
        put("gone", "moderation", 1, "{'state':'taken_down'}"),
        put("gone", "catalog", 1, "{'title':'stale roll'}"));
    open("item/gone", PHONE);
    browser.await("state taken_down");
    assertFits("item", PHONE);
    node.write("{'id':'gone','delete':true,'version':77}");
    browser.click("main button");
    browser.await("deleted at version 77");
    assertThat(node.get("/v1/explain/gone").json().at("/groups/moderation").has("changed_at"))
        .as("the delete's time is not that of this group's write")
        .isFalse();
  }

  @Test
  void itemThatIsOnlyAnnouncedIsShown() {
    node.write("{'id':'coming','group':'moderation','announce':3}");
    open("item/coming", DESK);
    browser.await("hidden in staging");
  }

  @Test
  void lastOfThreeNodesNamesTheOthersAndSaysThatSearchesFail(@TempDir Path dir) throws IOException {
    try (LocalCluster three =
        LocalCluster.builder(dir).nodes(3).yaml(Caller.YAML).jvmOptions("-Xmx256m").start()) {
      three.kill(1);
      three.kill(2);
      browser = Browser.openOrSkip();
      browser.setWidth(PHONE);
      browser.visit(three.url(0));
      browser.await("searches fail");
      assertThat(String.join("\n", browser.texts("main li")))
          .contains(three.url(1) + " does not answer", three.url(2) + " does not answer")
          .doesNotContain(three.url(0));
      assertThat(new Caller(three.url(0)).send("POST", "/v1/search", "{}").status())
          .isGreaterThanOrEqualTo(500);
      assertFits("down", PHONE);
    }
  }

  /**
   * On a busy machine problems come and go, which moves the map. So the page gets one healthy
   * status again and again, in which only the number of the configuration changes.
   */
  private void showSteadyOverview() {
    browser.run(
        """
        let status;
        do {
          status = await (await fetch("v1/status")).json();
        } while (!status.healthy);
        const history = await (await fetch("v1/status/history")).json();
        window.configuration = 1000;
        window.fetch = async (path) =>
          Response.json(path.includes("history") ? {...history, points: [], recent: undefined} : {...status, configuration});
        location.hash = "overview";
        """);
    browser.await("Choose a cell");
    awaitRefresh(); // Rates appear with the second status.
  }

  private void awaitRefresh() {
    browser.await("configuration " + browser.run("return ++window.configuration"));
  }

  private void assertFits(String page, int width) throws IOException {
    Files.write(Path.of("target", "console-" + page + "-" + width + ".png"), browser.screenshot());
    assertThat((Long) browser.run("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(width);
  }

  private void open(String page, int width) {
    browser = Browser.openOrSkip();
    browser.setWidth(width);
    browser.visit(cluster.url(0) + "/#" + page);
  }
}
