package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.Defence;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskCheckTest {
  private TestCluster cluster = TestCluster.ofThree();
  private final NodeId a = id(0);
  private final NodeId b = id(1);
  private final NodeId c = id(2);

  private boolean electsALeader() {
    return cluster.world.tryRunUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(20));
  }

  /** Commits writes on a and c alone, then leaves only b and c's old disk. */
  private void restoreBehindTheWrites(DiskImage copy) {
    cluster.node(b).crash();
    cluster.write(5);
    cluster.node(a).crash();
    cluster.node(c).disk().restore(copy);
    cluster.start(b);
    cluster.start(c);
  }

  private DiskImage copyAndRunOn() {
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.world.runFor(ofSeconds(1));
    return copy;
  }

  @Test
  void oldDiskFormsNoMajorityWithAReplicaThatMissedTheWrites() {
    restoreBehindTheWrites(copyAndRunOn());
    assertThat(electsALeader()).isFalse();
    assertThat(cluster.replica(c).machine()).isNull();
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void norDoesItIfThatReplicaWasAlreadyDownWhenTheCopyWasTaken() {
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(2));
    restoreBehindTheWrites(cluster.node(c).disk().copy());
    assertThat(electsALeader()).isFalse();
    assertThat(cluster.replica(c).machine()).isNull();
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void norDoesItIfThatReplicaFellSilentAtTheMomentOfTheCopy() {
    restoreBehindTheWrites(cluster.node(c).disk().copy());
    assertThat(electsALeader()).isFalse();
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void norDoesItAmongFourVotersOfWhichThreeTookTheWrites() {
    cluster = new TestCluster(new World(1), 4, GROUP);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(2));
    NodeId leader = cluster.leader();
    List<NodeId> others = cluster.followers();
    NodeId old = others.get(0);
    NodeId current = others.get(1);
    NodeId absent = others.get(2);
    cluster.node(absent).crash();
    cluster.world.runFor(ofSeconds(2));
    DiskImage copy = cluster.node(old).disk().copy();
    cluster.write(5);
    cluster.node(leader).crash();
    cluster.node(current).crash();
    cluster.node(old).disk().restore(copy);
    cluster.start(old);
    cluster.start(absent);
    assertThat(electsALeader()).isFalse();
    assertThat(cluster.replica(old).machine()).isNull();
    cluster.start(current);
    // The old disk is no voter any more, so these three are still no majority.
    assertThat(electsALeader()).isFalse();
    cluster.start(leader);
    cluster.assertConverges();
    assertThat(cluster.history(GROUP).seen).isEqualTo(7);
  }

  @Test
  void copyThatIsOnlyAFewWritesOldIsNoticed() {
    cluster.node(b).crash();
    cluster.write(1);
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.write(3);
    cluster.node(c).disk().restore(copy);
    cluster.start(b);
    cluster.start(c);
    cluster.assertConverges();
    assertThat(cluster.count(c, "copies")).isEqualTo(1);
  }

  @Test
  void norDoCopiedFilesEvenIfThatReplicaFellSilentAtTheMomentOfTheCopy() {
    DiskImage copy = cluster.node(c).disk().copy();
    restoreBehindTheWrites(copy);
    cluster.node(c).disk().restoreFiles(copy);
    for (int start = 0; start < 2; start++) {
      cluster.start(c);
      assertThat(electsALeader()).isFalse();
      assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    }
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void folderThatWasMovedWhileItsNodeWasDownKeepsItsData() {
    cluster.node(c).crash();
    cluster.node(c).disk().restoreFiles(cluster.node(c).disk().copy());
    cluster.start(c);
    cluster.assertConverges();
    assertThat(cluster.count(c, "copies")).isZero();
  }

  @Test
  void norDoesItWhenRestoredASecondTime() {
    DiskImage copy = copyAndRunOn();
    restoreBehindTheWrites(copy);
    assertThat(electsALeader()).isFalse();
    cluster.node(c).disk().restore(copy);
    cluster.start(c);
    assertThat(electsALeader()).isFalse();
  }

  @Test
  void oldDiskCannotOutgrowTheEvidenceInIsolation() {
    DiskImage copy = copyAndRunOn();
    restoreBehindTheWrites(copy);
    cluster.world.network().isolate(c);
    cluster.node(c).disk().restore(copy);
    cluster.start(c);
    cluster.world.runFor(ofSeconds(30));
    cluster.start(c);
    cluster.world.network().heal();
    assertThat(electsALeader()).isFalse();
  }

  @Test
  void withoutTheCheckAnOldDiskLosesAcknowledgedWrites() {
    cluster = new TestCluster(without(Defence.DISK_CHECK), 3, GROUP);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(2));
    restoreBehindTheWrites(copyAndRunOn());
    cluster.write(1);
    assertThat(cluster.violations).isNotEmpty();
  }

  @Test
  void withoutFsyncAPowerCutLosesAcknowledgedWrites() {
    cluster = new TestCluster(without(Defence.FSYNC_BEFORE_ACK), 3, GROUP);
    for (int cut = 0; cut < 10 && cluster.violations.isEmpty(); cut++) {
      cluster.write(10);
      cluster.founders.forEach(cluster::start);
    }
    assertThat(cluster.violations).isNotEmpty();
  }

  private static World without(Defence defence) {
    return new World(1, EnumSet.complementOf(EnumSet.of(defence)));
  }

  @Test
  void afterAPowerCutTwoNodesOfThreeWaitForTheThird() {
    for (NodeId absent : cluster.founders) {
      cluster.world.runFor(ofSeconds(2));
      cluster.founders.forEach(id -> cluster.node(id).crash());
      cluster.founders.stream().filter(id -> !id.equals(absent)).forEach(cluster::start);
      assertThat(electsALeader()).isFalse();
      cluster.start(absent);
      cluster.write(1);
    }
    cluster.assertConverges();
  }

  @Test
  void restartedProcessAndOneOtherAreAMajorityWhileTheThirdStaysDown() {
    cluster.node(a).crash();
    for (NodeId restarted : List.of(b, c, b)) {
      cluster.write(1);
      cluster.world.runFor(ofSeconds(2));
      cluster.node(restarted).kill();
      cluster.start(restarted);
    }
    cluster.write(1);
    assertThat(cluster.violations).isEmpty();
  }

  @Test
  void emptyNodeInPlaceOfALostWitnessEndsTheWait() {
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(2));
    cluster.write(5);
    cluster.node(a).disk().wipe();
    cluster.start(b);
    cluster.start(c);
    assertThat(electsALeader()).isFalse();
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void operatorsWordEndsTheWaitToo() {
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(2));
    cluster.write(5);
    cluster.node(a).crash();
    cluster.start(b);
    cluster.start(c);
    assertThat(electsALeader()).isFalse();
    cluster.consensus(b).vouchForDisk();
    cluster.consensus(c).vouchForDisk();
    cluster.write(1);
    assertThat(cluster.violations).isEmpty();
  }

  @Test
  void wipedNodeRejoinsByItself() {
    cluster.write(20);
    NodeId leader = cluster.leader();
    cluster.node(leader).disk().wipe();
    cluster.start(leader);
    cluster.assertConverges();
    assertThat(cluster.count(leader, "copies")).isEqualTo(1);
  }

  @Test
  void groupCanLoseAnotherDiskAsSoonAsItListsAllItsVotersAgain() {
    List<NodeId> followers = cluster.followers();
    Replica<Journal, Journal.Position> leader = cluster.replica(cluster.leader());
    for (NodeId wiped : followers) {
      cluster.node(wiped).disk().wipe();
      cluster.start(wiped);
      cluster.world.runUntil(() -> leader.members().learners().contains(wiped));
      cluster.world.runUntil(
          () -> leader.members().equals(new Members(cluster.founders, List.of())));
    }
    cluster.assertConverges();
  }

  @Test
  void lateNewsOfAnOldDiskSparesAReplicaThatHasJoinedSince() {
    NodeId d = id(3);
    cluster.start(d);
    cluster.world.runFor(ofSeconds(1));
    DiskImage beforeJoining = cluster.node(d).disk().copy();
    cluster.reconcile(List.of(a, b, c, d));
    cluster.assertConverges(GROUP, List.of(a, b, c, d));
    cluster.world.runFor(ofSeconds(2));

    // Only a, which is away, still remembers d's stamp when d comes back with its old disk.
    cluster.node(a).crash();
    cluster.reconcile(List.of(b, c));
    cluster.assertConverges(GROUP, List.of(b, c));
    cluster.world.runFor(ofSeconds(1));
    cluster.node(d).disk().restore(beforeJoining);
    cluster.start(d);
    cluster.reconcile(List.of(b, c, d));
    cluster.assertConverges(GROUP, List.of(b, c, d));
    Journal joined = cluster.replica(d).machine();

    // It hears from d, as the leader, before it is told to give up its replica.
    if (!cluster.leader().equals(d)) {
      cluster.world.await(cluster.replica(cluster.leader()).transferLeadership(d));
    }
    cluster.start(a);
    cluster.reconcile(List.of(a, b, c, d));
    cluster.assertConverges(GROUP, List.of(a, b, c, d));
    cluster.world.runFor(ofSeconds(2));
    assertThat(cluster.replica(d).machine()).isSameAs(joined);
  }

  @Test
  void wipedFoundersNeitherVoteNorFoundASecondHistory() {
    cluster.node(c).crash();
    for (NodeId wiped : List.of(a, b)) {
      cluster.node(wiped).disk().wipe();
      cluster.start(wiped);
    }
    assertThat(electsALeader()).isFalse();
    cluster.start(c);
    assertThat(electsALeader()).isFalse();
  }

  @Test
  void nodeWithACorruptLogRejoinsByItself() {
    cluster.write(40);
    cluster.node(c).crash();
    cluster.node(c).disk().corrupt(cluster.segments(c).get(1), 5000);
    cluster.start(c);
    cluster.assertConverges();
    assertThat(cluster.count(c, "copies")).isEqualTo(1);
  }

  @Test
  void founderWhoseLogIsDamagedBeforeTheFoundingStillHelpsToFound() {
    cluster = new TestCluster(new World(1), 3, GROUP);
    cluster.node(a).crash();
    cluster.world.runFor(ofSeconds(3));
    cluster.node(c).crash();
    cluster.node(c).disk().corrupt(cluster.segments(c).getFirst(), 300);
    cluster.start(c);
    cluster.start(a);
    cluster.assertConverges();
  }

  @Test
  void nodeThatLostItsStoreRejoinsByItself() {
    cluster.write(500);
    cluster.node(c).restart().disk().delete("raft/stores");
    cluster.start(c);
    cluster.assertConverges();
    assertThat(cluster.count(c, "copies")).isEqualTo(1);
  }

  @Test
  void onlyCopyIsNeverGivenUp() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(40);
    cluster.node(a).crash();
    cluster.node(a).disk().corrupt(cluster.segments(a).get(1), 5000);
    assertThatThrownBy(() -> cluster.start(a)).hasMessageContaining("only copy of main");
  }

  @Test
  void anotherNodesDiskIsRefused() {
    cluster.node(c).disk().restore(cluster.node(a).disk().copy());
    assertThatThrownBy(() -> cluster.start(c)).hasMessageContaining("belongs to node n0");
  }

  @Test
  void rebootedNodeAsksALearnerThatOnlyAWitnessKnowsOf() {
    NodeId rebooted = cluster.followers().getFirst();
    NodeId witness = cluster.followers().getLast();
    NodeId gone = cluster.leader();
    NodeId learner = id(3);
    cluster.node(rebooted).crash();
    cluster.world.network().drop(message -> message.header().name().equals(CopySource.PAGE.name()));
    cluster.start(learner);
    cluster.reconcile(List.of(gone, witness, learner));
    cluster.world.runUntil(() -> cluster.replica(witness).members().learners().contains(learner));
    cluster.write(2);
    cluster.world.runFor(ofSeconds(1));

    cluster.node(gone).crash();
    cluster.start(rebooted);
    cluster.world.runFor(ofSeconds(5));
    assertThat(cluster.consensus(rebooted).awaitedWitnesses()).containsExactly(gone);
  }

  @Test
  void nodeThatLosesItsDiskAgainAtAnyStepOfItsReturnStillRejoins() {
    for (int millis = 0; millis < 2000; millis += 50) {
      cluster = TestCluster.ofThree();
      cluster.reconcile(cluster.founders);
      NodeId wiped = cluster.followers().getFirst();
      cluster.node(wiped).disk().wipe();
      cluster.start(wiped);
      cluster.world.runFor(Duration.ofMillis(millis));
      cluster.node(wiped).disk().wipe();
      cluster.start(wiped);
      cluster.assertConverges();
    }
  }
}
