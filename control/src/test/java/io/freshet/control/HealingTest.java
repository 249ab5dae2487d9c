package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.consensus.wire.Envelope;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedDisk;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealingTest {
  private static List<String> holders(ClusterMap map) {
    return map.shards().stream()
        .flatMap(shard -> Stream.of(shard.staging(), shard.search(), shard.assemblers()))
        .flatMap(List::stream)
        .map(NodeId::address)
        .toList();
  }

  @Test
  void aLostControllerIsReplacedEverywhereAfterTheGraceTime() {
    TestCluster cluster = TestCluster.of(1, 6);
    cluster.writeToEachShard();
    List<Placement> before = cluster.map().shards();

    cluster.world.node("n0").crash();
    cluster.world.runFor(TestCluster.GRACE.minusSeconds(1));
    assertThat(cluster.map().shards()).isEqualTo(before);

    cluster.settle();
    assertThat(holders(cluster.map())).doesNotContain("n0");
    assertThat(cluster.map().shards())
        .allSatisfy(
            shard -> assertThat(shard.staging()).hasSize(3).hasSameElementsAs(shard.search()));
    assertThat(cluster.any().admin().status().controllers())
        .map(NodeId::address)
        .containsExactlyInAnyOrder("n1", "n2", "n3");
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  @Test
  void aNewControlLeaderNamesTheNodeThatItMissesAndNoCopyOfAnother() {
    TestCluster cluster = TestCluster.of(1, 3);
    cluster.writeToEachShard();
    String lost = cluster.controlLeader();
    cluster.world.node(lost).crash();

    assertThat(cluster.world.await(cluster.any().admin().missingCopies()))
        .contains("the control leader has not heard from node " + lost)
        .noneMatch(line -> line.startsWith("shard"));
  }

  @Test
  void aNodeThatReturnsTooLateDropsItsOldReplicasAndGetsItsShare() {
    TestCluster cluster = TestCluster.of(2, 6);
    cluster.world.node("n4").crash();
    cluster.world.runFor(TestCluster.GRACE);
    cluster.settle();
    cluster.writeToEachShard();

    cluster.restart("n4");
    cluster.settle();

    cluster.assertReplicasMatchPlacement();
    assertThat(cluster.nodes.get("n4").shards().local()).hasSize(3);
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  @Test
  void anEmptiedNodesCopiesAreMissingUntilTheyHaveCaughtUp() {
    TestCluster cluster = TestCluster.of(1, 3);
    cluster.writeToEachShard();
    Admin admin = cluster.control("n0").admin();
    cluster.world.await(admin.apply("{owner: a, groups: {a: {fields: {title: text}}}}"));
    assertThat(cluster.world.await(admin.missingCopies())).isEmpty();

    cluster.wipeAndRestart("n2");
    cluster.world.runUntil(() -> cluster.control("n2").view().map() != null);
    assertThat(cluster.world.await(admin.missingCopies()))
        .contains(
            "shard 0's staging copy on n2 has not caught up",
            "shard 0's search copy on n2 has not caught up");

    cluster.settle();
    assertThat(cluster.world.await(admin.missingCopies())).isEmpty();
  }

  @Test
  void withoutASpareNodeALostReplicaKeepsItsPlace() {
    TestCluster cluster = TestCluster.of(1, 3);
    List<Placement> before = cluster.map().shards();
    cluster.world.node("n2").crash();
    cluster.world.runFor(TestCluster.GRACE.multipliedBy(12));

    assertThat(cluster.map().shards()).isEqualTo(before);
  }

  @Test
  void fiveCopiesBecomeFourWhenANodeIsLostAndThereIsNoOther() {
    TestCluster cluster = TestCluster.unstarted(1, 5, ClusterSettings.of(5).withCopies(5, 5));
    IntStream.range(0, 5).forEach(cluster::add);
    cluster.settle();
    cluster.world.node("n0").crash();
    cluster.world.runFor(TestCluster.GRACE);
    cluster.settle();

    assertThat(holders(cluster.map())).doesNotContain("n0");
    assertThat(cluster.any().admin().status().controllers()).hasSize(4);
    cluster.assertReplicasMatchPlacement();
  }

  @Test
  void copiesRiseAsNodesJoinAndTheFirstNodeCanThenGo() {
    TestCluster cluster = TestCluster.of(1, 1);
    cluster.writeToEachShard();
    IntStream.range(1, 4).forEach(cluster::add);
    cluster.settle();
    assertThat(cluster.map().placement(0).staging()).hasSize(3);

    cluster.world.await(cluster.any().admin().drain(new NodeId("n0")));
    cluster.settle();
    assertThat(holders(cluster.map())).doesNotContain("n0");
    assertThat(cluster.nodes.get("n0").shards().local()).isEmpty();

    cluster.world.node("n0").kill();
    cluster.settle();
    assertThat(cluster.map().nodes()).doesNotContainKey(new NodeId("n0"));
    assertThat(cluster.writeToEachShard()).containsExactly(2L);
  }

  @Test
  void newNodesGetTheirShareOneMoveAtATime() {
    TestCluster cluster = TestCluster.unstarted(1, 3, ClusterSettings.of(3).withShards(6));
    IntStream.range(0, 3).forEach(cluster::add);
    cluster.settle();
    cluster.writeToEachShard();
    List<Long> moving = new ArrayList<>();
    cluster
        .any()
        .view()
        .watch(map ->
            moving.add(map.shards().stream().filter(shard -> shard.staging().size() > 3).count()));

    IntStream.range(3, 6).forEach(cluster::add);
    cluster.settle();

    assertThat(Collections.max(moving)).isEqualTo(1);
    assertThat(cluster.nodes.values())
        .allSatisfy(node -> assertThat(node.shards().local()).hasSize(3));
    cluster.assertReplicasMatchPlacement();
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  @Test
  void aDrainOutlastsRestartsUntilItIsTakenBack() {
    TestCluster cluster = TestCluster.of(1, 4);
    NodeId drained = new NodeId("n3");
    Admin admin = cluster.control("n0").admin();
    cluster.world.await(admin.drain(drained));
    cluster.settle();

    for (boolean wiped : List.of(false, true)) {
      cluster.world.node(drained).kill();
      cluster.world.runUntil(() -> !cluster.map().nodes().containsKey(drained));
      if (wiped) {
        cluster.world.node(drained).disk().wipe();
      }
      cluster.restart("n3");
      cluster.world.runFor(Duration.ofSeconds(30));
      assertThat(cluster.map().nodes().get(drained).draining()).isTrue();
      assertThat(holders(cluster.map())).doesNotContain("n3");
    }

    cluster.world.node(drained).kill();
    cluster.world.runUntil(() -> !cluster.map().nodes().containsKey(drained));
    cluster.world.await(admin.undrain(drained));
    cluster.restart("n3");
    cluster.world.runUntil(() -> holders(cluster.map()).contains("n3"));
  }

  @Test
  void aDrainThatCouldNeverFinishIsRefused() {
    TestCluster cluster = TestCluster.of(1, 3);
    Admin admin = cluster.any().admin();
    assertThatThrownBy(() -> cluster.world.await(admin.drain(new NodeId("n2"))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("would leave 2 staging nodes for 3 copies");

    cluster.world.await(admin.setStagingCopies(2));
    cluster.world.await(admin.setSearchCopies(2));
    cluster.world.await(admin.drain(new NodeId("n2")));
    cluster.settle();
    assertThat(holders(cluster.map())).doesNotContain("n2");
    assertThat(admin.status().controllers()).doesNotContain(new NodeId("n2"));
  }

  @Test
  void theNumberOfSearchCopiesCanChange() {
    TestCluster cluster = TestCluster.of(1, 6);
    for (int copies : List.of(5, 2)) {
      cluster.world.await(cluster.any().admin().setSearchCopies(copies));
      cluster.settle();
      assertThat(cluster.map().shards())
          .allSatisfy(shard -> assertThat(shard.search()).hasSize(copies));
    }
  }

  @Test
  void aWholeZoneIsReplacedAndEverythingOutlivesAPowerCutMeanwhile() {
    TestCluster cluster = TestCluster.of(3, 9);
    cluster.writeToEachShard();
    List.of("n0", "n3", "n6").forEach(name -> cluster.world.node(name).crash());
    cluster.world.runFor(TestCluster.GRACE);
    cluster.settle();
    cluster.running().forEach(cluster::restart);
    cluster.settle();

    assertThat(holders(cluster.map())).doesNotContain("n0", "n3", "n6");
    cluster.assertReplicasMatchPlacement();
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  @Test
  void aNodeWhoseDiskKeepsFailingIsNamedAndThenReplaced() {
    TestCluster cluster = TestCluster.of(1, 5);
    List<Placement> before = cluster.map().shards();
    cluster.world.node("n1").disk().failSyncs();

    cluster.world.runFor(TestCluster.GRACE.dividedBy(2));
    assertThat(cluster.world.await(cluster.any().admin().missingCopies()))
        .anyMatch(line -> line.contains("the disk of n1"));
    assertThat(cluster.map().shards()).isEqualTo(before);

    cluster.world.runUntil(() ->
        cluster.map().shards().stream()
            .noneMatch(shard -> shard.staging().contains(new NodeId("n1"))));
    assertThat(cluster.writeToEachShard()).containsOnly(1L);

    cluster.world.node("n1").disk().heal();
    cluster.settle();
    assertThat(holders(cluster.map())).contains("n1");
  }

  @Test
  void aVoterThatLagsIsNamedUntilItHasCaughtUp() {
    TestCluster cluster = TestCluster.of(1, 3);
    Admin admin = cluster.any().admin();
    cluster
        .world
        .network()
        .drop(message ->
            message.to().address().equals("n2")
                && message.body() instanceof Envelope envelope
                && envelope.getMessagesList().stream()
                    .anyMatch(each -> each.getAppend().getEntriesCount() > 0));
    cluster.writeToEachShard();
    cluster.world.runFor(Duration.ofSeconds(5));

    assertThat(cluster.world.await(admin.missingCopies()))
        .anyMatch(line -> line.contains("staging copy on n2 has not caught up"));

    cluster.world.network().heal();
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.world.await(admin.missingCopies())).isEmpty();
  }

  @Test
  void aDeadNodeIsNoRoomForADrain() {
    TestCluster cluster = TestCluster.of(1, 4);
    cluster.world.node("n3").kill();
    cluster.world.runUntil(() -> !cluster.map().isAlive(new NodeId("n3")));

    assertThatThrownBy(() -> cluster.world.await(cluster.any().admin().drain(new NodeId("n2"))))
        .hasMessageContaining("would leave 2 staging nodes for 3 copies");
  }

  @Test
  void aDeadNodeThatIsDrainedIsNamedWhileItHoldsCopies() {
    TestCluster cluster = TestCluster.of(1, 4);
    Admin admin = cluster.any().admin();
    cluster.world.node("n3").kill();
    cluster.world.await(admin.drain(new NodeId("n2")));
    cluster.world.await(admin.drain(new NodeId("n3")).exceptionally(_ -> null));
    cluster.world.node("n2").kill();
    cluster.world.runFor(Duration.ofSeconds(5));

    assertThat(cluster.world.await(admin.missingCopies()))
        .anyMatch(line -> line.startsWith("node n2 is down"));
  }

  @Test
  void theLastAssemblerAndTheLastSourceNodeCannotBeDrained() {
    TestCluster cluster = new TestCluster(new World(1), ClusterSettings.of(3), "data");
    cluster.add("data", "", EnumSet.of(Role.CONTROL, Role.STAGING, Role.SEARCH));
    cluster.add("lone-assembler", "", EnumSet.of(Role.ASSEMBLER));
    cluster.add("lone-source", "", EnumSet.of(Role.SOURCE));
    cluster.settle();
    Admin admin = cluster.any().admin();
    cluster.world.await(
        admin.apply("{owner: a, groups: {a: {fields: {title: text}}}, sources: {s: {type: t}}}"));
    cluster.settle();

    for (String role : List.of("assembler", "source")) {
      assertThatThrownBy(() -> cluster.world.await(admin.drain(new NodeId("lone-" + role))))
          .hasMessageContaining("no live node with the " + role + " role");
    }

    cluster.world.node("lone-assembler").kill();
    cluster.world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.world.await(admin.missingCopies()))
        .contains("shard 0 has no live assembler");
  }

  @Test
  void aNewControlLeaderDoesNotBeginTheWaitForADeadNodeAgain() {
    TestCluster cluster = TestCluster.of(1, 6);
    cluster.world.node("n5").crash();

    for (int round = 0; round < 4; round++) {
      cluster.world.runFor(TestCluster.GRACE.dividedBy(2));
      String leader = cluster.controlLeader();
      cluster.world.node(leader).pause();
      cluster.world.runFor(Duration.ofMillis(900));
      cluster.world.node(leader).resume();
    }

    assertThat(holders(cluster.map())).doesNotContain("n5");
  }

  @Test
  void aDrainedNodeHasDutiesUntilItsLastCopyHasMoved() {
    TestCluster cluster = TestCluster.of(1, 4);
    NodeId drained = new NodeId("n0");
    Admin admin = cluster.control("n1").admin();
    cluster.world.await(admin.drain(drained));
    assertThat(admin.status().dutiesLeft().get(drained))
        .contains("the control group")
        .anyMatch(duty -> duty.startsWith("shard "));

    cluster.world.runUntil(() -> admin.status().dutiesLeft().get(drained).isEmpty());

    assertThat(IntStream.range(0, 4).mapToObj(cluster::leaderOf))
        .filteredOn(Objects::nonNull)
        .noneMatch(leader -> leader.members().voters().contains(drained));
    assertThat(admin.status().controllers()).doesNotContain(drained);
  }

  private static TestCluster withSourceNodes(String yaml, String... names) {
    TestCluster cluster =
        new TestCluster(new World(1), ClusterSettings.of(1 + names.length), "data");
    cluster.add("data", "", EnumSet.complementOf(EnumSet.of(Role.SOURCE)));
    Stream.of(names).forEach(name -> cluster.add(name, "", EnumSet.of(Role.SOURCE)));
    cluster.settle();
    cluster.world.await(cluster.any().admin().apply(yaml));
    cluster.settle();
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "failing", "hanging"})
  void aConnectorLeavesABadDiskWhileASoundNodeCanTakeIt(String fault) {
    TestCluster cluster =
        withSourceNodes(
            "{owner: a, groups: {a: {fields: {title: text}}}, sources: {s: {type: t}}}", "x", "y");
    NodeId first = cluster.map().connectors().get("s");
    SimulatedDisk disk = cluster.world.node(first).disk();
    switch (fault) {
      case "full" -> disk.leaveFree(1 << 20);
      case "failing" -> disk.failSyncs();
      default -> disk.hang();
    }
    cluster.world.runFor(Duration.ofSeconds(fault.equals("hanging") ? 7 : 2));
    NodeId second = cluster.map().connectors().get("s");
    assertThat(second).isNotEqualTo(first);

    cluster.world.node(second).kill();
    cluster.world.runFor(Duration.ofMinutes(1));
    assertThat(cluster.map().connectors()).containsEntry("s", first);

    cluster.restart(second.address());
    cluster.world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.map().connectors()).containsEntry("s", second);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookup: {url: u}", "derive: {from: [a.title], url: u}"})
  void theLastNodeThatFetchesValuesCannotBeDrained(String how) {
    TestCluster cluster =
        withSourceNodes(
            "{owner: a, groups: {a: {fields: {title: text}}, b: {fields: {n: long}, %s}}}"
                .formatted(how),
            "x");

    assertThatThrownBy(() -> cluster.world.await(cluster.any().admin().drain(new NodeId("x"))))
        .hasMessageContaining("no live node with the source role");
  }

  @Test
  void aDrainLeavesTheControlGroupAsManyMembersAsStagingHasCopies() {
    TestCluster cluster = TestCluster.of(1, 3);
    cluster.add("other", "", EnumSet.complementOf(EnumSet.of(Role.CONTROL)));
    cluster.settle();

    assertThatThrownBy(() -> cluster.world.await(cluster.any().admin().drain(new NodeId("n0"))))
        .hasMessageContaining("would leave 2 control nodes for 3 copies");
  }
}
