package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Times here are simulated, so they do not depend on the machine. */
class ReplicationTest {
  private final TestCluster cluster = TestCluster.ofThree();
  private final World world = cluster.world;

  @Test
  void aPeerThatStoppedAMomentEarlierCatchesUpWithoutACopy() {
    cluster.write(50);
    NodeId early = cluster.leader();
    List<NodeId> later = cluster.followers();
    cluster.world.await(cluster.consensus(early).close());
    cluster.node(early).kill();
    cluster.write(5);
    cluster.world.runFor(ofSeconds(1));
    for (NodeId node : later) {
      cluster.world.await(cluster.consensus(node).close());
      cluster.node(node).kill();
    }

    cluster.founders.forEach(cluster::start);
    cluster.assertConverges();
    assertThat(cluster.count(early, "copies")).isZero();
  }

  @Test
  void followersApplyAnEntryWithTheNextOneOrTheNextHeartbeat() {
    cluster.write(5);
    world.runFor(ofMillis(5));
    for (NodeId follower : cluster.followers()) {
      assertThat(cluster.replica(follower).machine().head().count()).isGreaterThanOrEqualTo(5);
    }
    world.runFor(ofMillis(160));
    for (NodeId follower : cluster.followers()) {
      assertThat(cluster.replica(follower).machine().head().count()).isEqualTo(6);
    }
  }

