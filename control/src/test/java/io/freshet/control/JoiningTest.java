package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
