package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fence;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.rpc.Header;
import io.freshet.search.query.TestCluster.Node;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Searches that reach a hub together. Times here are simulated. */
class BatchTest {
  private static final int NODES = 8;
  private static final int ITEMS = 1000;

  private final RandomSearches random = new RandomSearches(5, ITEMS);
  private final List<Network.Message> calls = new ArrayList<>();
  private TestCluster cluster;
  private Node hub;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(5, folder, NODES, NODES, 2);
    cluster.keepOneGateway();
    hub = cluster.gateway();
    List<ItemRecord> records = new ArrayList<>();
    while (records.size() < ITEMS) {
      records.add(random.change(cluster));
      cluster.records.put(records.getLast().id(), records.getLast());
    }
    cluster.commit(records);
    cluster.search("{'q':'abc'}");
    cluster
        .world
        .network()
        .observe(message -> {
          if (message.header().kind() == Header.Kind.REQUEST
              && message.header().name().equals(Scatter.QUERY.name())) {
            calls.add(message);
          }
        });
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aBatchMakesTwoCallsToEachNodeHoweverManyItHolds() {
    together(Stream.generate(() -> json("{'sort':['counts.rank:desc']}")).limit(20).toList());
    assertThat(calls).hasSizeBetween(NODES, 2 * NODES);
  }

  @Test
  void membersGetTheAnswersThatTheyGetAloneAlsoOnALossyNetwork() {
    List<JsonNode> requests = requests(150);
    List<JsonNode> alone = alone(requests);
    assertThat(alone).filteredOn(reply -> reply.get("hits").size() > 5).hasSizeGreaterThan(50);
    assertThat(together(requests)).isEqualTo(alone);
    cluster
        .world
        .network()
        .setConditions(Conditions.HEALTHY.withLoss(0.02).withDuplication(0.05).withReordering(0.2));
    assertThat(together(requests)).isEqualTo(alone);
  }

  @Test
  void aMemberThatFailsOnANodeIsAskedAloneAndTheOthersAreNot() {
    List<JsonNode> requests = requests(20);
    List<JsonNode> alone = alone(requests);
    calls.clear();
    cluster.nodes.forEach(node -> node.rankingsToFail = 1);
    assertThat(together(requests)).isEqualTo(alone);
    assertThat(cluster.nodes).filteredOn(node -> node.rankingsToFail == 0).isNotEmpty();
    assertThat(calls).hasSizeLessThan(5 * NODES);
  }

  @Test
  void slowMembersThatAreAskedAloneShareTheRenewalsOfTheirLeases() {
    List<JsonNode> requests = requests(20);
    List<JsonNode> alone = alone(requests);
    calls.clear();
    for (Node node : cluster.nodes) {
      node.rankingsToFail = requests.size();
      node.queryTime = Duration.ofMillis(300);
    }
    assertThat(together(requests)).isEqualTo(alone);
    assertThat(renewals()).isBetween(1L, 3L * NODES);
  }

  @Test
  void rankingsCarryALongLeaseOnlyWhileNoSearchIsQuick() {
    JsonNode request = json("{'sort':['counts.rank:desc']}");
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofSeconds(1));
    cluster.search(hub, request);
    assertThat(renewals()).isPositive();

    calls.clear();
    cluster.search(hub, request);
    assertThat(renewals()).isZero();

