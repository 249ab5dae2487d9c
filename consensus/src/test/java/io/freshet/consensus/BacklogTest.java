package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A member that has the log, but has yet to apply much of it, leaves the leading to others. */
class BacklogTest {
  private final TestCluster cluster = TestCluster.ofThree();
  private final NodeId leader = cluster.leader();
  private final NodeId slow = cluster.followers().getFirst();
  private final CompletableFuture<Boolean> reads = new CompletableFuture<>();

  private void writeSmallEntries() {
    for (int i = 0; i < 200; i++) {
      cluster.world.await(cluster.propose(leader, GROUP, 4));
    }
  }

  @Test
  void aHandoverIsRefusedWithoutAPauseUntilTheBacklogIsApplied() {
    cluster.replica(slow).machine().readUntil(reads);
    writeSmallEntries();

    assertThat(cluster.replica(leader).transferLeadership(slow)).isCompletedExceptionally();
    cluster.world.await(cluster.propose(leader, GROUP, 4));

    reads.complete(true);
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.world.await(cluster.replica(leader).transferLeadership(slow));
    assertThat(cluster.leader()).isEqualTo(slow);
    cluster.assertConverges();
  }

  @Test
  void aRestartedVoterDeclinesIfItsBacklogComesDuringTheHandover() {
    cluster.node(slow).kill();
    writeSmallEntries();
    cluster.start(slow);
    cluster.world.runUntil(() -> cluster.replica(slow).machine() != null);
    cluster.replica(slow).machine().readUntil(reads);
    cluster.world.runUntil(() -> !cluster.replica(leader).transferLeadership(slow).isDone());

    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.leaders(GROUP)).isEqualTo(List.of(leader));
    cluster.world.await(cluster.propose(leader, GROUP, 4));
    reads.complete(true);
    cluster.assertConverges();
  }

  @Test
  void aVoterWithABacklogStandsLast() {
    NodeId other = cluster.followers().getLast();
    cluster.replica(slow).machine().readUntil(reads);
    writeSmallEntries();
    cluster.world.runFor(Duration.ofSeconds(1));
    List<NodeId> followed = new ArrayList<>();
    cluster.replica(slow).onChange(() -> followed.add(cluster.replica(slow).leader()));

    cluster.node(leader).kill();
    cluster.write(1);

    assertThat(followed).contains(other).doesNotContain(slow);
  }

  @Test
  void aWinnerWithABacklogReadsNothingOnItsLoopAndHandsOver() {
    NodeId other = cluster.followers().getLast();
    Journal machine = cluster.replica(slow).machine();
    machine.readUntil(reads);
    Journal.Position before = machine.head();
    // Only the slow one has these entries, so only it can win.
    cluster.node(other).kill();
    writeSmallEntries();
    cluster.node(leader).kill();
    cluster.start(other);

    cluster.write(1);

    assertThat(cluster.leader()).isEqualTo(other);
    assertThat(machine.head()).isEqualTo(before);
    reads.complete(true);
    cluster.start(leader);
    cluster.assertConverges();
  }

  @Test
  void writesCommitWhileTheReadsOfAMajorityHang() {
    cluster.followers().forEach(node -> cluster.replica(node).machine().readUntil(reads));
    writeSmallEntries();
    cluster.node(leader).kill();
    cluster.world.runUntil(() -> cluster.replica(slow).leader() == null);
    cluster.world.runUntil(() -> cluster.replica(slow).leader() != null);

    cluster.start(leader);
    cluster.write(1);

    assertThat(cluster.leader()).isEqualTo(leader);
    reads.complete(true);
    cluster.assertConverges();
  }

  @Test
  void membersWithABacklogStillCommitAndElect() {
    cluster.followers().forEach(node -> cluster.replica(node).machine().readUntil(reads));
    writeSmallEntries();
    cluster.node(leader).kill();

    cluster.world.runUntil(() -> cluster.replica(slow).leader() == null);
    cluster.world.runUntil(() -> cluster.replica(slow).leader() != null);
    reads.complete(true);
    cluster.write(1);
    cluster.start(leader);
    cluster.assertConverges();
  }
}
