package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoiningTest {
  private static final Set<Role> ALL = EnumSet.allOf(Role.class);

  @Test
  void oneNodeIsAClusterOfOneShard() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1));
    cluster.add(0);
    cluster.settle();

    List<NodeId> only = List.of(new NodeId("n0"));
    assertThat(cluster.map().shards()).containsExactly(new Placement(0, 0, only, only, only));
    assertThat(cluster.writeToEachShard()).containsExactly(1L);
  }

  @Test
  void eachOfThreeNodesLeadsOneShard() {
    TestCluster cluster = TestCluster.of(1, 3);

    assertThat(cluster.map().shards())
        .map(shard -> shard.staging().getFirst().address())
        .containsExactlyInAnyOrder("n0", "n1", "n2");
    cluster.assertReplicasMatchPlacement();
  }

  @Test
  void nothingIsPlacedUntilEveryNodeIsThere() {
    TestCluster cluster = TestCluster.unstarted(1, 4, ClusterSettings.of(4));
    IntStream.range(0, 3).forEach(cluster::add);
    cluster.world.runFor(Duration.ofSeconds(20));

    assertThat(cluster.map()).isNull();
    assertThat(cluster.any().admin().status().problem()).contains("4 new nodes; 3 are here");

    cluster.add(3);
    cluster.settle();
    assertThat(cluster.map().shards()).hasSize(4);
  }

  @Test
  void dutiesFollowRoles() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(5), "control");
    cluster.add("control", "a", EnumSet.of(Role.CONTROL));
    cluster.add("staging", "a", EnumSet.of(Role.STAGING));
    cluster.add("assembler", "a", EnumSet.of(Role.ASSEMBLER));
    cluster.add("search", "a", EnumSet.of(Role.SEARCH));
    cluster.add("gateway", "a", EnumSet.of(Role.GATEWAY));
    cluster.settle();

    assertThat(cluster.map().shards())
        .containsExactly(
            new Placement(
                0,
                0,
                List.of(new NodeId("staging")),
                List.of(new NodeId("search")),
                List.of(new NodeId("assembler"))));
    assertThat(cluster.world.await(cluster.control("gateway").cuts().read()).sequence(0)).isZero();
  }

  @Test
  void aFounderNeedsTheControlRole() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1), "a");
    assertThatThrownBy(() -> cluster.add("a", "", EnumSet.of(Role.SEARCH)))
        .hasMessageContaining("needs the control role");
  }

  @Test
  void theOnlySeedRejoinsItsClusterAfterAWipe() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1), "n0");
    cluster.add(0);
    cluster.settle();
    cluster.add(1);
    cluster.add(2);
    cluster.settle();
    String id = cluster.map().clusterId();
    cluster.writeToEachShard();

    cluster.wipeAndRestart("n0");
    cluster.settle();

    assertThat(cluster.control("n0").view().map().clusterId()).isEqualTo(id);
    assertThat(cluster.writeToEachShard()).containsExactly(2L);
    cluster.assertReplicasMatchPlacement();
  }

  @Test
  void theOnlySeedRejoinsAlsoOnceItHasBeenForgotten() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1), "n0");
    cluster.add(0);
    cluster.settle();
    IntStream.range(1, 4).forEach(cluster::add);
    cluster.settle();
    String id = cluster.map().clusterId();
    cluster.world.node("n0").crash();
    cluster.world.runUntil(() -> cluster.map().nodes().size() == 3);

    cluster.wipeAndRestart("n0");
    cluster.world.runFor(Duration.ofSeconds(10));

    assertThat(cluster.control("n0").view().map().clusterId()).isEqualTo(id);
  }

  @Test
  void aFormerFoundersAddressMayGoToANewClusterWithOtherSeeds() {
    TestCluster old = TestCluster.of(1, 4);
    old.world.node("n0").crash();
    old.world.runUntil(() -> old.map().nodes().size() == 3);
    old.world.node("n0").disk().wipe();
    old.world.node("n0").restart();

    TestCluster fresh = new TestCluster(old.world, ClusterSettings.of(2), "n0", "n9");
    fresh.add(0);
    old.world.runFor(Duration.ofSeconds(2));
    fresh.add(9);
    fresh.settle();

    assertThat(fresh.map().clusterId()).isNotEqualTo(old.control("n1").view().map().clusterId());
    assertThat(fresh.map().nodes()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0 n9", "n3 n9", "n0 n3"})
  void soMayThoseOfMembersThatWereOnlyStopped(String addresses) {
    TestCluster old = TestCluster.of(1, 5);
    String[] seeds = addresses.split(" ");
    Stream.of(seeds).filter(old.running()::contains).forEach(name -> vacate(old, name));

    TestCluster fresh = new TestCluster(old.world, ClusterSettings.of(2), seeds);
    fresh.add(seeds[0], "", ALL);
    old.world.runFor(Duration.ofSeconds(3));
    fresh.add(seeds[1], "", ALL);
    fresh.settle();

    assertThat(fresh.map().nodes()).hasSize(2);
    assertThat(fresh.map().clusterId()).isNotEqualTo(old.control("n1").view().map().clusterId());
  }

  @Test
  void membersThatLookForTheirLeaderDrawInNoNewCluster() {
    TestCluster old = TestCluster.of(1, 4);
    vacate(old, "n0");
    List.of("n1", "n2").forEach(name -> old.world.node(name).crash());

    TestCluster fresh = new TestCluster(old.world, ClusterSettings.of(2), "n0", "n9");
    fresh.add(0);
    old.world.runFor(Duration.ofSeconds(3));
    fresh.add(9);
    fresh.settle();

    assertThat(fresh.map().nodes()).hasSize(2);
  }

  @Test
  void aFounderThatWaitsForTheOthersIsNotTakenIntoAnotherControlGroup() {
    TestCluster old = TestCluster.of(1, 3);
    vacate(old, "n0");

    TestCluster fresh = new TestCluster(old.world, ClusterSettings.of(2), "n0", "n8");
    fresh.add(0);
    fresh.add(9);
    old.world.runFor(Duration.ofSeconds(5));
    fresh.add(8);
    fresh.settle();

    assertThat(fresh.map().clusterId()).isNotEqualTo(old.control("n1").view().map().clusterId());
  }

  @Test
  void aLoneNodeAtTheAddressOfAMemberThatWasNoFounderWaitsUntilThatIsForgotten() {
    TestCluster old = TestCluster.of(1, 4);
    vacate(old, "n3");

    TestCluster fresh = new TestCluster(old.world, ClusterSettings.of(1));
    fresh.add(3);
    old.world.runFor(Duration.ofSeconds(8));
    assertThat(fresh.map()).isNull();
    assertThat(fresh.any().admin().status().problem())
        .contains("a cluster that calls this address");

    fresh.settle();
    assertThat(fresh.map().clusterId()).isNotEqualTo(old.map().clusterId());
  }

  private static void vacate(TestCluster cluster, String name) {
    cluster.world.node(name).crash();
    cluster.world.node(name).disk().wipe();
    cluster.world.node(name).restart();
  }

  @Test
  void theOnlySeedRejoinsThoughItsPeersNeedSomeSecondsToReachIt() {
    TestCluster cluster = withItsOnlySeedWipedAndCutOffFor(Duration.ofSeconds(6));

    assertThat(cluster.control("n0").view().map().clusterId())
        .isEqualTo(cluster.control("n1").view().map().clusterId());
  }

  @Test
  void anOnlySeedThatHasFoundedASecondClusterSaysSoWhileTheFirstCallsIt() {
    TestCluster cluster = withItsOnlySeedWipedAndCutOffFor(Duration.ofSeconds(30));
    assertThat(cluster.control("n0").admin().status().problem()).contains("a second cluster");

    List.of("n1", "n2").forEach(name -> cluster.world.node(name).kill());
    cluster.world.runFor(Duration.ofSeconds(11));
    assertThat(cluster.control("n0").admin().status().problem()).isNull();
  }

  private static TestCluster withItsOnlySeedWipedAndCutOffFor(Duration time) {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1), "n0");
    cluster.networked = true;
    IntStream.range(0, 3).forEach(cluster::add);
    cluster.settle();
    cluster.world.network().isolate(new NodeId("n0"));
    cluster.wipeAndRestart("n0");
    cluster.world.runFor(time);
    cluster.world.network().heal();
    cluster.world.runFor(Duration.ofSeconds(10));
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1"})
  void eitherOfTwoNodesRejoinsAfterAWipe(String wiped) {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(1), "n0");
    cluster.add(0);
    cluster.settle();
    cluster.add(1);
    cluster.settle();
    cluster.writeToEachShard();

    cluster.wipeAndRestart(wiped);
    cluster.settle();

    assertThat(cluster.writeToEachShard()).containsExactly(2L);
    cluster.assertReplicasMatchPlacement();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void shardsBeginWithoutAMachineThatIsLostAsTheyArePlaced(int size) {
    TestCluster cluster = TestCluster.unstarted(1, size, ClusterSettings.of(size).withShards(size));
    IntStream.range(0, size).forEach(cluster::add);
    cluster.world.runUntil(() ->
        cluster.nodes.values().stream().anyMatch(node -> node.control().view().map() != null));
    String lost = cluster.controlLeader().equals("n2") ? "n1" : "n2";
    cluster.world.node(lost).crash();
    cluster.world.runFor(TestCluster.GRACE.multipliedBy(2));
    assertThat(cluster.writeToEachShard()).containsOnly(1L);

    cluster.restart(lost);
    cluster.settle();
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
    assertThat(cluster.map().shards()).allMatch(shard -> shard.staging().size() == 3);
  }

  @Test
  void nodesOfDifferentClustersExchangeNothing() {
    TestCluster ours = TestCluster.of(1, 1);
    TestCluster theirs = new TestCluster(ours.world, ClusterSettings.of(1), "other");
    theirs.add("other", "", ALL);
    theirs.settle();
    Rpc.Method<Empty, Empty> write = new Rpc.Method<>("write", Empty.parser(), Empty.parser());
    List<NodeId> served = new ArrayList<>();
    ours.world
        .node("n0")
        .environment()
        .rpc()
        .serve(
            write,
            (from, request) -> {
              served.add(from);
              return CompletableFuture.completedFuture(request);
            });

    Rpc foreign = ours.world.node("other").restart().rpc();
    theirs.add("other", "", ALL);

    assertThatThrownBy(() ->
            ours.world.await(
                foreign.call(
                    new NodeId("n0"), write, Empty.getDefaultInstance(), Duration.ofSeconds(1))))
        .hasMessageContaining("belongs to cluster");
    assertThat(served).isEmpty();
  }

  @Test
  void aWipedSeedThatIsCutOffFoundsNothing() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(3), "n0");
    IntStream.range(0, 3).forEach(cluster::add);
    cluster.settle();

    cluster.world.network().isolate(new NodeId("n0"));
    cluster.wipeAndRestart("n0");
    cluster.world.runFor(Duration.ofSeconds(60));

    assertThat(cluster.control("n0").view().map()).isNull();
  }

  @Test
  void aNodeOfAnotherClusterIsRefused() {
    TestCluster ours = TestCluster.of(1, 3);
    TestCluster theirs = new TestCluster(ours.world, ClusterSettings.of(1), "other");
    theirs.add("other", "", ALL);
    theirs.settle();
    theirs.add("stray", "", EnumSet.of(Role.GATEWAY));
    theirs.settle();
    ours.world.node("other").kill();

    ours.world.node("stray").restart();
    ours.add("stray", "", EnumSet.of(Role.GATEWAY));
    Control stray = ours.control("stray");
    ours.world.runUntil(() -> stray.admin().status().problem().contains("belongs to cluster"));
    ours.world.runFor(Duration.ofSeconds(5));

    assertThat(ours.map().nodes()).doesNotContainKey(new NodeId("stray"));
    assertThat(stray.view().map().clusterId()).isNotEqualTo(ours.map().clusterId());
  }

  @Test
  void shardsComeBackWithoutTheControlGroup() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(4), "control");
    cluster.add("control", "", EnumSet.of(Role.CONTROL));
    List<String> data = List.of("a", "b", "c");
    data.forEach(name -> cluster.add(name, name, EnumSet.complementOf(EnumSet.of(Role.CONTROL))));
    cluster.settle();
    cluster.writeToEachShard();

    cluster.world.node("control").crash();
    data.forEach(cluster::restart);

    assertThat(cluster.writeToEachShard()).containsExactly(2L, 2L, 2L);
  }

  @Test
  void aDamagedMapFileIsFetchedAgain() {
    TestCluster cluster = TestCluster.of(1, 3);
    cluster.writeToEachShard();
    cluster.world.node("n0").crash();
    cluster.world.node("n0").disk().corrupt("cluster-map", 20);
    cluster.restart("n0");
    cluster.settle();

    cluster.assertReplicasMatchPlacement();
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  @Test
  void soIsOneThatCannotBeRead() {
    TestCluster cluster = TestCluster.of(1, 3);
    cluster.world.node("n0").crash();
    cluster.world.node("n0").disk().spoil("cluster-map", 20);

    cluster.restart("n0");
    cluster.settle();

    cluster.assertReplicasMatchPlacement();
  }
}
