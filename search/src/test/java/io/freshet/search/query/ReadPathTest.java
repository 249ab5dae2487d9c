package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.search.query.TestCluster.Node;
import io.freshet.search.query.route.Scatter;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The cut, waiting, and faults. Times here are simulated. */
class ReadPathTest {
  private static final int ITEMS = 24;
  private static final String EVERYTHING = "{'limit':100,'count':true}";

  @TempDir private Path folder;
  private TestCluster cluster;

  @AfterEach
  void close() {
    cluster.close();
  }

  private void start(int copies) {
    cluster = new TestCluster(7, folder, 3, 6, copies);
    cluster.commit(allTitled("old"));
  }

  private List<ItemRecord> allTitled(String title) {
    return IntStream.range(0, ITEMS).mapToObj(i -> cluster.titled("i" + i, title)).toList();
  }

  @Test
  void whatReplicasHoldBeyondTheCutIsNotShown() {
    start(3);
    Fence newer = cluster.publish(allTitled("new"));
    assertThat(ids(cluster.search("{'q':'new'}"))).isEmpty();
    cluster.release(newer);
    assertThat(ids(cluster.search("{'q':'old'}"))).isEmpty();
    assertThat(cluster.search(EVERYTHING).get("cut").asString()).isEqualTo(newer.toString());
  }

  @Test
  void onlyInspectionShowsHiddenItemsAndNothingShowsDeletedOnes() {
    start(3);
    cluster.commit(
        List.of(TestCluster.hidden(cluster.titled("i0", "old")), cluster.tombstone("i1")));
    assertThat(ids(cluster.search(EVERYTHING))).hasSize(ITEMS - 2).doesNotContain("i0", "i1");
    QueryCoordinator queries = cluster.gateway().queries;
    for (String name : List.of("i0", "i1", "i2", "absent")) {
      ItemId id = ItemId.of(name);
      assertThat(cluster.world.await(queries.inspect(id)).record())
          .isEqualTo(name.equals("i1") ? null : cluster.records.get(id));
      assertThat(cluster.world.await(queries.get(id, Fence.NONE)).record())
          .isEqualTo(name.equals("i2") ? cluster.records.get(id) : null);
    }
  }

  @Test
  void aGatewayWithEveryShardSendsNothing() {
    start(3);
    List<Network.Message> sent = new ArrayList<>();
    cluster.world.network().observe(sent::add);
    assertThat(ids(cluster.search(cluster.nodes.getFirst(), json(EVERYTHING)))).hasSize(ITEMS);
    assertThat(sent).isEmpty();
    cluster.search(EVERYTHING);
    assertThat(sent).as("one call and its reply, from a gateway without shards").hasSize(2);
  }

  @Test
  void anotherReplicaAnswersForAShardWhoseViewIsMissing() {
    start(3);
    Node local = cluster.nodes.getFirst();
    Fence newer = cluster.commit(allTitled("new"));
    local.dropViews(2, at -> at == newer.sequence(2));
    cluster.nodes.get(1).dropViews(2, _ -> true);
    JsonNode reply = cluster.search(local, json(EVERYTHING));
    assertThat(reply.findValuesAsString("title")).hasSize(ITEMS).containsOnly("new");
    assertThat(reply.get("total").asInt()).isEqualTo(ITEMS);
  }

  @Test
  void aCutThatNoReplicaHoldsAnyMoreIsReadAgain() {
    start(3);
    Fence newer = cluster.publish(allTitled("new"));
    cluster.nodes.subList(0, 3).forEach(node -> node.dropViews(4, at -> at < newer.sequence(4)));
    cluster.world.schedule(Duration.ofMillis(30), () -> cluster.release(newer));
    assertThat(cluster.search(EVERYTHING).findValuesAsString("title"))
        .hasSize(ITEMS)
        .containsOnly("new");
  }

