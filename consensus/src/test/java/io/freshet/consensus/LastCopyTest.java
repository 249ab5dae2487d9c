package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.consensus.wire.DiskState;
import io.freshet.runtime.Disk;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that may be the last copy is given up, and one whole copy is enough to heal from. */
class LastCopyTest {
  private TestCluster cluster = TestCluster.ofThree();
  private final NodeId a = id(0);
  private final NodeId b = id(1);
  private final NodeId c = id(2);

  /** The content of each file in a folder, by its own name. */
  private Map<String, byte[]> files(NodeId node, String folder) {
    Disk disk = cluster.node(node).environment().disk();
    Map<String, byte[]> files = new TreeMap<>();
    cluster.node(node).disk().files().stream()
        .filter(name -> name.startsWith(folder))
        .forEach(name -> files.put(name.substring(name.lastIndexOf('/')), disk.read(name)));
    return files;
  }

  private void damageLog(NodeId node) {
    cluster.node(node).kill();
    cluster.node(node).disk().corrupt(cluster.segments(node).get(1), 5000);
  }

  @Test
  void condemnedLogAndStoreStayUntilACopyHasArrived() {
    cluster.write(40);
    damageLog(c);
    cluster.node(c).restart();
    Map<String, byte[]> log = files(c, "raft/log/");
    List<String> stores = cluster.node(c).environment().disk().list("raft/stores");
    cluster.world.network().drop(message -> message.header().name().equals(CopySource.PAGE.name()));
    for (int start = 0; start < 2; start++) {
      cluster.start(c);
      cluster.world.runFor(ofSeconds(10));
    }

    assertThat(files(c, "raft/set-aside/")).usingRecursiveComparison().isEqualTo(log);
    assertThat(cluster.node(c).environment().disk().list("raft/stores")).containsAll(stores);

    cluster.world.network().heal();
    cluster.assertConverges();
    cluster.world.runFor(ofSeconds(2));
    assertThat(files(c, "raft/set-aside/")).isEmpty();
    assertThat(cluster.node(c).environment().disk().list("raft/stores")).hasSize(1);
  }

  @Test
  void soleVoterThatIsToldItsDiskIsOldStopsAndKeepsItsLog() {
    cluster = new TestCluster(new World(1), 3, GROUP, "shared");
    cluster.write(1);
    cluster.founders.forEach(node -> cluster.replica(node).reconcile(List.of(c)));
    cluster.assertConverges(GROUP, List.of(c));
    cluster.write(5);
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.world.runFor(ofSeconds(2));
    cluster.node(c).disk().restore(copy);
    List<String> segments = cluster.segments(c);
    Map<NodeId, Throwable> failures = new TreeMap<>();
    cluster.world.onNodeFailure((node, cause) -> failures.put(node.id(), cause));

    for (int start = 0; start < 2; start++) {
      cluster.start(c);
      cluster.world.runFor(ofSeconds(5));
      assertThat(failures.remove(c)).hasMessageContaining("only copy of main");
    }
    assertThat(cluster.segments(c)).containsAll(segments);
  }

  @Test
  void soleVoterWithALearnerKeepsItsDamagedLogToo() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(40);
    cluster.start(b);
    cluster.world.network().drop(message -> message.header().name().equals(CopySource.PAGE.name()));
    cluster.reconcile(List.of(a, b));
    cluster.world.runUntil(() -> cluster.replica(a).members().learners().contains(b));
    damageLog(a);

