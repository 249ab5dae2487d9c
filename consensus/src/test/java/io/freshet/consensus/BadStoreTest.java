package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class BadStoreTest {
  private static final String STORES = "raft/stores";

  private TestCluster cluster = TestCluster.ofThree();

  private void awaitProblem(NodeId node, String words) {
    cluster.world.runUntil(
        () -> cluster.consensus(node).problems().stream().anyMatch(line -> line.contains(words)));
  }

  private void assertHeals() {
    cluster.world.runUntil(
        () -> cluster.founders.stream().allMatch(id -> cluster.consensus(id).problems().isEmpty()));
    cluster.assertConverges();
  }

  @Test
  void damageThatNothingReadsIsFoundAndTheStoreCopied() {
    cluster.write(500);
    NodeId leader = cluster.leader();
    cluster.node(leader).disk().damageStores(STORES);

    awaitProblem(leader, "is damaged, and is being copied");
    assertHeals();
    assertThat(cluster.leader()).isNotEqualTo(leader);
    assertThat(cluster.count(leader, "copies")).isEqualTo(1);
    assertThat(cluster.count(leader, "store.failures")).isEqualTo(1);
  }

  @Test
  void damagedStoresOnAMajorityAreCopiedFromTheLastSoundOneWhichLacksWritesThatTheirLogsHold() {
    List<NodeId> damaged = List.of(cluster.leader(), cluster.followers().getFirst());
    NodeId sound = cluster.followers().getLast();
    cluster.node(sound).kill();
    cluster.write(5);
    damaged.forEach(node -> cluster.node(node).disk().damageStores(STORES));
    cluster.world.runUntil(
        () -> damaged.stream().allMatch(node -> cluster.replica(node).machine() == null));

    cluster.start(sound);
    assertHeals();
    assertThat(cluster.replica(sound).machine().head().count()).isEqualTo(7);
  }

  @Test
  void damagedStoresOnAMajorityHealAlsoWhenTheSoundOneHasNotAppliedAsFarAsTheirCheckpoints() {
    List<NodeId> damaged = List.of(cluster.leader(), cluster.followers().getFirst());
    NodeId sound = cluster.followers().getLast();
    cluster.write(500);
    damaged.forEach(node -> cluster.world.await(cluster.consensus(node).close()));
    for (NodeId node : damaged) {
      cluster.node(node).kill();
      cluster.node(node).disk().damageStores(STORES);
    }
    cluster.node(sound).kill();
    cluster.founders.forEach(cluster::start);

    awaitProblem(damaged.getFirst(), "is damaged");
    assertHeals();
  }

  @Test
  void repairTurnsFromAPeerThatIsHeardButCannotHelpToOneThatIsSilent() {
    NodeId damaged = cluster.followers().getFirst();
    NodeId heard = cluster.leader();
    cluster
        .world
        .network()
        .drop(message ->
            message.to().equals(heard) && message.header().name().equals(CopySource.PAGE.name()));
    cluster.node(damaged).disk().damageStores(STORES);

    awaitProblem(damaged, "is damaged");
    assertHeals();
  }

  @Test
  void groupWithoutASoundStoreThatKeptUpStaysDownAndHoldsUpNoOther() {
    cluster = new TestCluster(new World(1), 3, "a-lost", GROUP);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(2));
    cluster.node(id(0)).kill();
    cluster.world.runFor(ofSeconds(2));
    cluster.world.await(cluster.propose(cluster.awaitLeader("a-lost"), "a-lost", 10));
    // The logs must let go of that entry, or they would bring the sound store up to date.
    cluster.write(1000);
    cluster.world.runFor(ofSeconds(1));
    for (NodeId node : List.of(id(1), id(2))) {
      cluster.world.await(cluster.consensus(node).close());
      cluster.node(node).kill();
      cluster.node(node).disk().damageStores(STORES + "/a-lost");
    }
    cluster.founders.forEach(cluster::start);
    cluster.assertConverges();
    cluster.node(id(1)).disk().damageStores(STORES);

    cluster.world.runUntil(() -> cluster.count(id(1), "copies") == 1);
    cluster.assertConverges();
    assertThat(cluster.leaders("a-lost")).isEmpty();
  }

  @Test
  void failingLeaderHandsOverAndResumesWithoutACopy() {
    cluster.write(500);
    NodeId leader = cluster.leader();
    cluster.node(leader).disk().breakStores();
    awaitProblem(leader, "fails, and is being opened again");
    cluster.world.runFor(ofSeconds(3));
    assertThat(cluster.leader()).isNotEqualTo(leader);
    cluster.write(5);

    cluster.node(leader).disk().heal();
    assertHeals();
    assertThat(cluster.count(leader, "copies")).isZero();
  }

  @Test
  void storesThatFailEverywhereForLongLoseNothing() {
    cluster.write(500);
    cluster.founders.forEach(node -> cluster.node(node).disk().breakStores());
    cluster.world.runFor(ofSeconds(60));
    cluster.founders.forEach(node -> cluster.node(node).disk().heal());
    assertHeals();
    assertThat(cluster.replica(cluster.leader()).machine().head().count()).isEqualTo(502);
  }

  @Test
  void damagedOnlyCopyServesOnAndSaysSoButDoesNotStartAgain() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(5);
    cluster.node(id(0)).disk().damageStores(STORES);
    awaitProblem(id(0), "has no other copy");
    cluster.write(1);

    cluster.start(id(0));
    assertThatThrownBy(() -> cluster.world.runFor(ofSeconds(5)))
        .hasStackTraceContaining("has no other copy");
  }

  @Test
  void onlyStoreThatIsMissingIsNotMadeAnew() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(500);
    cluster.world.runFor(ofSeconds(2));
    cluster.node(id(0)).restart().disk().delete(STORES);
    cluster.world.onNodeFailure(
        (_, cause) -> assertThat(cause).hasMessageContaining("has no other copy"));
    cluster.start(id(0));
    cluster.world.runUntil(() -> !cluster.node(id(0)).isUp());

    assertThat(cluster.node(id(0)).restart().disk().list(STORES)).isEmpty();
  }
}
