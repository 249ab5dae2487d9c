package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.staging.Origin;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.JsonServer.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@SuppressWarnings("InlineFormatString")
class DerivationTest {
  private static final String CATALOG =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, views: long}}
      """;

  @TempDir Path folder;
  private final CountDownLatch slowAsked = new CountDownLatch(1);
  private final CountDownLatch slowMayAnswer = new CountDownLatch(1);
  private final JsonServer service = new JsonServer(this::derive);
  private final AtomicInteger largestBatch = new AtomicInteger();
  private Rig rig;

  @AfterEach
  void stop() {
    rig.close();
    service.close();
  }

  @Test
  void builtInTokenizerGivesDistinctLowerCaseWordsAtTheInputsVersion() {
    rig = new Rig(yaml("builtin: tokens"), folder).start();
    rig.write(title("a", 7, "Sourdough: ＳＯＵＲdough, Хлеб & 面包 #2"));
    rig.expect("a", "tokens", "{'tokens':['sourdough','хлеб','面','包','2']}");
    assertThat(rig.cell("a", "tokens").version()).isEqualTo(Version.of(7, 0));
    rig.write(new Change.Put(ItemId.of("a"), 0, Version.of(8), Fields.EMPTY));
    rig.expect("a", "tokens", "{'tokens':[]}");
  }

  @Test
  void verdictHidesItsItemInAnyCase() {
    String verdict =
        "  spam: {derive: {from: [catalog.title], builtin: tokens}, fields: {words: keyword}, hide_when: {words: [PILLS]}}";
    rig = new Rig(CATALOG + verdict, folder).start();
    rig.write(title("a", 1, "Cheap pills"));
    rig.expect("a", "spam", "{'words':['cheap','PILLS']}");
    assertThat(rig.isServed("a")).isFalse();
  }

  @Test
  void slowResultForAnOldInputLoses() throws InterruptedException {
    rig = new Rig(byService(0), folder).start();
    rig.write(title("a", 1, "slow"));
    slowAsked.await();
    rig.write(title("a", 2, "quick"));
    rig.expect("a", "tokens", "{'tokens':'quick/0'}");
    slowMayAnswer.countDown();
    Rig.eventually(() -> assertThat(rig.status("tokens").changes()).isEqualTo(2));
    assertThat(rig.shown("a", "tokens")).isEqualTo("{'tokens':'quick/0'}");
  }

  @Test
  void inputThatTheServiceCannotTakeFailsAlone() {
    rig = new Rig(byService(0), folder).start();
    write(Origin.live("test"), 300, n -> n == 0 ? "poison" : "t" + n);
    IntStream.range(1, 300)
        .forEach(n -> rig.expect("item" + n, "tokens", "{'tokens':'t" + n + "/0'}"));
    rig.expectState("tokens", "retrying", "item 'item0' owes version [1,0]: url: HTTP status 500");
  }

  @Test
  void newModelDerivesEverythingAgainAsBulkWorkThatLiveEditsPass() {
    rig = new Rig(byService(0), folder).start();
    write(Origin.bulk("import"), 2500, n -> "t" + n);
    IntStream.range(0, 2500)
        .forEach(n -> rig.expect("item" + n, "tokens", "{'tokens':'t" + n + "/0'}"));
    rig.throttle = Origin::bulk;
    rig.node.apply(byService(1));
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasPositiveValue());
    rig.write(title("live", 1, "edit"));
    rig.expect("live", "tokens@next", "{'tokens':'edit/1'}");
    rig.expect("live", "tokens", "{'tokens':'edit/0'}");
    assertThat(rig.shown("item1", "tokens")).isEqualTo("{'tokens':'t1/0'}");

    rig.stop();
    rig.throttle = _ -> false;
    rig.start();
    IntStream.range(0, 2500)
        .forEach(n -> rig.expect("item" + n, "tokens@next", "{'tokens':'t" + n + "/1'}"));
    assertThat(rig.cell("item1", "tokens@next").version()).isEqualTo(Version.of(1, 1));
  }

  @Test
  void groupAddedLaterIsDerivedForExistingItems() {
    rig = new Rig(CATALOG, folder);
    rig.sources = rig.node.start(rig.staging);
    rig.write(title("a", 3, "Rye"));
    rig.node.apply(yaml("builtin: tokens"));
    rig.expect("a", "tokens", "{'tokens':['rye']}");
  }

  @Test
  void backlogOfLongInputsGoesInSmallRequests() {
    rig = new Rig(byService(0), folder);
    Fields inputs = Fields.of("t" + " ".repeat(900_000));
    List<Change> changes =
        IntStream.range(0, 60)
            .<Change>mapToObj(n -> new Change.Put(ItemId.of("item" + n), 0, Version.of(1), inputs))
            .toList();
    rig.staging.write(rig.node.configuration(), Origin.live("test"), changes).join();
    rig.start();
    IntStream.range(0, 60).forEach(n -> rig.expect("item" + n, "tokens", "{'tokens':'t/0'}"));
    assertThat(largestBatch).hasValueLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", catalog.title"})
  void serviceGetsChildrenAsAGetShowsThem(String otherInput) {
    try (JsonServer echo =
        new JsonServer(request -> {
          JsonNode item = request.body().path("items").path(0);
          String inputs = item.path("inputs").toString().replace("licences.", "").replace("\"", "");
          return new Reply(
              200,
              Map.of(
                  "items",
                  List.of(Map.of("id", item.path("id"), "fields", Map.of("seen", inputs)))));
        })) {
      String groups =
          """
            licences: {many: true, fields: {ended: long, note: text}}
            echo: {fields: {seen: text}, derive: {from: [licences.ended, licences.note%s], url: '%s'}}
            years: {fields: {seen: text}, derive: {from: [licences.ended%1$s], url: '%2$s'}}
          """;
      rig = new Rig(CATALOG + groups.formatted(otherInput, echo.url()), folder).start();
      rig.write(licences(1, Fields.of(null, null, "renewed"), Fields.of(null, 2026L, "lapsed")));
      rig.expect("a", "echo", "{'seen':'{ended:[null,2026],note:[renewed,lapsed]}'}");
      rig.expect("a", "years", "{'seen':'{ended:[null,2026]}'}");

      rig.write(licences(2, Fields.of(null, 2026L), Fields.EMPTY));
      rig.expect("a", "years", "{'seen':'{ended:[2026,null]}'}");
    }
  }

  private Change licences(long number, Fields german, Fields french) {
    Version version = Version.of(number);
    return Change.Children.some(
        ItemId.of("a"),
        rig.group("licences"),
        List.of(
            new Child("de", version, Child.State.LIVE, german),
            new Child("fr", version, Child.State.LIVE, french)));
  }

  @Test
  void switchIsRefusedThoughTheHeadOfTheBacklogIsPaidMeanwhile() {
    rig = new Rig(yaml("builtin: tokens"), folder).start();
    rig.node.apply(byService(1));
    Supplier<CompletableFuture<Optional<String>>> missing =
        () -> rig.sources.missingNextValues(rig.node.configuration(), false);
    Rig.eventually(() ->
        assertThat(missing.get())
            .succeedsWithin(Duration.ofMinutes(1))
            .isEqualTo(Optional.empty()));
    write(Origin.live("test"), 1000, _ -> "slow");
    IntStream.range(0, 1000).forEach(n -> rig.expect("item" + n, "tokens", "{'tokens':['slow']}"));
    int next = rig.group("tokens@next");
    List<Change.Put> allButTheLast =
        rig.staging.debts(0, next, false, null, 999).join().stream()
            .map(debt -> new Change.Put(debt.id(), next, debt.version(), Fields.EMPTY))
            .toList();

    CompletableFuture<Optional<String>> answer = missing.get();
    // A third of the time that the check gives the service.
    Tasks.sleep(Duration.ofSeconds(1));
    rig.staging.write(rig.node.configuration(), Origin.live("test"), allButTheLast).join();

    assertThat(answer.join()).get().asString().contains("no value in tokens@next");
    slowMayAnswer.countDown();
  }

  private Reply derive(JsonServer.Request request) {
    largestBatch.accumulateAndGet(request.body().path("items").size(), Math::max);
    List<Object> items = new ArrayList<>();
    for (JsonNode item : request.body().path("items")) {
      String title = item.path("inputs").path("title").asString().strip();
      if (title.equals("poison")) {
        return new Reply(500, "cannot");
      }
      if (title.equals("slow")) {
        slowAsked.countDown();
        Uninterruptibles.awaitUninterruptibly(slowMayAnswer);
      }
      String token = title + "/" + request.body().path("model");
      items.add(Map.of("id", item.path("id"), "fields", Map.of("tokens", token)));
    }
    return new Reply(200, Map.of("items", items));
  }

  private String byService(int model) {
    return yaml("url: '" + service.url() + "/tokens', timeout_ms: 60000, model: " + model);
  }

  private static String yaml(String settings) {
    return CATALOG
        + "  tokens: {fields: {tokens: keyword}, derive: {from: [catalog.title], "
        + settings
        + "}}\n";
  }

  private static Change title(String id, long version, String title) {
    return new Change.Put(ItemId.of(id), 0, Version.of(version), Fields.of(title));
  }

  private void write(Origin origin, int count, IntFunction<String> title) {
    List<Change> changes =
        IntStream.range(0, count).mapToObj(n -> title("item" + n, 1, title.apply(n))).toList();
    rig.sources.write(rig.node.configuration(), origin, changes).join();
  }
}
