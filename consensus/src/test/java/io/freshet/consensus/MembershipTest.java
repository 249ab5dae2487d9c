package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.Envelope;
import io.freshet.consensus.wire.MembershipChange.Kind;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Lane;
import io.freshet.simulation.Network;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final TestCluster cluster = TestCluster.ofThree();
  private final World world = cluster.world;

  /** The old leader counts the learner as a voter, and needs its vote. The learner cannot stand. */
  @Test
  void aGroupElectsAfterAPromotionWasCutShortAndTheNextLeaderWasLost() {
    NodeId old = cluster.leader();
    NodeId learner = id(3);
    AtomicBoolean promoting = new AtomicBoolean();
    AtomicReference<NodeId> successor = new AtomicReference<>();
    world
        .network()
        .drop(message -> {
          List<Entry> entries = entriesOf(message);
          if (entries.stream().anyMatch(entry -> entry.getChange().getKind() == Kind.PROMOTE)) {
            promoting.set(true);
          }
          if (!promoting.get() || message.from().equals(old) || message.to().equals(old)) {
            return promoting.get();
          }
          if (!entries.isEmpty()) {
            successor.set(message.from());
          }
          return !entries.isEmpty() && !message.to().equals(learner);
        });
    cluster.start(learner);
    cluster.reconcile(List.of(id(0), id(1), id(2), learner));
    world.runUntil(() -> successor.get() != null);
    world.runFor(ofSeconds(1));

    cluster.node(successor.get()).crash();
    world.network().heal();
    world.runUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(5));
    cluster.write(1);
    assertThat(cluster.violations).isEmpty();
  }

  private static List<Entry> entriesOf(Network.Message message) {
    return message.body() instanceof Envelope envelope
        ? envelope.getMessagesList().stream()
            .flatMap(inner -> inner.getAppend().getEntriesList().stream())
            .toList()
        : List.of();
  }

  @Test
  void replicaThatIsALittleBehindCatchesUpFromTheLog() {
    NodeId behind = cluster.followers().getFirst();
    cluster.node(behind).crash();
    cluster.write(50);
    cluster.start(behind);
    cluster.assertConverges();
    assertThat(cluster.count(behind, "copies")).isZero();
  }

  @Test
  void replicaThatIsFarBehindGetsACopyAndANewMachine() {
    NodeId behind = cluster.followers().getFirst();
    Journal before = cluster.replica(behind).machine();
    world.network().isolate(behind);
    cluster.write(500);
    world.network().heal();
    cluster.assertConverges();
    assertThat(cluster.count(behind, "copies")).isEqualTo(1);
    assertThat(cluster.replica(behind).machine()).isNotSameAs(before);
    world.runFor(ofSeconds(1));
    assertThat(cluster.node(behind).environment().disk().list("raft/stores")).hasSize(1);
  }

  @Test
  void voterThatIsLeftOutIsNoSuccessorAndCatchesUpOnceTheWishLapses() {
    NodeId leader = cluster.leader();
    NodeId leftOut = cluster.followers().getFirst();
    cluster.replica(leader).leaveOut(leftOut);
    for (int entry = 0; entry < 250; entry++) {
      cluster.propose(leader, GROUP, 100);
      world.runFor(Duration.ofMillis(20));
    }
    assertThat(cluster.replica(leader).lagging()).containsExactly(leftOut);
    assertThat(cluster.replica(leader).transferLeadership(leftOut)).isCompletedExceptionally();

    world.runFor(ofSeconds(10));
    cluster.assertConverges();
  }

  @Test
  void powerCutAtAnyWriteOfACopyLosesNothing() {
    for (int write = 1; write < 400; write += write < 280 ? 40 : 1) {
      TestCluster trial = TestCluster.ofThree();
      NodeId behind = trial.followers().getFirst();
      trial.world.network().isolate(behind);
      trial.write(280);
      trial.node(behind).disk().crashAtWrite(write / 2 + 1);
      trial.world.network().heal();
      trial.world.runUntil(() -> !trial.node(behind).isUp());
      trial.start(behind);
      trial.assertConverges();
    }
  }

  @Test
  void newcomerWithoutItsDataNeitherAnswersNorVotes() {
    world.network().drop(message -> message.lane() == Lane.LARGE);
    cluster.start(id(3));
    List<NodeId> four = List.of(id(0), id(1), id(2), id(3));
    cluster.reconcile(four);
    world.runFor(ofSeconds(10));
    assertThat(cluster.replica(id(3)).machine()).isNull();
    assertThat(cluster.replica(cluster.leader()).members().learners()).containsExactly(id(3));
    world.network().heal();
    cluster.assertConverges(GROUP, four);
  }

  @Test
  void groupMovesToOtherNodesAndBack() {
    cluster.write(200);
    List<NodeId> others = List.of(id(3), id(4), id(5));
    others.forEach(cluster::start);
    cluster.reconcile(others);
    cluster.assertConverges(GROUP, others);

    world.await(cluster.consensus(id(0)).remove(GROUP));
    assertThat(cluster.consensus(id(0)).groupsOnDisk()).isEmpty();
    assertThat(cluster.node(id(0)).environment().disk().list("raft/stores")).isEmpty();
    cluster.open(id(0), GROUP);

    cluster.reconcile(cluster.founders);
    cluster.assertConverges();
  }

  @Test
  void voterIsNotRemovedWhileLeadershipIsBeingHandedToIt() {
    NodeId leader = cluster.leader();
    NodeId target = cluster.followers().getFirst();
    List<NodeId> rest = cluster.founders.stream().filter(id -> !id.equals(target)).toList();
    cluster.node(target).crash();
    cluster.replica(leader).transferLeadership(target);
    cluster.reconcile(rest);
    cluster.assertConverges(GROUP, rest);
    world.runFor(ofSeconds(1));
  }

  @Test
  void deadVoterIsReplaced() {
    cluster.node(id(0)).crash();
    cluster.start(id(3));
    List<NodeId> next = List.of(id(1), id(2), id(3));
    cluster.reconcile(next);
    cluster.assertConverges(GROUP, next);
  }

  @Test
  void voterStaysUntilItsReplacementHasCaughtUp() {
    cluster.reconcile(List.of(id(1), id(2), id(3)));
    world.runFor(ofSeconds(10));
    assertThat(cluster.replica(cluster.leader()).members().voters()).isEqualTo(cluster.founders);
  }

  @Test
  void groupShrinksToOneAndGrowsAgain() {
    cluster.reconcile(List.of(id(1)));
    cluster.assertConverges(GROUP, List.of(id(1)));
    cluster.start(id(1));
    cluster.reconcile(cluster.founders);
    cluster.assertConverges();
  }

  @Test
  void foundersThatGaveTheGroupUpDoNotFoundItAgain() {
    for (NodeId id : cluster.founders) {
      world.await(cluster.consensus(id).remove(GROUP));
    }
    cluster.founders.forEach(cluster::start);
    assertThat(world.tryRunUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(10))).isFalse();
  }
}
