package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.route.Scatter;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whom a search asks, in a cluster of many nodes. Times here are simulated. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FanOutTest {
  private static final int NODES = 110;
  private static final int ITEMS = 400;
  private static final String MOST_VIEWED =
      "{'sort':['counts.views:desc'],'limit':5,'count':true,'facets':['catalog.category']}";

  private TestCluster cluster;
  private final List<Network.Message> sent = new ArrayList<>();

  @BeforeAll
  void start(@TempDir Path folder) {
    cluster = new TestCluster(7, folder, NODES, NODES, 2);
    cluster.keepOneGateway();
    cluster.commit(IntStream.range(0, ITEMS).mapToObj(this::item).toList());
    cluster.world.network().observe(sent::add);
  }

  private ItemRecord item(int number) {
    return cluster.record(
        "i" + number,
        Map.of(
            "catalog.title",
            "tea",
            "catalog.category",
            "c" + number % 2,
            "counts.views",
            (long) number));
  }

  @AfterEach
  void heal() {
    cluster.nodes.stream()
        .map(node -> node.process)
        .filter(SimulatedNode::isPaused)
        .forEach(SimulatedNode::resume);
    cluster.world.network().heal();
    cluster.world.runFor(Duration.ofSeconds(6));
    sent.clear();
  }

  @AfterAll
  void close() {
    cluster.close();
  }

  @Test
  void aLargeSearchIsMergedInTwoLevels() {
    assertWhole(cluster.search(MOST_VIEWED));
    assertThat(calledBy(gateway(), Scatter.RELAY)).hasSizeBetween(6, 10);
    assertThat(calledBy(gateway(), Scatter.QUERY))
        .as("only to fetch the hits")
        .hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void oneNodeWithASecondShardDoesNotEndTheRelays(@TempDir Path folder) {
    try (TestCluster uneven = new TestCluster(7, folder, 48, 49, 1)) {
      uneven.world.network().observe(sent::add);
      uneven.search(MOST_VIEWED);
      assertThat(sent).map(message -> message.header().name()).contains(Scatter.RELAY.name());
    }
  }

  @Test
  void aBatchGoesThroughTheRelaysAsOneCall() {
    List<CompletableFuture<SearchResult>> batch =
        Stream.generate(() -> cluster.gateway().queries.search(json(MOST_VIEWED)))
            .limit(10)
            .toList();
    batch.forEach(search -> assertWhole(TestCluster.render(cluster.world.await(search))));
    assertThat(calledBy(gateway(), Scatter.RELAY)).hasSizeBetween(6, 20);
  }

  @Test
  void aSlowSearchHasItsViewsKeptThroughTheRelays() {
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(250));
    JsonNode page = cluster.search(MOST_VIEWED);
    cluster.nodes.forEach(node -> node.queryTime = Duration.ZERO);
    assertWhole(page);
    assertThat(Set.copyOf(calledBy(gateway(), Scatter.QUERY))).hasSizeLessThan(NODES / 3);
  }

  @Test
  void aNodeThatHasAllTheBestHitsIsAskedAgainForThem() {
    List<String> neighbours =
        IntStream.range(0, 5000)
            .mapToObj(i -> "n" + i)
            .filter(id -> cluster.map().shardOf(ItemId.of(id)) == 3)
            .limit(10)
            .toList();
    cluster.commit(neighbours.stream().map(id -> cluster.titled(id, "coffee")).toList());
    assertThat(ids(cluster.search("{'q':'coffee'}"))).hasSize(10).hasSameElementsAs(neighbours);
    cluster.commit(neighbours.stream().map(cluster::tombstone).toList());
  }

  @Test
  void pagesThroughRelaysShowEachItemOnce() {
    List<String> seen = new ArrayList<>();
    JsonNode page = cluster.search("{'q':'tea','limit':90}");
    for (seen.addAll(ids(page)); page.has("next"); seen.addAll(ids(page))) {
      page = cluster.search("{'q':'tea','limit':90,'after':'" + page.get("next").asString() + "'}");
    }
    assertThat(seen).hasSize(ITEMS).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"freeze", "cut off from all but the gateway"})
  void aLostRelayCostsLessThanAQuarterOfASecond(String fault) {
    NodeId[] victim = {null};
    cluster
        .world
        .network()
        .observe(message -> {
          if (victim[0] == null && message.header().name().equals(Scatter.RELAY.name())) {
            victim[0] = message.to();
            fail(message.to(), fault);
          }
        });
    Duration began = cluster.world.now();
    assertWhole(cluster.search(MOST_VIEWED));
    assertThat(victim[0]).isNotNull();
    assertThat(cluster.world.now().minus(began)).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void aSearchByIdAsksOnlyTheShardsOfThoseItems() {
    JsonNode reply =
        cluster.search(
            "{'filter':{'id':['i1','i2','i4','absent'],'catalog.category':'c0'},'count':true}");
    assertThat(ids(reply)).containsExactlyInAnyOrder("i2", "i4");
    assertThat(reply.get("total").asInt()).isEqualTo(2);
    assertThat(calledBy(gateway(), Scatter.RELAY)).isEmpty();
    assertThat(calledBy(gateway(), Scatter.QUERY)).hasSizeLessThanOrEqualTo(4 + 2);
    assertThat(cluster.search("{'filter':{'not':{'id':'i1'}},'count':true}").get("total").asInt())
        .isEqualTo(ITEMS - 1);
  }

  private void fail(NodeId id, String fault) {
    SimulatedNode node =
        cluster.nodes.stream()
            .map(each -> each.process)
            .filter(each -> each.id().equals(id))
            .findAny()
            .orElseThrow();
    if (fault.equals("freeze")) {

      node.pause();
    } else {
      cluster
          .nodes
          .subList(0, NODES)
          .forEach(other -> cluster.world.network().block(id, other.process.id()));
    }
  }

  private static void assertWhole(JsonNode reply) {
    assertThat(ids(reply)).containsExactly("i399", "i398", "i397", "i396", "i395");
    assertThat(reply.get("total").asInt()).isEqualTo(ITEMS);
    assertThat(reply.get("facets").findValues("count")).containsExactly(json("200"), json("200"));
  }

  private NodeId gateway() {
    return cluster.gateway().process.id();
  }

  private List<NodeId> calledBy(NodeId caller, Rpc.Method<?, ?> method) {
    return sent.stream()
        .filter(message ->
            message.from().equals(caller) && message.header().name().equals(method.name()))
        .filter(message -> !TestCluster.isProbe(message))
        .map(Network.Message::to)
        .toList();
  }
}
