package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import io.freshet.simulation.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reboots beside a witness, a, whose disk takes no write. */
class FailingWitnessTest {
  private final TestCluster cluster = TestCluster.ofThree();
  private final NodeId a = id(0);
  private final NodeId b = id(1);
  private final NodeId c = id(2);

  private boolean electsALeader() {
    return cluster.world.tryRunUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(30));
  }

  private void spoil(NodeId node, String how) {
    switch (how) {
      case "full" -> cluster.node(node).disk().fill();
      case "hung" -> cluster.node(node).disk().hang();
      default -> cluster.node(node).disk().failSyncs();
    }
  }

  private void reboot(NodeId... nodes) {
    List.of(nodes).forEach(node -> cluster.node(node).crash());
    List.of(nodes).forEach(cluster::start);
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung", "unsynced"})
  void soundNodesReturnFromARebootOfOneAndOfAll(String how) {
    spoil(a, how);
    cluster.world.runFor(ofSeconds(8));
    cluster.write(3);
    reboot(c);
    cluster.world.runFor(ofSeconds(2));
    cluster.write(3);
    reboot(a, b, c);
    cluster.world.runFor(ofSeconds(8));
    cluster.write(3);

    assertThat(cluster.consensus(a).problems())
        .singleElement()
        .asString()
        .contains("the disk of n0", how.equals("full") ? "free some" : "repair");
    cluster.node(a).disk().heal();
    cluster.assertConverges();
    cluster.founders.forEach(node -> assertThat(cluster.count(node, "copies")).isZero());
  }

  @Test
  void entriesThatAHungLeaderNeverSavedAreNotWaitedFor() {
    NodeId leader = cluster.leader();
    NodeId[] others = cluster.followers().toArray(NodeId[]::new);
    spoil(leader, "hung");
    List.of(others).forEach(node -> cluster.node(node).crash());
    cluster.propose(leader, GROUP, 10);
    cluster.world.runFor(ofSeconds(3));
    reboot(others);
    cluster.write(1);
    assertThat(cluster.violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung"})
  void oldDiskStillFormsNoMajority(String how) {
    cluster.node(b).crash();
    cluster.write(1);
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.write(1);
    cluster.node(c).disk().restore(copy);
    spoil(a, how);
    reboot(a, b, c);

    assertThat(electsALeader()).isFalse();
    cluster.node(a).disk().heal();
    cluster.assertConverges();
  }

  /** Only a knows that c's disk is old, and it first hears of the new start from b. */
  @Test
  void tenureThatAWitnessPassesOnDoesNotClearAnOldDisk() {
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(2));
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.write(3);
    cluster.world.runFor(ofSeconds(2));
    cluster.node(c).disk().restore(copy);
    cluster.world.network().block(c, a);
    reboot(a, b, c);
    cluster.world.runFor(ofSeconds(2));
    cluster.world.network().heal();
    cluster.assertConverges();
    assertThat(cluster.count(c, "copies")).isPositive();
  }

  @Test
  void statusNamesTheDiskThatAloneHoldsTheNewestEntry() {
    NodeId leader = cluster.leader();
    List<NodeId> others = cluster.followers();
    others.forEach(node -> cluster.node(node).crash());
    cluster.propose(leader, GROUP, 10);
    cluster.world.runFor(ofSeconds(1));
    spoil(leader, "full");
    reboot(a, b, c);

    assertThat(electsALeader()).isFalse();
    assertThat(cluster.consensus(others.getFirst()).problems())
        .hasSize(2)
        .allSatisfy(problem ->
            assertThat(problem)
                .contains("the disk of " + leader, "free some")
                .doesNotContain("start"));
    cluster.node(leader).disk().heal();
    cluster.assertConverges();
  }

  @Test
  void wordsOfTwoFailingDisksAreNotEnough() {
    spoil(a, "full");
    spoil(b, "full");
    reboot(c);
    cluster.world.runFor(ofSeconds(5));
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a, b);
    cluster.node(b).disk().heal();
    cluster.world.runFor(ofSeconds(5));
    cluster.write(1);
  }

  @Test
  void unsavedWordWaitsForTheUpgradeToFinish() {
    cluster.node(a).setRelease(Release.THIS);
    spoil(a, "full");
    reboot(a, b, c);
    assertThat(electsALeader()).isFalse();
  }

  /** Only a's memory, and b's disk, know that a copy of c's folder has run elsewhere. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessThatForgetsAMovedFolderStillRefusesTheOriginal(boolean hearsB) {
    cluster.node(c).kill();
    DiskImage original = cluster.node(c).disk().copy();
    byte[] memory = cluster.note(c).read();
    spoil(a, "full");
    reboot(c);
    cluster.world.runUntil(() -> cluster.consensus(c).awaitedWitnesses().isEmpty());
    cluster.node(a).kill();
    cluster.world.runFor(ofSeconds(2));
    cluster.node(a).disk().heal();
    if (hearsB) {
      // It hears b before the writes, so b's log tells it nothing of them.
      cluster.world.network().block(c, a);
      cluster.start(a);
      cluster.world.runUntil(() -> cluster.consensus(a).awaitedWitnesses().equals(List.of(c)));
      cluster.world.network().isolate(a);
    }
    cluster.write(5);
    cluster.node(b).kill();

    cluster.node(c).disk().restore(original);
    cluster.node(c).restart();
    cluster.note(c).write(memory);
    cluster.node(c).kill();
    cluster.start(c);
    cluster.world.network().heal();
    if (!hearsB) {
      cluster.start(a);
    }

    assertThat(electsALeader()).isFalse();
    cluster.start(b);
    cluster.assertConverges();
  }
}
