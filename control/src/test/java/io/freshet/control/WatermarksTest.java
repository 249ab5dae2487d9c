package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.node.WatermarkExchange;
import io.freshet.model.Gap;
import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proofs of freshness and gaps reach every node, with and without deputies. */
class WatermarksTest {
  private TestCluster cluster;
  private String prover;

  private void start(int size) {
    cluster = TestCluster.unstarted(size, size, ClusterSettings.of(size).withShards(2));
    IntStream.range(0, size).forEach(cluster::add);
    cluster.settle();
    String leader = cluster.controlLeader();
    prover = cluster.running().stream().filter(node -> !node.equals(leader)).toList().getLast();
  }

  private void prove(int shard) {
    WatermarkExchange exchange = cluster.control(prover).watermarks();
    exchange.proveShard(shard, cluster.world.node(prover).environment().loop().nanoTime());
  }

  private void proveForTwoSeconds(int shard) {
    for (int step = 0; step < 5; step++) {
      prove(shard);
      cluster.world.runFor(Duration.ofMillis(400));
    }
  }

  private void assertLagsStayAtLeast(int shard, Duration least) {
    for (int step = 0; step < 100; step++) {
      assertThat(lags(shard)).allMatch(lag -> lag >= least.toMillis());
      cluster.world.runFor(Duration.ofMillis(50));
    }
  }

  private List<Long> lags(int shard) {
    return cluster.running().stream()
        .map(node -> cluster.control(node).watermarks())
        .map(exchange -> exchange.now() - exchange.known().ofShard(shard))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 384})
  void everyNodeTellsACurrentShardFromOneThatHasFallenSilent(int size) {
    start(size);
    assertThat(lags(0)).allMatch(lag -> lag > 5000);
    prove(1);
    for (int step = 1; step <= 20; step++) {
      prove(0);
      cluster.world.runFor(Duration.ofMillis(400));
      long silence = 400L * step;
      assertThat(lags(1)).allMatch(lag -> lag >= silence * 0.99);
      if (step > 1) {
        // It shares a figure with the silent one, until that is 2 s behind.
        long most = step > 6 ? 1500 : 3000;
        assertThat(lags(0)).allMatch(lag -> lag < most);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void proofThatWasHeldUpOnItsWayClaimsNoMore(int size) {
    start(size);
    prove(0);
    List<String> others = cluster.running().stream().filter(node -> !node.equals(prover)).toList();
    others.forEach(node -> cluster.world.node(node).pause());
    cluster.world.runFor(Duration.ofSeconds(8));
    others.forEach(node -> cluster.world.node(node).resume());
    for (int step = 0; step < 50; step++) {
      cluster.world.runFor(Duration.ofMillis(200));
      assertThat(lags(0)).allMatch(lag -> lag >= 8000);
    }
    assertThat(lags(0)).allMatch(lag -> lag < 30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void proofsAgeWhileEveryMachineIsSuspended(int size) {
    start(size);
    proveForTwoSeconds(0);
    Duration sleep = Duration.ofSeconds(16);
    cluster.running().forEach(node -> cluster.world.node(node).jumpClock(sleep));

    assertLagsStayAtLeast(0, sleep);
    proveForTwoSeconds(0);
    assertThat(lags(0)).allMatch(lag -> lag < 2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void proofsAgeWhileOneMachineIsSuspended(int size) {
    start(size);
    Duration sleep = Duration.ofSeconds(16);
    for (String node : List.of(prover, cluster.controlLeader())) {
      proveForTwoSeconds(0);
      assertThat(lags(0)).allMatch(lag -> lag < 2000);
      cluster.world.node(node).suspendFor(sleep);
      assertLagsStayAtLeast(0, sleep);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void leaderWhoseClocksBothStoodStillBelievesNoProofFromItsFuture(int size) {
    start(size);
    proveForTwoSeconds(0);
    SimulatedNode leader = cluster.world.node(cluster.controlLeader());
    cluster.world.node(prover).environment().loop().repeat(Duration.ofMillis(50), () -> prove(0));
    leader.suspendFor(Duration.ofSeconds(16));
    leader.jumpClock(Duration.ofSeconds(-16));
    assertLagsStayAtLeast(0, Duration.ofMillis(-200));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void wrongWallClockNeitherMarksOtherNodesNorDatesAProofAhead(int size) {
    start(size);
    proveForTwoSeconds(0);
    for (String node : List.of(prover, cluster.controlLeader())) {
      for (int hours : new int[] {1, -2, 1}) {
        cluster.world.node(node).jumpClock(Duration.ofHours(hours));
        for (int step = 0; step < 40; step++) {
          prove(0);
          cluster.world.runFor(Duration.ofMillis(50));
          assertThat(lags(0)).allMatch(lag -> lag >= 0);
          assertThat(lags(0)).filteredOn(lag -> lag > 3000).hasSizeLessThan(2);
        }
        assertThat(lags(0)).allMatch(lag -> lag < 2000);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void gapReachesEveryMapAndOutlastsARestart(int size) {
    start(size);
    List<Gap> gaps = List.of(new Gap("events", 0, "cause", "reason", 1, false));
    cluster.world.await(cluster.control(prover).metadata().put(Metadata.GAPS, Gap.encode(gaps)));
    cluster.world.runFor(Duration.ofMillis(200));
    assertThat(cluster.running())
        .allMatch(node -> cluster.control(node).view().map().gaps().equals(gaps));

    cluster.running().forEach(cluster::restart);
    cluster.settle();
    assertThat(cluster.map().gaps()).isEqualTo(gaps);
  }
}