    cluster.nodes.forEach(node -> node.queryTime = Duration.ZERO);
    cluster.search(hub, request);
    calls.clear();
    cluster.search(hub, request);
    assertThat(calls)
        .isNotEmpty()
        .allMatch(call -> ((QueryRequest) call.body()).getHoldMillis() <= 1000);
  }

  @Test
  void aLateFetchIsHedgedSoonAlsoWhereRankingsAreSlow() {
    List<JsonNode> requests =
        Stream.generate(() -> json("{'sort':['counts.rank:desc']}")).limit(20).toList();
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(100));
    for (int round = 0; round < 10; round++) {
      together(requests);
    }
    cluster.nodes.forEach(node -> node.queryTime = Duration.ZERO);
    List<Duration> frozenAt = new ArrayList<>();
    cluster
        .world
        .network()
        .observe(message -> {
          if (frozenAt.isEmpty()
              && message.body() instanceof QueryRequest call
              && call.hasFetchBatch()) {
            frozenAt.add(cluster.world.now());
            cluster.world.node(message.to()).pause();
          }
        });

    together(requests);

    assertThat(cluster.world.now().minus(frozenAt.getFirst())).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void aSlowBatchKeepsItsViewsWithOneLeaseForAll() {
    List<JsonNode> requests = requests(20);
    List<JsonNode> alone = alone(requests);
    calls.clear();
    List<Node> replicas = cluster.nodes.subList(0, NODES);
    replicas.forEach(node -> node.queryTime = Duration.ofSeconds(1));
    cluster.world.schedule(
        Duration.ofMillis(400),
        () -> {
          Fence cut = cluster.commit(List.of());
          for (Node node : replicas) {
            node.views
                .keySet()
                .forEach(shard -> node.dropViews(shard, at -> at < cut.sequence(shard)));
          }
        });
    assertThat(together(requests)).as("the cut is a part of each reply").isEqualTo(alone);
  }

  @Test
  void aBatchIsRankedBeforeItsCutIsConfirmedAndNeverAnsweredAtOneThatIsNot() {
    List<JsonNode> requests = requests(20);
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    hub.confirmation = confirmation;
    List<CompletableFuture<SearchResult>> results =
        requests.stream().map(hub.queries::search).toList();
    cluster.world.runFor(Duration.ofMillis(150));
    assertThat(calls).hasSizeGreaterThanOrEqualTo(NODES);
    assertThat(results).noneMatch(CompletableFuture::isDone);

    Fence later = cluster.commit(List.of());
    hub.confirmation = CompletableFuture.allOf();
    hub.process
        .environment()
        .loop()
        .execute(() -> confirmation.completeExceptionally(new UnavailableException("no quorum")));

    assertThat(results.stream().map(cluster.world::await))
        .allSatisfy(result -> assertThat(result.cut().toFence()).isEqualTo(later));
  }

  @Test
  void aBatchWhoseCutIsNeverConfirmedIsSoonAnsweredAtAnother() {
    hub.confirmation = new CompletableFuture<>();
    List<CompletableFuture<SearchResult>> results =
        requests(20).stream().map(hub.queries::search).toList();
    cluster.world.runFor(Duration.ofMillis(150));
    Fence later = cluster.commit(List.of());
    hub.confirmation = CompletableFuture.allOf();

    cluster.world.runFor(Duration.ofMillis(600));

    assertThat(results)
        .allSatisfy(result -> assertThat(result.resultNow().cut().toFence()).isEqualTo(later));
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, the cut could not be read: no quorum",
    "false, false, the time ran out while the cut was being read",
    "true, true, the cut",
    "false, true, the cut"
  })
  void ifNoReadOfTheCutIsEverConfirmedEverySearchFailsAndBlamesTheCut(
      boolean isRefused, boolean goesToAHub, String blame) {
    List<JsonNode> requests = requests(20);
    if (!goesToAHub) {
      // A gateway batches the searches that wait for a write by itself.
      requests.forEach(request -> ((ObjectNode) request).put("wait_for", "0.1"));
    }
    hub.confirmation =
        isRefused
            ? CompletableFuture.failedFuture(new UnavailableException("no quorum"))
            : new CompletableFuture<>();
    List<CompletableFuture<SearchResult>> results =
        requests.stream().map(hub.queries::search).toList();

    cluster.world.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));

    assertThat(calls).as("they were ranked").hasSizeGreaterThanOrEqualTo(NODES);
    assertThat(results)
        .allSatisfy(result ->
            assertThatThrownBy(() -> cluster.world.await(result))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining(blame));
  }

  private long renewals() {
    return calls.stream()
        .map(call -> (QueryRequest) call.body())
        .filter(call -> call.getQuestionCase() == QueryRequest.QuestionCase.QUESTION_NOT_SET)
        .filter(call -> call.getHoldMillis() > 0)
        .count();
  }

  private List<JsonNode> requests(int count) {
    return IntStream.range(0, count)
        .<JsonNode>mapToObj(i -> random.request().put("limit", 1 + i % 30).put("count", true))
        .toList();
  }

  private List<JsonNode> alone(List<JsonNode> requests) {
    return requests.stream().map(request -> cluster.search(hub, request)).toList();
  }

  private List<JsonNode> together(List<JsonNode> requests) {
    List<CompletableFuture<SearchResult>> results =
        requests.stream().map(hub.queries::search).toList();
    return results.stream().map(cluster.world::await).map(TestCluster::render).toList();
  }
}
