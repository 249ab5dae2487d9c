package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A machine that is full gets no entry, however the entry came to its replica. */
class PacedApplyTest {
  private static final int ROOM = 10;
  private static final int ENTRIES = 200;

  private final TestCluster cluster = TestCluster.ofThree();

  /** They are so small that no checkpoint falls due. */
  private void writeSmallEntries() {
    for (int i = 0; i < ENTRIES; i++) {
      cluster.world.await(cluster.propose(cluster.leader(), GROUP, 4));
    }
  }

  @Test
  void aReplayWaitsForRoomAndItsLeaderServesOnlyAfterIt() {
    writeSmallEntries();
    cluster.founders.forEach(node -> cluster.node(node).kill());
    cluster.machineRoom = ROOM;
    cluster.founders.forEach(cluster::start);

    Journal leaders = cluster.replica(cluster.leader()).machine();
    assertThat(leaders.head().count()).isEqualTo(ENTRIES + 1);
    assertThat(leaders.mostUnwritten()).isEqualTo(ROOM);
    cluster.assertConverges();
  }

  @Test
  void aFollowerThatCatchesUpWaitsForRoom() {
    NodeId follower = cluster.followers().getFirst();
    cluster.node(follower).kill();
    writeSmallEntries();
    cluster.machineRoom = ROOM;
    cluster.start(follower);

    cluster.assertConverges();
    assertThat(cluster.count(follower, "copies")).isZero();
    assertThat(cluster.replica(follower).machine().mostUnwritten()).isEqualTo(ROOM);
  }

  @Test
  void anEntryOverTheLimitFailsAlone() {
    CompletableFuture<?> refused =
        cluster.propose(cluster.leader(), GROUP, Replica.MAX_ENTRY_BYTES + 1);

    assertThat(refused.exceptionNow()).isInstanceOf(UnavailableException.class);
    cluster.assertConverges();
  }
}