  @Test
  void aBusyLeaderSendsEachFollowerOneMessageAnEntryAndGetsOneBack() {
    cluster.write(1);
    NodeId leader = cluster.leader();
    AtomicInteger messages = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.from().equals(leader) || message.to().equals(leader)) {
            messages.incrementAndGet();
          }
        });
    for (int entry = 0; entry < 100; entry++) {
      cluster.propose(leader, GROUP, 1);
      world.runFor(ofMillis(40));
    }
    // Five times a second, each follower is also shown how far the leader has fsynced since.
    assertThat(messages.get()).isBetween(400, 400 + 4 * 5 * 2);
  }

  @Test
  void anEntryProposedDuringAReadDoesNotWaitForTheNextHeartbeat() {
    cluster.write(5);
    for (int round = 0; round < 10; round++) {
      world.runFor(ofMillis(37));
      CompletableFuture<?> read = cluster.read(cluster.leader(), GROUP);
      CompletableFuture<?> write = cluster.propose(cluster.leader(), GROUP, 1);
      world.runFor(ofMillis(20));
      assertThat(read).isCompleted();
      assertThat(write).isCompleted();
    }
  }

  @Test
  void followerRefusesProposalsAndReads() {
    NodeId follower = cluster.followers().getFirst();
    assertThatThrownBy(() -> world.await(cluster.propose(follower, GROUP, 1)))
        .isInstanceOf(NotLeaderException.class);
    assertThatThrownBy(() -> world.await(cluster.read(follower, GROUP)))
        .isInstanceOf(NotLeaderException.class);
  }

  @Test
  void acknowledgedEntriesSurviveAPowerCutOfEveryNode() {
    cluster.write(300);
    cluster.founders.forEach(id -> cluster.node(id).crash());
    cluster.founders.forEach(cluster::start);
    cluster.assertConverges();
    assertThat(cluster.history(GROUP).seen).isEqualTo(302);
  }

  @Test
  void singleNodeFoundsAGroupAndRecoversIt() {
    TestCluster single = new TestCluster(new World(1), 1, GROUP);
    single.write(300);
    single.start(id(0));
    single.assertConverges();
    assertThat(single.history(GROUP).seen).isEqualTo(301);
  }

  @Test
  void anotherNodeLeadsSoonAfterTheLeaderFreezes() {
    cluster.node(cluster.leader()).pause();
    world.runUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofMillis(650));
  }

  @Test
  void anotherNodeLeadsSoonerStillAfterTheLeadersProcessEnds() {
    cluster.node(cluster.leader()).kill();
    world.runUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofMillis(100));
  }

  @Test
  void hintOfAGoneLeaderStartsAnElectionAtOnce() {
    NodeId leader = cluster.leader();
    List<NodeId> followers = cluster.followers();
    cluster.node(leader).crash();
    world.runFor(ofMillis(2));
    followers.forEach(id -> cluster.consensus(id).peerGone(leader));
    world.runUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofMillis(50));
  }

  @Test
  void pausedLeaderCannotServeAStaleRead() {
    NodeId old = cluster.leader();
    cluster.node(old).pause();
    cluster.write(3);
    cluster.node(old).resume();
    assertThat(cluster.replica(old).isLeader()).isTrue();
    assertThatThrownBy(() -> world.await(cluster.read(old, GROUP)))
        .isInstanceOf(UnavailableException.class);
    cluster.assertConverges();
  }

  @Test
  void neitherSlowDisksNorAFollowersPauseCauseAnElection() {
    NodeId leader = cluster.leader();
    NodeId follower = cluster.followers().getFirst();
    double before = cluster.count(leader, "leaderships");
    cluster.founders.forEach(id -> cluster.node(id).disk().slowDown(ofMillis(1500)));
    cluster.write(10);
    cluster.node(follower).pause();
    world.runFor(ofSeconds(3));
    cluster.node(follower).resume();
    cluster.write(3);
    assertThat(cluster.leader()).isEqualTo(leader);
    assertThat(cluster.count(leader, "leaderships")).isEqualTo(before);
  }

  @Test
  void proposalWithoutAMajorityFailsAsUncertain() {
    NodeId leader = cluster.leader();
    world.network().isolate(leader);
    assertThatThrownBy(() -> world.await(cluster.propose(leader, GROUP, 1)))
        .isExactlyInstanceOf(UnavailableException.class);
  }

  @Test
  void replicaWithTheLongestLogButAnOldTermIsElected() {
    NodeId longest = cluster.leader();
    NodeId other = cluster.followers().getFirst();
    NodeId lost = cluster.followers().getLast();
    world.network().isolate(longest);
    cluster.propose(longest, GROUP, 1);
    world.runFor(ofMillis(50));
    // As if the other had been through elections that nobody won.
    SharedLog log = new SharedLog(cluster.node(other).restart(), Limits.forHeap(1 << 20));
    log.write(log.group(GROUP).edit().setTerm(log.group(GROUP).state().getTerm() + 3));
    world.await(log.sync());
    cluster.node(other).crash();
    cluster.node(lost).crash();
    world.runFor(ofSeconds(2));
    cluster.start(other);
    cluster.consensus(other).vouchForDisk();
    world.network().heal();
    assertThat(cluster.leader()).isEqualTo(longest);
  }

  @Test
  void closingHandsLeadershipOverFirst() {
    NodeId leader = cluster.leader();
    world.await(cluster.consensus(leader).close());
    world.runUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofMillis(20));
    cluster.start(leader);
    cluster.assertConverges();
  }

  @Test
  void leadershipGoesWhereItIsSent() {
    NodeId next = cluster.followers().getLast();
    world.await(cluster.replica(cluster.leader()).transferLeadership(next));
    assertThat(cluster.leader()).isEqualTo(next);
  }

  @Test
  void fullDisksRefuseWritesUntilThereIsRoom() {
    cluster.founders.forEach(id -> cluster.node(id).disk().fill());
    world.runFor(ofSeconds(2));
    assertThatThrownBy(() -> cluster.write(1)).hasMessageContaining("is full");
    world.await(cluster.read(cluster.leader(), GROUP));
    cluster.founders.forEach(id -> cluster.node(id).disk().heal());
    world.runFor(ofSeconds(2));
    cluster.write(3);
    cluster.founders.forEach(cluster::start);
    cluster.assertConverges();
    cluster.founders.forEach(id -> assertThat(cluster.count(id, "copies")).isZero());
  }

  @Test
  void disksWithoutRoomForWritesStillElectALeaderThatReads() {
    cluster.write(3);
    cluster.assertConverges();
    cluster.founders.forEach(id -> cluster.node(id).disk().leaveFree(100 << 10));
    cluster.founders.forEach(cluster::start);
    world.runFor(ofSeconds(5));
    world.await(cluster.read(cluster.leader(), GROUP));
    assertThatThrownBy(() -> cluster.write(1)).hasMessageContaining("is full");
  }

  @Test
  void leaderWithAFullDiskHandsOver() {
    NodeId full = cluster.leader();
    cluster.node(full).disk().fill();
    world.runFor(ofSeconds(3));
    cluster.write(3);
    assertThat(cluster.leader()).isNotEqualTo(full);
  }

  @Test
  void groupsShareFsyncsAndEnvelopes() {
    String[] groups = IntStream.range(0, 20).mapToObj(i -> "g" + i).toArray(String[]::new);
    TestCluster many = new TestCluster(new World(1), 3, groups);
    many.world.runFor(ofSeconds(3));
    AtomicInteger messages = new AtomicInteger();
    many.world.network().observe(_ -> messages.incrementAndGet());
    many.world.runFor(ofSeconds(1));
    // At most one envelope in each tick, each way between three pairs.
    assertThat(messages.get()).isLessThanOrEqualTo(10 * 6);

    double before = many.count(id(0), "fsyncs");
    many.world.await(
        CompletableFuture.allOf(
            Stream.of(groups)
                .map(group -> many.propose(many.awaitLeader(group), group, 10))
                .toArray(CompletableFuture<?>[]::new)));
    assertThat(many.count(id(0), "fsyncs") - before).isLessThanOrEqualTo(4);
  }

  @Test
  void idleGroupDoesNotPinTheLog() {
    TestCluster two = new TestCluster(new World(1), 3, GROUP, "idle");
    two.world.await(two.propose(two.awaitLeader("idle"), "idle", 10));
    two.write(1000);
    two.world.runFor(ofSeconds(2));
    assertThat(two.segments(id(0))).hasSizeLessThanOrEqualTo(Limits.SEGMENTS);
    two.founders.forEach(two::start);
    two.assertConverges("idle", two.founders);
    assertThat(two.history("idle").seen).isEqualTo(2);
  }

  @Test
  void groupRunsPastTheLibrarysSnapshotInterval() {
    NodeId lagging = cluster.followers().getFirst();
    while (cluster.history(GROUP).seen < HeapLog.SNAPSHOT_INTERVAL + 1000) {
      NodeId leader = cluster.leader();
      for (int i = 0; i < 999; i++) {
        cluster.propose(leader, GROUP, 1);
      }
      world.await(cluster.propose(leader, GROUP, 1));
    }
    cluster.start(lagging);
    cluster.assertConverges();
  }
}
