package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Fence;
import io.freshet.model.ItemRecord;
import io.freshet.search.query.wire.StoredTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Scores on seven nodes, none of which has all shards. */
class ScoringTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 7, 7, 3);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void equalItemsScoreAlikeAndRareWordsCountMoreWhateverTheirShards() {
    add("common", 30, "river walk");
    add("rare", 3, "glacier walk");
    JsonNode reply = cluster.search("{'q':'river glacier','match':'any','limit':40}");
    assertThat(ids(reply).subList(0, 3)).allMatch(id -> id.startsWith("rare"));
    assertThat(reply.findValuesAsString("score").stream().distinct()).hasSize(2);
    assertThat(cluster.tableOf(reply).getItems()).isEqualTo(33);
  }

  @Test
  void aFieldThatIsTheQueryRanksAboveOneThatHoldsIt() {
    String often = "tide table ".repeat(6);
    cluster.commit(
        List.of(
            cluster.titled("is", "Tide-Table"),
            cluster.titled("reversed", "table tide"),
            cluster.record(
                "holds",
                Map.of("catalog.title", often, "catalog.body", often, "tags.caption", often))));
    assertThat(ids(cluster.search("{'q':'tide table'}")))
        .containsExactly("is", "holds", "reversed");
    assertThat(ids(cluster.search("{'q':'tide table','sort':['score']}"))).startsWith("is");
  }

  @Test
  void raritiesFollowNewTextAfterManyOtherChanges() {
    for (int round = 0; round < 10; round++) {
      add("old", 400, "river walk");
    }
    cluster.search("{'q':'river'}");
    add("new", 300, "der fluss");
    assertThat(cluster.tableOf(cluster.search("{'q':'der'}")).getWordsList()).contains("der");
  }

  @Test
  void anErasureChangesNoUnmarkedScoreAtOneCut() {
    add("kept", 30, "river walk");
    add("gone", 3000, "rivet walk");
    String search = "{'q':'rive','prefix':true}";
    cluster.search(search);
    // A count of other shards may miss a word too. This one misses it since it was planted.
    cluster.tables.plant("rivez", 3030);
    Map<String, Set<String>> scores = new TreeMap<>();
    List<Boolean> marked = new ArrayList<>();
    Consumer<TestCluster.Node> ask =
        node -> {
          JsonNode reply = cluster.search(node, TestCluster.json(search));
          marked.add(reply.has("provisional_scores"));
          if (!marked.getLast()) {
            scores
                .computeIfAbsent(reply.get("cut").asString(), _ -> new TreeSet<>())
                .add(reply.findValuesAsString("score").toString());
          }
        };
    ask.accept(cluster.nodes.getFirst());
    CompletableFuture<Fence> change = new CompletableFuture<>();
    var erased = cluster.gateway().queries.dropUnusedWords(CompletableFuture::allOf, () -> change);
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.nodes.subList(0, 2).forEach(ask);
    change.complete(cluster.commit(List.of()));
    cluster.world.await(erased);
    marked.clear();
    cluster.nodes.forEach(ask);
    assertThat(scores.values())
        .hasSize(2)
        .allMatch(atOneCut -> atOneCut.size() == 1)
        .doesNotHaveDuplicates();
    assertThat(marked).containsOnly(false);
  }

  @Test
  void aRepeatedWordCounts() {
    cluster.commit(List.of(cluster.titled("a", "heat of it"), cluster.titled("b", "flow of it")));
    assertThat(ids(cluster.search("{'q':'heat flow heat','match':'any'}")))
        .containsExactly("a", "b");
    assertThat(ids(cluster.search("{'q':'flow heat flow','match':'any'}")))
        .containsExactly("b", "a");
  }

  @Test
  void gatewaysThatRaceForATableAllUseTheStoredOneAndThenAskNoMore() {
    for (int round = 0; round < 25; round++) {
      add("r" + round, 10, "ferry " + "late ".repeat(round % 4));
      List<CompletableFuture<SearchResult>> racing = new ArrayList<>();
      cluster.nodes.forEach(node -> racing.add(node.queries.search(json("{'q':'ferry late'}"))));
      assertThat(racing.stream().map(cluster.world::await).map(ScoringTest::scores).distinct())
          .hasSize(1);
    }
    List<StoredTable> tables = cluster.tables.history;
    assertThat(tables).hasSizeBetween(5, 20);
    for (int i = 1; i < tables.size(); i++) {
      assertThat(tables.get(i).getAfter()).isEqualTo(tables.get(i - 1).getUntil());
    }
    cluster.nodes.forEach(node -> cluster.search(node, json("{'q':'ferry'}")));
    int calls = cluster.tables.calls;
    cluster.nodes.forEach(node -> cluster.search(node, json("{'q':'never asked before'}")));
    assertThat(cluster.tables.calls).isEqualTo(calls);
  }

  @Test
  void ofGatewaysThatAllLackATableOneCounts() {
    add("item", 40, "ferry");
    searchThroughAllAtOnce();
    assertThat(cluster.shardsCounted).isEqualTo(7);
  }

  @Test
  void oneGatewayTakesOverTheCountOfOneThatIsGone() {
    add("item", 40, "ferry");
    cluster.tables.store("word-count-turn", 0, ByteString.copyFromUtf8("taken"));
    searchThroughAllAtOnce();
    assertThat(cluster.shardsCounted).isEqualTo(7);
  }

  private void searchThroughAllAtOnce() {
    List<CompletableFuture<SearchResult>> racing =
        cluster.nodes.stream().map(node -> node.queries.search(json("{'q':'ferry'}"))).toList();
    assertThat(racing.stream().map(cluster.world::await).map(TestCluster::render))
        .noneMatch(reply -> reply.has("provisional_scores"));
  }

  @Test
  void withoutTheControlGroupSearchesGoOnAndSayWhenTheirTableIsMissing() {
    add("old", 40, "harbour");
    JsonNode before = cluster.search("{'q':'harbour'}");
    cluster.tables.isDown = true;
    assertThat(cluster.search("{'q':'harbour'}")).isEqualTo(before);
    add("new", 200, "harbour lights");
    for (int i = 0; i < 2; i++) {
      JsonNode meanwhile = cluster.search("{'q':'harbour','count':true}");
      assertThat(meanwhile.get("total").asInt()).isEqualTo(240);
      assertThat(meanwhile.get("provisional_scores").asBoolean()).isTrue();
    }
    cluster.tables.isDown = false;
    for (int i = 0; i < 500 && cluster.tables.history.size() < 2; i++) {
      cluster.search("{'q':'harbour'}");
    }
    assertThat(cluster.search("{'q':'harbour'}").has("provisional_scores")).isFalse();
  }

  /** The changes outrun each table while it is made, and replicas forget a cut in that time. */
  @ParameterizedTest
  @ValueSource(ints = {60, 120, 200, 400})
  void aSearchWaitsThreeSecondsInAllThoughEveryTableComesTooLate(int millisOfACall) {
    add("old", 40, "harbour");
    cluster.tables.slowerByMillis = millisOfACall;
    List<CompletableFuture<SearchResult>> searches = new ArrayList<>();
    for (int tenth = 0; tenth < 41; tenth++) {
      if (tenth < 7) {
        searches.add(cluster.nodes.get(tenth).queries.search(json("{'q':'harbour'}")));
      }
      add("new", 100, "lights");
      cluster.world.runFor(Duration.ofMillis(100));
    }
    assertThat(searches).allMatch(found -> found.isDone() && found.join().hits().size() == 10);
  }

  @Test
  void aLaterIndexsTableChangesNoScoreOfThisOne() {
    add("old", 40, "harbour");
    JsonNode first = cluster.search(cluster.nodes.getFirst(), json("{'q':'harbour'}"));
    StoredTable later =
        cluster.tables.history.getFirst().toBuilder()
            .setNumber(1)
            .setIndex(9)
            .clearCounts()
            .build();
    cluster.tables.store("word-tables/1", 0, later.toByteString());
    assertThat(cluster.search(cluster.nodes.getLast(), json("{'q':'harbour'}"))).isEqualTo(first);
  }

  @Test
  void aGatewayThatMissedTheSwitchLearnsFromTheReplicasThatItsAnswerIsProvisional() {
    add("old", 40, "harbour");
    assertThat(cluster.search("{'q':'harbour'}").has("provisional_scores")).isFalse();
    cluster.nodes.forEach(node -> node.knowsALaterIndex = true);
    assertThat(cluster.search("{'q':'harbour'}").has("provisional_scores")).isTrue();
    List<CompletableFuture<SearchResult>> batch =
        IntStream.range(0, 8)
            .mapToObj(_ -> cluster.gateway().queries.search(json("{'q':'harbour'}")))
            .toList();
    assertThat(batch.stream().map(cluster.world::await)).allMatch(SearchResult::provisionalScores);
  }

  @Test
  void aCutThatWasReadBeforeAChangeOfConfigurationIsNotUsedAfterIt() {
    add("old", 40, "harbour");
    CompletableFuture<SearchResult> open =
        cluster.gateway().queries.search(json("{'q':'harbour'}"));
    cluster.world.runFor(Duration.ofNanos(500_000));
    Fence moved = cluster.commit(List.of());
    cluster.configure(
        TestCluster.CONFIGURATION
            .next(TestCluster.CONFIGURATION.yaml().replace("wlan", "wifi"))
            .next());
    assertThat(cluster.world.await(open).cut().covers(moved)).isTrue();
  }

  private static List<String> scores(SearchResult result) {
    return result.hits().stream().map(hit -> hit.record().id() + "=" + hit.score()).toList();
  }

  private void add(String name, int count, String title) {
    List<ItemRecord> items =
        IntStream.range(0, count).mapToObj(i -> cluster.titled(name + "-" + i, title)).toList();
    cluster.commit(items);
  }
}
