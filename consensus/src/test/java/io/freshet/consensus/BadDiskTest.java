package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedDisk;
import io.freshet.simulation.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad disk costs only time. */
class BadDiskTest {
  private TestCluster cluster = TestCluster.ofThree();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWhoseDiskHangsOrFailsHandsOverAndSaysSo(boolean hangs) {
    NodeId bad = cluster.leader();
    SimulatedDisk disk = cluster.node(bad).disk();
    (hangs ? (Runnable) disk::hang : (Runnable) disk::failSyncs).run();
    cluster.world.runFor(ofSeconds(7));

    assertThat(cluster.consensus(bad).problems())
        .anyMatch(line -> line.contains("the disk of " + bad));
    assertThat(cluster.leader()).isNotEqualTo(bad);
    cluster.write(200);

    disk.heal();
    cluster.assertConverges();
    assertThat(cluster.consensus(bad).problems()).isEmpty();
  }

  @Test
  void busyLeaderWhoseDiskHangsHandsOverSoonAfterItHasToRefuseWrites() {
    NodeId bad = cluster.leader();
    cluster.node(bad).disk().hang();
    for (int i = 0; i < 100; i++) {
      cluster.propose(bad, GROUP, 1000);
      cluster.world.runFor(ofMillis(5));
    }

    cluster.world.runUntil(() -> !cluster.replica(bad).isLeader(), ofSeconds(2));
    cluster.write(200);
  }

  @Test
  void nodeWithAnUnreadableEndOfItsLogRejoinsByItself() {
    cluster.write(40);
    NodeId bad = id(2);
    cluster.node(bad).kill();
    cluster.node(bad).disk().spoil(cluster.segments(bad).getLast(), 2000);
    cluster.start(bad);

    cluster.assertConverges();
    assertThat(cluster.count(bad, "copies")).isEqualTo(1);
  }

  @Test
  void unreadableEndOfAnOnlyCopyIsNoTornWrite() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(5);
    cluster.node(id(0)).crash();
    String last = cluster.segments(id(0)).getLast();
    cluster.node(id(0)).disk().spoil(last, cluster.node(id(0)).disk().sizeOf(last) - 1500);