    assertThatThrownBy(() -> cluster.start(a)).hasMessageContaining("only copy of main");
  }

  @Test
  void damageToTheLastFrameOfAnOnlyCopyIsNoTornWrite() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(5);
    cluster.node(a).kill();
    String last = cluster.segments(a).getLast();
    cluster.node(a).disk().corrupt(last, cluster.node(a).disk().sizeOf(last) - 1);

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> cluster.start(a)).hasMessageContaining("only copy of main");
      cluster.world.runFor(ofSeconds(1));
      cluster.node(a).kill();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "gone"})
  void norIsItAfterARebootOrWhenTheLastSegmentIsGone(String fault) {
    cluster = new TestCluster(new World(1), 1, GROUP);
    cluster.write(1);
    cluster.start(a);
    cluster.write(1);
    cluster.node(a).crash();
    String last = cluster.segments(a).getLast();
    if (fault.equals("damaged")) {
      cluster.node(a).disk().corrupt(last, cluster.node(a).disk().sizeOf(last) - 500);
    } else {
      cluster.node(a).restart().disk().delete(last);
    }

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> cluster.start(a)).hasMessageContaining("only copy of main");
      cluster.world.runFor(ofSeconds(1));
      cluster.node(a).crash();
    }
  }

  @Test
  void anOnlyCopyComesBackFromAPowerCutInAnyWrite() {
    cluster = new TestCluster(new World(1), 1, GROUP);
    for (int round = 0; round < 120; round++) {
      cluster.write(1);
      cluster.node(a).disk().crashAtWrite(1 + round % 12);
      while (cluster.node(a).isUp()) {
        cluster.propose(a, GROUP, 1000);
        cluster.world.runFor(Duration.ofMillis(20));
      }
      cluster.start(a);
    }
    cluster.assertConverges();
    assertThat(cluster.node(a).disk().files())
        .filteredOn(name -> name.startsWith("raft/receipts/"))
        .hasSizeBetween(1, cluster.segments(a).size());
  }

  /** The move is from a and b to b and c, and the disk is lost after so many of its messages. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
  void groupOfTwoHealsFromALossAtAnyMomentOfAMove(int leader, int lost) {
    for (int messages = 0; messages < 150; messages += 2) {
      cluster = new TestCluster(new World(1), 2, GROUP);
      cluster.write(3);
      if (!cluster.leader().equals(id(leader))) {
        cluster.world.await(cluster.replica(cluster.leader()).transferLeadership(id(leader)));
      }
      cluster.start(c);
      cluster.reconcile(List.of(b, c));
      AtomicInteger sent = new AtomicInteger();
      cluster.world.network().observe(_ -> sent.incrementAndGet());
      for (int step = 0; sent.get() < messages; step++) {
        if (step % 200 == 0) {
          cluster.leaders(GROUP).forEach(node -> cluster.propose(node, GROUP, 10));
        }
        cluster.world.runFor(Duration.ofNanos(200_000));
      }
      cluster.node(id(lost)).disk().wipe();
      cluster.start(id(lost));
      cluster.assertConverges(GROUP, List.of(b, c));
    }
  }

  @Test
  void leaderThatHearsOnlyALearnerStepsDown() {
    NodeId leader = cluster.leader();
    List<NodeId> followers = cluster.followers();
    List.of(id(3), id(4)).forEach(cluster::start);
    cluster.world.network().drop(message -> message.header().name().equals(CopySource.PAGE.name()));
    cluster.reconcile(List.of(a, b, c, id(3), id(4)));
    cluster.world.runUntil(() -> cluster.replica(leader).members().learners().size() == 2);
    cluster.node(id(4)).kill();
    cluster.world.network().heal();
    cluster.world.runUntil(() -> cluster.replica(id(3)).members().learners().contains(id(3)));
    // The other learner's removal cannot be committed, so this one is never promoted.
    cluster.reconcile(List.of(a, b, c, id(3)));
    followers.forEach(node -> cluster.node(node).kill());
    cluster.world.runFor(ofSeconds(3));
    assertThat(cluster.replica(leader).isLeader()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWhoseLastFrameIsDamagedDoesNotVoteWithoutItsEntry(boolean rebooted) {
    NodeId leader = cluster.leader();
    NodeId damaged = cluster.followers().getFirst();
    NodeId absent = cluster.followers().getLast();
    cluster.node(absent).kill();
    cluster.write(1);
    cluster.node(leader).crash();
    cluster.node(damaged).kill();
    String last = cluster.segments(damaged).getLast();
    cluster.node(damaged).disk().corrupt(last, cluster.node(damaged).disk().sizeOf(last) - 500);
    if (rebooted) {
      cluster.node(damaged).crash();
    }
    cluster.start(damaged);
    cluster.start(absent);
    cluster.world.runFor(ofSeconds(20));
    assertThat(cluster.leaders(GROUP)).isEmpty();

    cluster.start(leader);
    cluster.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wiped leader", "wiped follower", "damaged leader", "damaged follower"})
  void groupOfTwoHealsFromEitherCopy(String fault) {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.reconcile(cluster.founders);
    for (int round = 0; round < 2; round++) {
      cluster.write(40);
      NodeId lost = fault.endsWith("leader") ? cluster.leader() : cluster.followers().getFirst();
      if (fault.startsWith("wiped")) {
        cluster.node(lost).disk().wipe();
      } else {
        damageLog(lost);
      }
      cluster.start(lost);
      cluster.assertConverges();
    }
    assertThat(cluster.history(GROUP).seen).isEqualTo(82);
  }

  @Test
  void groupOfTwoHealsEachTimeThatANodeSwapsItsTwoFolders() {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.reconcile(cluster.founders);
    cluster.write(5);
    cluster.node(b).kill();
    DiskImage former = cluster.node(b).disk().copy();
    cluster.node(b).disk().wipe();
    for (int swap = 0; swap < 3; swap++) {
      cluster.start(b);
      cluster.world.runFor(ofSeconds(2));
      cluster.write(5);
      cluster.assertConverges();
      cluster.node(b).kill();
      DiskImage present = cluster.node(b).disk().copy();
      cluster.node(b).disk().restoreFiles(former);
      former = present;
    }
    assertThat(cluster.history(GROUP).seen).isEqualTo(23);
  }

  @Test
  void oneOfTwoDoesNotGoOnWhileTheOtherIsOnlyAway() {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.write(1);
    cluster.node(b).kill();
    cluster.world.runFor(ofSeconds(30));

    assertThat(cluster.leaders(GROUP)).isEmpty();
  }

  @Test
  void norDoesAnOldDiskWhosePeerHasLeftTheGroupSince() {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(1));
    DiskImage old = cluster.node(a).disk().copy();
    List<NodeId> successors = List.of(c, id(3));
    successors.forEach(cluster::start);
    for (List<NodeId> members : List.of(List.of(b, c), successors)) {
      cluster.reconcile(members);
      cluster.assertConverges(GROUP, members);
    }
    // A leader gives a former member a new incarnation before it adds it again.
    cluster.world.network().drop(message -> message.header().name().equals(CopySource.PAGE.name()));
    cluster.start(id(4));
    cluster.reconcile(List.of(b, id(4)));
    cluster.world.runFor(ofSeconds(3));

    cluster.node(a).disk().restore(old);
    cluster.start(a);
    cluster.world.runFor(ofSeconds(20));
    assertThat(cluster.leaders(GROUP)).doesNotContain(a);
  }

  @Test
  void norWhileItKnowsALearnerThatMayHaveBeenPromoted() {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.write(1);
    NodeId leader = cluster.leader();
    NodeId other = cluster.followers().getFirst();
    cluster.start(c);
    cluster.reconcile(List.of(a, b, c));
    cluster.world.runUntil(() -> cluster.replica(other).members().learners().contains(c));
    cluster.world.network().isolate(other);
    cluster.world.runUntil(() -> cluster.replica(leader).members().voters().contains(c));
    cluster.write(5);
    cluster.node(c).kill();
    cluster.node(leader).disk().wipe();
    cluster.world.network().heal();
    cluster.start(leader);
    cluster.world.runFor(ofSeconds(30));
    assertThat(cluster.leaders(GROUP)).isEmpty();

    cluster.start(c);
    cluster.assertConverges(GROUP, List.of(a, b, c));
  }

  @Test
  void replicaThatJoinedOnAnOldDiskIsNotCondemnedByAFormerPeer() {
    cluster = new TestCluster(new World(1), 2, GROUP);
    cluster.start(c);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(1));
    DiskImage beforeItJoined = cluster.node(c).disk().copy();
    cluster.reconcile(List.of(a, b, c));
    cluster.assertConverges(GROUP, List.of(a, b, c));
    cluster.world.runFor(ofSeconds(60));
    cluster.world.network().isolate(b);
    cluster.reconcile(List.of(a, c));
    cluster.assertConverges(GROUP, List.of(a, c));

    cluster.node(c).disk().restore(beforeItJoined);
    cluster.start(c);
    cluster.assertConverges(GROUP, List.of(a, c));
    cluster.world.runFor(ofSeconds(1));

    // Only c's replica is left, and b remembers that disk as it was before it was put back.
    cluster.node(a).kill();
    cluster.node(a).disk().wipe();
    cluster.node(c).crash();
    cluster.start(c);
    cluster.world.network().heal();
    cluster.world.runFor(ofSeconds(10));
    cluster.start(a);
    cluster.assertConverges(GROUP, List.of(a, c));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldCopyThatOnlyWaitedDoesNotCondemnTheTrueDisk(boolean rebooted) {
    cluster.node(b).kill();
    DiskImage old = cluster.node(c).disk().copy();
    cluster.write(5);
    cluster.node(a).crash();
    cluster.node(c).kill();
    DiskImage current = cluster.node(c).disk().copy();
    cluster.node(c).disk().restoreFiles(old);
    cluster.start(b);
    for (int start = 0; start < 2; start++) {
      cluster.start(c);
      cluster.world.runFor(ofSeconds(2));
      cluster.node(c).kill();
    }
    if (rebooted) {
      cluster.node(c).disk().restore(current);
    } else {
      cluster.node(c).disk().restoreFiles(current);
    }
    cluster.start(c);
    cluster.world.runFor(ofSeconds(5));
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    cluster.consensus(c).vouchForDisk();

    cluster.write(1);
    assertThat(cluster.history(GROUP).seen).isEqualTo(7);
    assertThat(cluster.violations).isEmpty();
  }

  @Test
  void foldersOfAnEarlierReleaseThatHaveLostTheirTenuresKeepTheirReplicas() {
    cluster.founders.forEach(cluster::start);
    cluster.write(5);
    cluster.founders.forEach(node -> cluster.node(node).kill());
    for (NodeId node : cluster.founders) {
      // Release 0.2.0 drops the disk's own tenure, and keeps those that 0.3.0 noted of its peers.
      SharedLog log =
          new SharedLog(cluster.node(node).restart(), Limits.forHeap(TestCluster.HEAP_BYTES));
      DiskState.Builder state = log.disk().toBuilder().clearTenure();
      state
          .getPeersBuilderList()
          .forEach(peer -> peer.getSeenBuilderList().forEach(seen -> seen.clearPassedTenure()));
      log.write(state);
      cluster.world.await(log.close());
    }
    cluster.founders.forEach(cluster::start);

    cluster.assertConverges();
    cluster.founders.forEach(node -> assertThat(cluster.count(node, "copies")).isZero());
  }

  /** Leaves b and c with a history that lacks these writes of a, which is down. */
  private void vouchForAnOldDisk(int writes) {
    cluster.node(b).kill();
    DiskImage old = cluster.node(c).disk().copy();
    cluster.write(writes);
    cluster.world.runFor(ofSeconds(1));
    cluster.node(a).kill();
    cluster.node(c).disk().restore(old);
    cluster.start(b);
    cluster.start(c);
    cluster.world.runFor(ofSeconds(2));
    cluster.consensus(c).vouchForDisk();
  }

  @Test
  void historyThatWasVouchedForGoesOnWhenTheOtherReturns() {
    vouchForAnOldDisk(30);
    cluster.write(50);
    cluster.world.onNodeFailure((_, cause) -> assertThat(cause).hasMessageContaining("has forked"));
    cluster.start(a);
    cluster.world.runUntil(() -> !cluster.node(a).isUp());
    cluster.node(a).disk().wipe();
    cluster.start(a);

    cluster.world.runUntil(() -> cluster.count(a, "copies") == 1);
    cluster.write(1);
    assertThat(cluster.count(c, "copies")).isZero();
  }

  @Test
  void forkIsSeenAlsoWhereTheLeadersLogEndsBelowTheFollowersCommit() {
    vouchForAnOldDisk(30);
    NodeId leader = cluster.leader();

    cluster.world.onNodeFailure((_, cause) -> assertThat(cause).hasMessageContaining("has forked"));
    cluster.world.network().partition(List.of(a), List.of(leader.equals(b) ? c : b));
    cluster.start(a);

    cluster.world.runUntil(() -> !cluster.node(a).isUp());
  }

  @Test
  void rebootedNodeDoesNotWaitForPeersThatWereReplacedInItsAbsence() {
    cluster.node(c).crash();
    List<NodeId> members = List.of(a, b, c);
    for (int step = 0; step < 2; step++) {
      NodeId replaced = id(step);
      List<NodeId> next = step == 0 ? List.of(b, c, id(3)) : List.of(c, id(3), id(4));
      cluster.start(id(3 + step));
      cluster.reconcile(next);
      NodeId added = id(3 + step);
      cluster.world.runUntil(
          () -> cluster.replica(added).members().equals(new Members(next, List.of())));
      cluster.node(replaced).crash();
      members = next;
    }
    cluster.start(c);

    cluster.assertConverges(GROUP, members);
  }
}