  @Test
  void aSearchThatRanksForLongerThanViewsLastStillFetchesItsHits() {
    start(1);
    List<Node> replicas = cluster.nodes.subList(0, 3);
    replicas.getFirst().queryTime = Duration.ofSeconds(2);
    IndexView first = replicas.getLast().views.get(2).lastEntry().getValue();
    for (int round = 1; round < 12; round++) {
      cluster.world.schedule(
          Duration.ofMillis(400L * round),
          () -> {
            Fence cut = cluster.commit(allTitled("new"));
            replicas.forEach(node ->
                node.views
                    .keySet()
                    .forEach(shard -> node.dropViews(shard, at -> at < cut.sequence(shard))));
          });
    }

    assertThat(cluster.search(EVERYTHING).findValuesAsString("title"))
        .hasSize(ITEMS)
        .containsOnly("old");
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(first.tryRetain()).as("the lease ends with the search's time").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'limit':100}", "{'limit':100,'partial':true}"})
  void aSlowNodeThatHasEveryShardSendsALargePageFromOneCut(String request) {
    cluster = new TestCluster(7, folder, 1, 2, 1);
    cluster.commit(allTitled("old ".repeat(3000)));
    cluster.nodes.getFirst().queryTime = Duration.ofMillis(1500);
    keepWriting();
    assertThat(ids(cluster.search(request))).hasSize(ITEMS);
  }

  @Test
  void aPageWhoseRecordsAreSlowToMakeComesFromOneCut() {
    start(1);
    cluster.commit(allTitled("old ".repeat(8000)));
    cluster.search("{'fields':[]}");
    // The ranking is quick, and only the rounds of records are slow.
    cluster.nodes.get(1).queryTime = Duration.ofMillis(50);
    cluster.world.schedule(
        Duration.ofMillis(25), () -> cluster.nodes.getFirst().queryTime = Duration.ofMillis(1500));
    keepWriting();
    assertThat(cluster.search(EVERYTHING).findValuesAsString("title")).hasSize(ITEMS);
    assertThat(steps(cluster.gateway(), "cut").count()).as("it never started over").isEqualTo(2);
  }

