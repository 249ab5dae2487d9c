package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private final TestCluster cluster = TestCluster.of(1, 5);
  private final World world = cluster.world;

  private String follower() {
    return cluster.running().stream()
        .filter(name -> !name.equals(cluster.controlLeader()))
        .findFirst()
        .orElseThrow();
  }

  private boolean nobodyThinksAlive(String node) {
    return cluster.running().stream()
        .filter(name -> !name.equals(node))
        .noneMatch(name -> cluster.control(name).view().map().isAlive(new NodeId(node)));
  }

  /** From now on, collects each node that any map shows as not alive. */
  private Set<String> accused() {
    Set<String> accused = new TreeSet<>();
    for (String name : cluster.running()) {
      cluster
          .control(name)
          .view()
          .watch(map ->
              map.nodes().values().stream()
                  .filter(node -> !node.alive())
                  .forEach(node -> accused.add(node.id().address())));
    }
    return accused;
  }

  @Test
  void aFrozenNodeIsSeenWithinASecondAndAHalf() {
    String node = follower();
    world.node(node).pause();
    world.runUntil(() -> nobodyThinksAlive(node), Duration.ofMillis(1500));

    world.node(node).resume();
    cluster.settle();
    assertThat(cluster.map().isAlive(new NodeId(node))).isTrue();
  }

  @Test
  void aNodeThatLeavesIsSeenAtOnce() {
    String node = follower();
    world.await(cluster.control(node).leave());
    world.runUntil(() -> nobodyThinksAlive(node), Duration.ofMillis(150));
  }

  @Test
  void aFailoverAccusesOnlyTheDeadLeader() {
    String leader = cluster.controlLeader();
    Set<String> accused = accused();
    world.node(leader).crash();
    world.runUntil(() -> nobodyThinksAlive(leader), Duration.ofSeconds(3));
    world.runFor(Duration.ofSeconds(5));

    assertThat(accused).containsExactly(leader);
  }

  @Test
  void aFrozenLeadersSilenceCountsFromBeforeTheElection() {
    String leader = cluster.controlLeader();
    Set<String> accused = accused();
    world.node(leader).pause();
    world.runUntil(() -> nobodyThinksAlive(leader), Duration.ofMillis(1700));

    assertThat(accused).containsExactly(leader);
  }

  @Test
  void aLeaderThatWakesFromAPauseAccusesNobody() {
    TestCluster alone = new TestCluster(new World(1), ClusterSettings.of(2), "boss");
    alone.add("boss", "", EnumSet.of(Role.CONTROL));
    alone.add("worker", "", EnumSet.complementOf(EnumSet.of(Role.CONTROL)));
    alone.settle();
    ClusterMap before = alone.map();
    List<ClusterMap> seen = new ArrayList<>();
    alone.any().view().watch(seen::add);

    alone.world.node("boss").pause();
    alone.world.runFor(Duration.ofSeconds(30));
    alone.world.node("boss").resume();
    alone.settle();

    assertThat(seen).isNotEmpty().allMatch(map -> map.nodes().equals(before.nodes()));
    // A keeper that has stood still for so long ends its epoch, and begins another.
    assertThat(alone.map().version()).isEqualTo(before.version() + 2);
  }

  @Test
  void shortPausesAccuseNobody() {
    Set<String> accused = accused();
    for (int i = 0; i < 60; i++) {
      SimulatedNode node = world.node("n" + world.random().nextInt(5));
      node.pause();
      world.runFor(Duration.ofMillis(world.random().nextInt(700)));
      node.resume();
      world.runFor(Duration.ofMillis(500));
    }
    assertThat(accused).isEmpty();
  }
}
