package io.freshet.search.query;

import io.micrometer.core.instrument.Gauge;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.search.query.route.Hub;
import io.freshet.search.query.route.Scatter;
import io.freshet.simulation.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve gateways that each take 50 searches a second. Times here are simulated. */
class HubTest {
  private static final int NODES = 12;
  private static final String SEARCH =
      "{'q':'tea','sort':['counts.views:desc'],'limit':3,'count':true,'facets':['catalog.category']}";

  private TestCluster cluster;
  private SearchResult alone;
  private final List<Network.Message> sent = new ArrayList<>();
  private final List<Duration> times = new ArrayList<>();

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(3, folder, NODES, NODES, 2);
    cluster.commit(
        IntStream.range(0, 100)
            .mapToObj(i ->
                cluster.record(
                    "i" + i,
                    Map.of(
                        "catalog.title",
                        "tea",
                        "catalog.category",
                        "c" + i % 2,
                        "counts.views",
                        (long) i)))
            .toList());
    alone = cluster.world.await(cluster.gateway().queries.search(json(SEARCH)));
    searchForASecond(cluster.nodes.subList(0, NODES));
    cluster.world.network().observe(sent::add);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void onlyTheHubsCallTheSearchNodesAndTheAnswersAreTheSame() {
    searchForASecond(cluster.nodes.subList(0, NODES));
    assertThat(requests(Hub.SEARCH.name()).map(Network.Message::to).distinct())
        .hasSizeBetween(2, 3);
    assertThat(requests(Scatter.QUERY.name()).map(Network.Message::from).distinct())
        .hasSizeBetween(2, 3);
  }

  @Test
  void aFrozenHubCostsLessThanAQuarterOfASecond() {
    searchForASecond(cluster.nodes.subList(0, NODES));
    NodeId hub = requests(Hub.SEARCH.name()).findFirst().orElseThrow().to();
    List<TestCluster.Node> others = new ArrayList<>(cluster.nodes.subList(0, NODES));
    others.stream()
        .filter(node -> node.process.id().equals(hub))
        .forEach(node -> node.process.pause());
    others.removeIf(node -> node.process.isPaused());
    times.clear();
    searchForASecond(others);
    assertThat(times).allMatch(time -> time.toMillis() < 250);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "freeze", "cannot read the cut", "cannot reach the shards"})
  void theSearchesOfAFailedHubGoToAnotherAndNotFromEveryGatewayToEveryNode(String fault) {
    searchForASecond(cluster.nodes.subList(0, NODES));
    NodeId id = requests(Hub.SEARCH.name()).findFirst().orElseThrow().to();
    TestCluster.Node hub =
        cluster.nodes.stream().filter(node -> node.process.id().equals(id)).findAny().orElseThrow();
    switch (fault) {
      case "kill" -> hub.process.kill();
      case "freeze" -> hub.process.pause();
      case "cannot read the cut" -> hub.cutUnreadable = true;
      default ->
          cluster
              .world
              .network()
              .drop(message ->
                  message.from().equals(id)
                      && message.header().name().equals(Scatter.QUERY.name()));
    }
    sent.clear();
    times.clear();
    searchForASecond(
        cluster.nodes.stream().limit(NODES).filter(node -> !node.equals(hub)).toList());
    assertThat(times).allMatch(time -> time.toMillis() < 400);
    assertThat(requests(Scatter.QUERY.name()).map(Network.Message::from).distinct())
        .hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "failing"})
  void replicasThatAreInTroubleByTurnsSetNoTail(String trouble) {
    List<TestCluster.Node> nodes = cluster.nodes.subList(0, NODES);
    for (int turn = 0; turn < 10; turn++) {
      TestCluster.Node struck = nodes.get(5 * turn % NODES);
      Runnable strike =
          () -> {
            for (TestCluster.Node node : nodes) {
              boolean isStruck = node.equals(struck);
              node.queryTime = Duration.ofMillis(isStruck && trouble.equals("slow") ? 500 : 0);
              node.rankingsToFail = isStruck && trouble.equals("failing") ? 1000 : 0;
            }
          };
      cluster.world.schedule(Duration.ofMillis(200L * turn), strike);
    }
    times.clear();
    searchForASecond(nodes);
    searchForASecond(nodes);
    assertThat(Collections.max(times)).isLessThan(Duration.ofMillis(150));
  }

  @Test
  void aWarmingNodeIsNoHubAndIsAskedOnlyAsALastResort() {
    searchForASecond(cluster.nodes.subList(0, NODES));
    NodeId warming = requests(Hub.SEARCH.name()).findFirst().orElseThrow().to();
    cluster.declareWarming(warming);
    List<TestCluster.Node> others = new ArrayList<>(cluster.nodes.subList(0, NODES));
    others.removeIf(node -> node.process.id().equals(warming));
    sent.clear();
    searchForASecond(others);
    assertThat(Stream.concat(requests(Hub.SEARCH.name()), requests(Scatter.QUERY.name())))
        .isNotEmpty()
        .noneMatch(message -> message.to().equals(warming));

    others.forEach(node -> cluster.declareWarming(node.process.id()));
    searchForASecond(others);
  }

  @Test
  void aHubsOwnClientsMayWaitAsLongForTheNodesAsAllOthers() {
    searchForASecond(cluster.nodes.subList(0, NODES));
    NodeId id = requests(Hub.SEARCH.name()).findFirst().orElseThrow().to();
    List<TestCluster.Node> hub =
        cluster.nodes.stream().filter(node -> node.process.id().equals(id)).toList();
    Gauge limit = cluster.world.node(id).environment().meters().get("freshet.query.limit").gauge();
    double before = limit.value();
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(60));
    searchForASecond(hub);
    searchForASecond(hub);
    assertThat(limit.value()).isEqualTo(before);
  }

  private Stream<Network.Message> requests(String method) {
    return sent.stream()
        .filter(message ->
            message.header().kind() == Header.Kind.REQUEST
                && message.header().name().equals(method));
  }

  private void searchForASecond(List<TestCluster.Node> gateways) {
    List<CompletableFuture<SearchResult>> results = new ArrayList<>();
    for (int i = 0; i < 50 * gateways.size(); i++) {
      Duration began = cluster.world.now();
      CompletableFuture<SearchResult> result =
          gateways.get(i % gateways.size()).queries.search(json(SEARCH));
      result.thenRun(() -> times.add(cluster.world.now().minus(began)));
      results.add(result);
      cluster.world.runFor(Duration.ofMillis(20).dividedBy(gateways.size()));
    }
    for (CompletableFuture<SearchResult> result : results) {
      assertThat(cluster.world.await(result))
          .extracting(
              found -> found.hits().stream().map(hit -> hit.record().id().toString()).toList(),
              SearchResult::total,
              SearchResult::facets,
              SearchResult::next,
              SearchResult::cut)
          .containsExactly(
              List.of("i99", "i98", "i97"), 100L, alone.facets(), alone.next(), alone.cut());
    }
  }
}
