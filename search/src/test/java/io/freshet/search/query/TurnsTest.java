package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.math.Quantiles;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.search.query.TestCluster.Node;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.simulation.Conditions;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sixty gateways whose twenty hubs take turns, in a period of 80 ms. Times here are simulated. */
class TurnsTest {
  private static final int NODES = 60;
  private static final int SHARDS = 6;
  private static final int RATE = 1000;

  private final Random random = new Random(1);
  private final Multiset<NodeId> handed = HashMultiset.create();
  private final Multiset<NodeId> ranked = HashMultiset.create();
  private final List<Double> millis = new ArrayList<>();
  private TestCluster cluster;
  private List<Node> gateways;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(4, folder, NODES, SHARDS, 1);
    cluster.placeEachShardOn(2);
    cluster.commit(
        IntStream.range(0, 30)
            .mapToObj(i -> cluster.record("i" + i, Map.of("counts.views", (long) i)))
            .toList());
    gateways = new ArrayList<>(cluster.nodes);
    cluster
        .world
        .network()
        .observe(message -> {
          if (message.header().kind() == Header.Kind.REQUEST) {
            if (message.body() instanceof HandedSearch search && search.hasSearch()) {
              handed.add(message.to());
            } else if (message.body() instanceof QueryRequest call && call.hasRankBatch()) {
              ranked.add(message.to());
            }
          }
        });
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aSearchWaitsForASlotAndNotForAPeriod() {
    settle();

    assertThat(meanWaitMillis()).isLessThan(4);
    assertThat(handed.entrySet()).hasSize(20).allMatch(hub -> hub.getCount() < RATE / 10);
  }

  @Test
  void moreHubsMakeNoMoreBatches() {
    settle();
    double before = sum(meters -> meters.counter("freshet.query.batches").count());

    searchForASecond();

    assertThat(sum(meters -> meters.counter("freshet.query.batches").count()) - before)
        .isBetween(200.0, 300.0);
  }

  @Test
  void slowBatchesAreNotJoinedByOthersOutOfTurn() {
    settle();
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(120));
    // Most searches now come too late for their turn.
    cluster
        .world
        .network()
        .setConditions(Conditions.HEALTHY.withDelay(Duration.ofMillis(1), Duration.ofMillis(20)));
    searchForASecond();
    double before = sum(meters -> meters.counter("freshet.query.batches").count());
    Duration began = cluster.world.now();

    searchForASecond();