    assertThatThrownBy(() -> cluster.start(id(0))).hasMessageContaining("only copy of main");
  }

  @Test
  void storeWithAnUnreadableSectorIsReplacedByOneCopy() {
    cluster.write(500);
    NodeId bad = cluster.followers().getFirst();
    cluster.node(bad).disk().spoilStores();
    // The copy then takes longer than the pause between two openings.
    cluster.node(cluster.leader()).disk().slowDown(ofMillis(10));
    cluster.node(bad).disk().slowDown(ofMillis(10));

    cluster.world.runUntil(() -> cluster.count(bad, "store.failures") == 2);
    cluster.world.runUntil(
        () -> cluster.count(bad, "copies") == 1 || cluster.consensus(bad).problems().isEmpty());

    assertThat(cluster.count(bad, "copies")).isEqualTo(1);
    cluster.assertConverges();
    cluster.world.runFor(ofSeconds(5));
    assertThat(cluster.consensus(bad).problems()).isEmpty();
  }

  /** Leaves a stopped follower out of the log's reach, with room for half a store. */
  private NodeId fallBehindOnAHalfFullDisk() {
    cluster.write(2000);
    NodeId behind = cluster.followers().getFirst();
    cluster.world.await(cluster.consensus(behind).close());
    cluster.node(behind).kill();
    cluster.write(300);
    cluster.node(behind).disk().leaveFree(1 << 20);
    return behind;
  }

  @Test
  void copyThatDoesNotFitBesideTheOldStoreTakesItsPlace() {
    NodeId behind = fallBehindOnAHalfFullDisk();
    cluster.start(behind);

    cluster.assertConverges();
    assertThat(cluster.count(behind, "copies")).isEqualTo(1);
  }

  @Test
  void butNotWhileTheOtherStoresAreNoMajority() {
    NodeId behind = fallBehindOnAHalfFullDisk();
    NodeId other =
        cluster.followers().stream().filter(id -> !id.equals(behind)).findFirst().orElseThrow();
    cluster.node(behind).restart();
    List<String> stores = cluster.node(behind).environment().disk().list("raft/stores");
    cluster.node(behind).kill();
    cluster.start(behind);
    cluster.world.runUntil(() -> cluster.replica(behind).leader() != null);
    cluster.node(other).kill();
    cluster.node(behind).disk().slowDown(ofMillis(10));
    cluster.world.runFor(ofSeconds(30));

    assertThat(cluster.node(behind).environment().disk().list("raft/stores")).containsAll(stores);
    assertThat(cluster.consensus(behind).problems()).anyMatch(line -> line.contains("no room"));

    cluster.start(other);
    cluster.assertConverges();
    assertThat(cluster.consensus(behind).problems()).isEmpty();
  }

  @Test
  void aLogIsNotNewWhileEntriesThatWereKeptForACopyAreOnDisk() {
    cluster.write(2000);
    NodeId leader = cluster.leader();
    NodeId wiped = cluster.followers().getFirst();
    cluster.node(wiped).disk().wipe();
    cluster.start(wiped);
    for (int i = 0; i < 500; i++) {
      cluster.propose(leader, GROUP, 1000);
      cluster.world.runFor(ofMillis(20));
    }
    assertThat(cluster.node(leader).disk().files()).anyMatch(name -> name.contains("overflow"));

    BooleanSupplier isNew = cluster.consensus(leader).beginLogAnew();
    for (int i = 0; i < 600 && !isNew.getAsBoolean(); i++) {
      cluster.world.runFor(ofMillis(100));
    }

    assertThat(isNew.getAsBoolean()).isTrue();
    assertThat(cluster.node(leader).disk().files()).noneMatch(name -> name.contains("overflow"));
  }

  @Test
  void copyEndsAlthoughTheWritesMadeMeanwhileOutgrowTheKeptEntries() {
    cluster.write(2000);
    NodeId leader = cluster.leader();
    NodeId wiped = cluster.followers().getFirst();
    cluster.node(wiped).disk().wipe();
    cluster.start(wiped);

    // 50 KB a second for a copy of several seconds, where a leader keeps 128 KB.
    for (int i = 0; i < 1500; i++) {
      cluster.propose(leader, GROUP, 1000);
      cluster.world.runFor(ofMillis(20));
    }

    assertThat(cluster.count(wiped, "copies")).isEqualTo(1);
    assertThat(cluster.replica(leader).members().voters()).contains(wiped);
    cluster.assertConverges();
    cluster.world.runFor(ofSeconds(40));
    assertThat(cluster.node(leader).disk().files()).allMatch(name -> name.startsWith("raft/log/"));
  }

  @Test
  void followerCatchesUpAlthoughAPingOvertakesTheReadOfItsEntries() {
    cluster.write(2000);
    NodeId leader = cluster.leader();
    NodeId behind = cluster.followers().getFirst();
    cluster.node(behind).pause();
    cluster.write(300);
    cluster.world.runFor(ofSeconds(1));
    cluster.node(behind).resume();
    for (int i = 0; i < 1500 && cluster.count(behind, "copies") == 0; i++) {
      cluster.propose(leader, GROUP, 1000);
      cluster.world.runFor(ofMillis(20));
    }
    assertThat(cluster.node(leader).disk().files()).anyMatch(name -> name.contains("overflow"));

    cluster.node(leader).disk().slowDown(ofMillis(300));
    cluster.world.runFor(ofSeconds(3));
    cluster.node(leader).disk().heal();

    cluster.assertConverges();
    assertThat(cluster.count(behind, "copies")).isEqualTo(1);
    assertThat(cluster.leader()).isEqualTo(leader);
  }
}