  @Test
  void aSlowSearchForIdsIsAskedAgainAtItsCut() {
    cluster = new TestCluster(7, folder, 3, 3, 1);
    cluster.commit(IntStream.range(0, 600).mapToObj(i -> cluster.titled("i" + i, "old")).toList());
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofSeconds(1));
    keepWriting();
    assertThat(ids(cluster.search("{'limit':150,'fields':[]}"))).hasSize(150);
  }

  /** Moves the cut for ten seconds, and drops each view as late as a replica would. */
  private void keepWriting() {
    for (int round = 1; round < 25; round++) {
      cluster.world.schedule(
          Duration.ofMillis(400L * round),
          () -> {
            Fence cut = cluster.commit(List.of());
            cluster.nodes.forEach(node ->
                node.views
                    .keySet()
                    .forEach(shard -> node.dropViews(shard, at -> at < cut.sequence(shard))));
          });
    }
  }

  @Test
  void aPartialSearchHasAllItsTimeWhileEveryNodeIsUp() {
    start(2);
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofSeconds(3));
    JsonNode reply = cluster.search("{'limit':100,'fields':[],'partial':true}");
    assertThat(ids(reply)).hasSize(ITEMS);
    assertThat(reply.has("partial")).isFalse();
  }

  @Test
  void aVectorSearchMayAskForCountsAloneOfManyNodes() {
    cluster = new TestCluster(7, folder, 4, 4, 1);
    cluster.commit(List.of(cluster.record("a", Map.of("embedding.vector", new float[] {1, 0}))));
    JsonNode reply =
        cluster.search(
            "{'vector':{'field':'embedding.vector','values':[1,1]},'count':true,'limit':0}");
    assertThat(reply.get("total").asInt()).isEqualTo(1);
  }

  @Test
  void longPagesThatWaitTheirTurnReadTheCutOnlyThen() {
    start(3);
    List<Node> replicas = cluster.nodes.subList(0, 3);
    replicas.forEach(node -> node.queryTime = Duration.ofMillis(40));
    List<CompletableFuture<SearchResult>> pages = new ArrayList<>();
    Deque<Fence> cuts = new ArrayDeque<>();
    for (int step = 0; step < 100; step++) {
      for (int i = 0; i < (step == 0 ? 80 : 1); i++) {
        pages.add(cluster.gateway().queries.search(json("{'limit':500}")));
      }
      cuts.add(cluster.commit(List.of()));
      if (cuts.size() > 8) {
        Fence old = cuts.remove();
        for (Node node : replicas) {
          node.views
              .keySet()
              .forEach(shard -> node.dropViews(shard, at -> at < old.sequence(shard)));
        }
      }
      cluster.world.runFor(Duration.ofMillis(50));
    }
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(pages).allMatch(page -> page.isDone() && page.join().hits().size() == ITEMS);
    assertThat(steps(cluster.gateway(), "cut").count())
        .as("none started over")
        .isEqualTo(pages.size());
  }

  @Test
  void aHitThatCannotBeFetchedAtItsCutIsNeverLeftOutInSilence() {
    start(1);
    Fence ranked = cluster.commit(List.of());
    Fence without = cluster.publish(List.of(cluster.tombstone("i0")));
    int shard = cluster.map().shardOf(ItemId.of("i0"));
    NavigableMap<Long, IndexView> views = cluster.nodes.get(shard % 3).views.get(shard);
    cluster.nodes.get((shard + 1) % 3).queryTime = Duration.ofMillis(50);
    cluster.world.schedule(
        Duration.ofMillis(20),
        () -> views.put(ranked.sequence(shard), views.remove(without.sequence(shard))).release());
    JsonNode reply = cluster.search(EVERYTHING);
    assertThat(ids(reply)).hasSize(reply.get("total").asInt()).doesNotContain("i0");
  }

  @Test
  void aSearchThatIsCostlyEverywhereIsNotHedged() {
    start(2);
    searchEvery(Duration.ofMillis(5), 20);
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(100));
    cluster.search("{'fields':[]}");
    assertThat(hedges()).isZero();
  }

  @Test
  void aShardWhoseReplicasAreAllSlowIsNotAskedTwice() {
    cluster = new TestCluster(7, folder, 8, 8, 2);
    cluster.commit(allTitled("old"));
    cluster.nodes.subList(0, 2).forEach(node -> node.queryTime = Duration.ofMillis(60));
    searchEvery(Duration.ofMillis(100), 40);
    double whileLearning = hedges();
    searchEvery(Duration.ofMillis(100), 100);
    assertThat(hedges() - whileLearning).isLessThan(10);
  }

  @Test
  void aFilterBesideAnIdDoesNotMakeTheWriterTestEveryItem() {
    start(1);
    cluster.commit(List.of(cluster.record("a", Map.of("counts.views", 7L))));
    cluster.tidy();
    IntStream.range(0, 10).forEach(_ -> cluster.search("{'filter':{'id':'a','counts.views':7}}"));
    assertThat(cluster.tidy()).isZero();
    IntStream.range(0, 10).forEach(_ -> cluster.search("{'filter':{'counts.views':7}}"));
    assertThat(cluster.tidy()).isPositive();
  }

  @Test
  void aNodeThatHasJustStartedGetsEnoughCallsToWarm() {
    cluster = new TestCluster(7, folder, 8, 8, 2);
    cluster.commit(allTitled("old"));
    Node cold = cluster.nodes.get(2);
    cold.queryTime = Duration.ofMillis(15);
    cluster.declareWarming(cold.process.id());
    searchEvery(Duration.ofMillis(20), 10);
    cluster.declareReady(cold.process.id());
    searchEvery(Duration.ofMillis(20), 500);
    assertThat(steps(cold, "serve").count()).isBetween(40L, 250L);
  }

  @Test
  void aStragglerIsHedged() {
    start(2);
    searchEvery(Duration.ofMillis(5), 20);
    cluster.nodes.getFirst().queryTime = Duration.ofSeconds(1);
    assertThat(searchEvery(Duration.ofMillis(500), 6)).allMatch(time -> time.toMillis() < 100);
    assertThat(hedges()).isPositive();
  }

  @Test
  void aSlowStepShowsInTheMetrics() {
    start(1);
    cluster.nodes.getFirst().queryTime = Duration.ofMillis(100);
    cluster.search("{'fields':[]}");
    assertThat(stepMillis(cluster.gateway(), "rank")).isBetween(100.0, 110.0);
    assertThat(stepMillis(cluster.gateway(), "cut")).isBetween(1.0, 2.0);
    assertThat(stepMillis(cluster.nodes.getFirst(), "serve")).isBetween(100.0, 101.0);
  }

  private static double stepMillis(Node node, String step) {
    return steps(node, step).max(TimeUnit.MILLISECONDS);
  }

  private static Timer steps(Node node, String step) {
    return node.process.environment().meters().timer("freshet.query.step", "step", step);
  }

  private double hedges() {
    return cluster.gateway().process.environment().meters().counter("freshet.query.hedges").count();
  }

  @Test
  void waitForHoldsASearchUntilItsWriteIsInTheCut() {
    start(3);
    Fence token = cluster.publish(allTitled("new"));
    cluster.world.schedule(Duration.ofSeconds(2), () -> cluster.release(token));
    assertThat(ids(cluster.search("{'q':'new','wait_for':'" + token + "'}"))).hasSize(10);
    assertThat(cluster.world.await(cluster.gateway().queries.await(token, Duration.ofSeconds(1))))
        .isEqualTo(token);
  }

  @Test
  void waitForFailsExplicitlyAtItsDeadline() {
    start(3);
    assertThatThrownBy(() -> cluster.search("{'wait_for':'1.999','timeout_ms':300}"))
        .isInstanceOf(CutTimeoutException.class)
        .hasMessageContaining("within 300 ms: shard 1 is at 26 of 999");
    assertThatThrownBy(() -> cluster.search("{'wait_for':'6.1'}"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("the token names shard 6, but this cluster has only 6");
  }

  @Test
  void withoutTheCutThereIsNoAnswerUntilItIsBack() {
    start(3);
    cluster.cutUnreadable = true;
    assertThatThrownBy(() -> cluster.search("{'partial':true}"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no quorum");
    cluster.world.schedule(Duration.ofSeconds(1), () -> cluster.cutUnreadable = false);
    assertThat(ids(cluster.search(EVERYTHING))).hasSize(ITEMS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power", "freeze", "cut off"})
  void aLostNodeStallsNoQueryForAQuarterOfASecond(String fault) {
    start(2);
    List<Duration> times = new ArrayList<>();
    for (int victim = 0; victim < (fault.equals("freeze") ? 3 : 1); victim++) {
      SimulatedNode node = cluster.nodes.get(victim).process;
      cluster.world.schedule(Duration.ofMillis(101), () -> fail(node, fault));
      times.addAll(searchEvery(Duration.ofMillis(5), 200));
      node.resume();
      cluster.world.runFor(Duration.ofSeconds(2));
      searchEvery(Duration.ofMillis(100), 5);
    }
    assertThat(Collections.max(times)).isLessThan(Duration.ofMillis(250));
    assertThat(times.getLast()).as("the node is avoided by now").isLessThan(Duration.ofMillis(15));
  }

  @ParameterizedTest
  @ValueSource(strings = {"there", "back"})
  void aCutLinkToTheOnlyReplicaStallsNoQueryForAQuarterOfASecond(String direction) {
    start(1);
    NodeId gateway = cluster.gateway().process.id();
    for (Node node : cluster.nodes.subList(0, 3)) {
      if (direction.equals("there")) {
        cluster.world.network().block(gateway, node.process.id());
      } else {
        cluster.world.network().block(node.process.id(), gateway);
      }
      List<Duration> times = searchEvery(Duration.ofMillis(20), 150);
      assertThat(Collections.max(times)).isLessThan(Duration.ofMillis(250));
      assertThat(times.getLast()).as("it goes round at once").isLessThan(Duration.ofMillis(15));
      cluster.world.network().heal();
      searchEvery(Duration.ofMillis(100), 20);
    }
    List<String> sent = new ArrayList<>();
    cluster.world.network().observe(message -> sent.add(message.header().name()));
    cluster.search(EVERYTHING);
    assertThat(sent).as("a whole link is used again").containsOnly(Scatter.QUERY.name());
  }

  @Test
  void aLostShardFailsTheSearchUnlessAPartialAnswerIsAskedFor() {
    start(1);
    cluster.nodes.get(1).process.pause();
    assertThatThrownBy(() -> cluster.search(EVERYTHING))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no search replica of shard 1 answered");
    JsonNode reply = cluster.search("{'limit':100,'partial':true}");
    assertThat(reply.get("partial").asBoolean()).isTrue();
    assertThat(reply.get("missing_shards")).isEqualTo(json("[1,4]"));
    assertThat(ids(reply))
        .isNotEmpty()
        .allMatch(id -> cluster.map().shardOf(ItemId.of(id)) % 3 != 1);
    cluster.nodes.get(1).process.resume();
    cluster.world.runFor(Duration.ofMillis(10));
    assertThat(cluster.search("{'partial':true}").has("partial")).isFalse();
  }

  @Test
  void aPartialAnswerDoesWithoutTheVectorOfALostShardsItem() {
    start(1);
    String lost =
        ids(cluster.search(EVERYTHING)).stream()
            .filter(id -> cluster.map().shardOf(ItemId.of(id)) == 1)
            .findFirst()
            .orElseThrow();
    cluster.nodes.get(1).process.pause();
    JsonNode reply =
        cluster.search(
            "{'partial':true,'vector':{'field':'embedding.vector','id':'" + lost + "'}}");
    assertThat(reply.get("missing_shards")).isEqualTo(json("[1,4]"));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 90})
  void aShortTimeoutLeavesRoomForAPartialAnswer(int millis) {
    start(1);
    cluster.nodes.get(1).process.pause();
    cluster.search("{'partial':true}");
    JsonNode reply = cluster.search("{'partial':true,'timeout_ms':" + millis + "}");
    assertThat(reply.get("missing_shards")).isEqualTo(json("[1,4]"));
  }

  @Test
  void theReplySaysWhichShardsCannotTakeWrites() {
    start(2);
    assertThat(cluster.search("{}").has("lagging")).isFalse();
    cluster.declareDead(cluster.nodes.getFirst());
    assertThat(cluster.search("{}").get("lagging_shards")).isEqualTo(json("[0,2,3,5]"));
  }

  @Test
  void everyAnswerIsWholeOnALossyNetwork() {
    start(3);
    cluster
        .world
        .network()
        .setConditions(Conditions.HEALTHY.withLoss(0.02).withDuplication(0.05).withReordering(0.2));
    assertThat(searchEvery(Duration.ofMillis(5), 300)).hasSize(300);
  }

  @Test
  void nodesThatAreOnlyFarAwayStillAnswer() {
    start(2);
    cluster
        .world
        .network()
        .setConditions(Conditions.HEALTHY.withDelay(Duration.ofMillis(150), Duration.ofMillis(5)));
    assertThat(ids(cluster.search(EVERYTHING))).hasSize(ITEMS);
    List<Duration> times = searchEvery(Duration.ofMillis(100), 100);
    assertThat(times.getLast()).as("two round trips").isLessThan(Duration.ofMillis(700));
  }

  @Test
  void aSlowNodeGetsFewerCallsThanItsPeers() {
    start(3);
    SimulatedNode slow = cluster.nodes.getFirst().process;
    List<NodeId> called = new ArrayList<>();
    cluster
        .world
        .network()
        .observe(message -> {
          called.add(message.to());
          if (message.to().equals(slow.id()) && !slow.isPaused()) {
            slow.pause();
            cluster.world.schedule(Duration.ofMillis(15), slow::resume);
          }
        });
    searchEvery(Duration.ofMillis(2), 1000);
    assertThat(Collections.frequency(called, slow.id())).isBetween(1, 50);
  }

  @Test
  void aFloodIsRefusedAndLeavesNothingBehind() {
    start(1);
    List<CompletableFuture<SearchResult>> flood =
        Stream.generate(() -> cluster.gateway().queries.search(json("{'limit':0}")))
            .limit(9000)
            .toList();
    assertThat(flood.getLast()).isCompletedExceptionally();
    cluster.world.runUntil(flood.getFirst()::isDone);
    cluster.world.runFor(Duration.ofSeconds(6));
    assertThat(flood).allMatch(CompletableFuture::isDone);
    assertThat(ids(cluster.search(EVERYTHING))).hasSize(ITEMS);
    IndexView view = cluster.nodes.getFirst().views.get(0).lastEntry().getValue();
    cluster.commit(allTitled("new"));
    cluster.nodes.getFirst().dropViews(0, at -> at == view.sequence());
    assertThat(view.tryRetain()).as("every reference was given back").isFalse();
  }

  private void fail(SimulatedNode node, String fault) {
    switch (fault) {
      case "kill" -> node.kill();
      case "power" -> node.crash();
      case "freeze" -> node.pause();
      default -> cluster.world.network().isolate(node.id());
    }
  }

  /** Sends searches at a fixed pace, checks that each answer is whole, and gives their times. */
  private List<Duration> searchEvery(Duration period, int count) {
    List<CompletableFuture<Duration>> searches = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Duration sent = cluster.world.now();
      searches.add(
          cluster
              .gateway()
              .queries
              .search(json(EVERYTHING))
              .thenApply(result -> {
                assertThat(result.hits()).hasSize(ITEMS);
                assertThat(result.total()).isEqualTo(ITEMS);
                return cluster.world.now().minus(sent);
              }));
      cluster.world.runFor(period);
    }
    return searches.stream().map(cluster.world::await).toList();
  }
}