    double batches = sum(meters -> meters.counter("freshet.query.batches").count()) - before;
    assertThat(batches).isLessThan(cluster.world.now().minus(began).toMillis() / 4.0);
  }

  @Test
  void idleHubsKeepInTouchWithEveryReplica() {
    settle();
    Set<NodeId> hubs = Set.copyOf(handed.elementSet());
    cluster.world.runFor(Duration.ofMinutes(1));
    SetMultimap<NodeId, NodeId> probed = HashMultimap.create();
    cluster
        .world
        .network()
        .observe(message -> {
          if (TestCluster.isProbe(message)) {
            probed.put(message.from(), message.to());
          }
        });

    cluster.world.runFor(Duration.ofSeconds(25));

    assertThat(hubs)
        .allSatisfy(hub -> assertThat(probed.get(hub)).hasSizeGreaterThanOrEqualTo(2 * SHARDS - 1));
  }

  @Test
  void clocksThatDisagreeDoNotSpaceTheTurnsUnevenly() {
    cluster.nodes.forEach(
        node -> node.process.jumpClock(Duration.ofMillis(random.nextInt(100_000))));
    // The hubs agree on a time, and then the gateways learn their new turns.
    settle();
    settle();

    assertThat(meanWaitMillis()).isLessThan(4);
    assertThat(handed.entrySet()).hasSize(20).allMatch(hub -> hub.getCount() < RATE / 10);
  }

  @Test
  void aSearchThatMissesItsBatchTakesAnotherHubsAndDoesNotWaitAPeriod() {
    settle();
    // Searches now travel for longer than their gateways have learnt.
    cluster
        .world
        .network()
        .setConditions(Conditions.HEALTHY.withDelay(Duration.ofMillis(3), Duration.ZERO));

    searchForASecond();

    assertThat(sum(meters -> meters.counter("freshet.query.hub.missed").count()))
        .isGreaterThan(100);
    assertThat(Quantiles.percentiles().index(90).compute(millis)).isLessThan(30);
  }

  @Test
  void aJumpOfTheClocksMakesNoSearchWaitAPeriod() {
    settle();
    cluster.nodes.forEach(node -> node.process.jumpClock(Duration.ofMillis(10)));

    // The other hubs' turns move only once they have heard the first hub's clock.
    for (int second = 0; second < 3; second++) {
      searchForASecond();
      assertThat(Quantiles.percentiles().index(90).compute(millis)).isLessThan(30);
    }

    assertThat(sum(meters -> meters.counter("freshet.query.hub.missed").count()))
        .isGreaterThan(100);
  }

  @Test
  void aReplicaWhoseMachineStallsIsLeftOut() {
    Node stalling = cluster.nodes.getFirst();
    gateways.remove(stalling);
    stallAgainAndAgain(stalling);
    settle();

    searchForASecond();

    assertThat(ranked.count(stalling.process.id())).isLessThan(ranked.size() / SHARDS / 20);
  }

  @Test
  void aReplicaThatStallsOnceIsHedgedWithinMilliseconds() {
    settle();
    List<Node> oneOfEachPair =
        IntStream.range(0, SHARDS)
            .mapToObj(shard -> cluster.nodes.get(2 * shard + shard % 2))
            .toList();
    gateways.removeAll(oneOfEachPair);
    for (int turn = 0; turn < SHARDS; turn++) {
      Node node = oneOfEachPair.get(turn);
      cluster.world.schedule(Duration.ofMillis(150L * turn), node.process::pause);
      cluster.world.schedule(Duration.ofMillis(150L * turn + 60), node.process::resume);
    }

    searchForASecond();

    assertThat(sum(meters -> meters.counter("freshet.query.hedges").count())).isPositive();
    assertThat(Quantiles.percentiles().index(99).compute(millis)).isLessThan(30);
  }

  @Test
  void aHubThatStallsIsHedgedBeforeItCountsAsLost() {
    settle();
    NodeId id = handed.iterator().next();
    gateways.removeIf(node -> node.process.id().equals(id));
    cluster.world.node(id).pause();

    searchForASecond();

    assertThat(handed.count(id)).isPositive();
    assertThat(Collections.max(millis)).isLessThan(130);
  }

  /** Most calls meet no stall, so their times alone would not show it soon. */
  private void stallAgainAndAgain(Node node) {
    node.process.pause();
    cluster.world.schedule(Duration.ofMillis(8), node.process::resume);
    cluster.world.schedule(
        Duration.ofMillis(20 + random.nextInt(40)), () -> stallAgainAndAgain(node));
  }

  private void settle() {
    cluster.world.runFor(Duration.ofSeconds(5));
    searchForASecond();
  }

  private double meanWaitMillis() {
    ToDoubleFunction<MeterRegistry> waits =
        meters ->
            meters.timer("freshet.query.step", "step", "tick").totalTime(TimeUnit.MILLISECONDS);
    double before = sum(waits);
    searchForASecond();
    return (sum(waits) - before) / RATE;
  }

  private double sum(ToDoubleFunction<MeterRegistry> figure) {
    return cluster.nodes.stream()
        .map(node -> node.process.environment().meters())
        .mapToDouble(figure)
        .sum();
  }

  private void searchForASecond() {
    handed.clear();
    ranked.clear();
    millis.clear();
    List<CompletableFuture<SearchResult>> results = new ArrayList<>();
    for (int i = 0; i < RATE; i++) {
      Duration began = cluster.world.now();
      Node gateway = gateways.get(random.nextInt(gateways.size()));
      results.add(gateway.queries.search(json("{'sort':['counts.views:desc'],'limit':3}")));
      results.getLast().thenRun(() -> millis.add(cluster.world.now().minus(began).toNanos() / 1e6));
      cluster.world.runFor(Duration.ofSeconds(1).dividedBy(RATE));
    }
    for (CompletableFuture<SearchResult> result : results) {
      assertThat(cluster.world.await(result).hits())
          .map(hit -> hit.record().id().toString())
          .containsExactly("i29", "i28", "i27");
    }
  }
}
