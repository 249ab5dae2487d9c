package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Defence;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6})
  void halfOfTheVotersNeitherCommitNorRead(int voters) {
    TestCluster cluster = settled(voters, EnumSet.allOf(Defence.class));
    NodeId leader = cluster.leader();
    cluster.followers().subList(0, voters / 2).forEach(cluster.world.network()::isolate);
    CompletableFuture<?> write = cluster.propose(leader, GROUP, 1);
    CompletableFuture<?> read = cluster.read(leader, GROUP);
    cluster.world.runFor(ofSeconds(6));
    assertThat(write).isCompletedExceptionally();
    assertThat(read).isCompletedExceptionally();
    assertThat(cluster.leaders(GROUP)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void oneMoreThanHalfDo(int voters) {
    TestCluster cluster = settled(voters, EnumSet.allOf(Defence.class));
    cluster.followers().subList(0, voters / 2 - 1).forEach(cluster.world.network()::isolate);
    cluster.write(3);
    cluster.world.await(cluster.read(cluster.leader(), GROUP));
    assertThat(cluster.history(GROUP).seen).isEqualTo(4);
  }

  @Test
  void aMoveThatIsCutInTwoLeavesOneHistory() {
    TestCluster cluster = splitAMove(EnumSet.allOf(Defence.class));
    assertThat(cluster.violations).isEmpty();
    cluster.world.network().heal();
    cluster.reconcile(cluster.founders);
    cluster.assertConverges();
  }

  @Test
  void theSameMoveForksIfHalfMayCommit() {
    TestCluster cluster = splitAMove(EnumSet.complementOf(EnumSet.of(Defence.TRUE_MAJORITY)));
    assertThat(cluster.violations).anyMatch(violation -> violation.contains("two entries"));
  }

  @Test
  void aReplicaStopsRatherThanGiveUpWhatItHasCommitted() {
    TestCluster cluster = splitAMove(EnumSet.complementOf(EnumSet.of(Defence.TRUE_MAJORITY)));
    List<NodeId> stopped = new ArrayList<>();
    cluster.world.onNodeFailure((node, cause) -> {
      assertThat(cause).hasMessageContaining("forked");
      stopped.add(node.id());
    });
    cluster.world.network().heal();
    cluster.world.runUntil(() -> !stopped.isEmpty());
    NodeId first = stopped.getFirst();
    stopped.clear();
    cluster.start(first);
    cluster.world.runUntil(() -> stopped.contains(first));
  }

  /**
   * Only the first leader holds the entry that takes four voters back to three. It ends up beside
   * one voter that stays, and the next leader beside the other two. Each side is asked to write.
   */
  private static TestCluster splitAMove(Set<Defence> defences) {
    TestCluster cluster = settled(3, defences);
    World world = cluster.world;
    NodeId first = cluster.leader();
    List<NodeId> staying = List.of(cluster.followers().getFirst(), id(3));
    List<NodeId> others = new ArrayList<>(cluster.followers());
    others.add(id(3));
    cluster.start(id(3));
    cluster.reconcile(List.of(first, staying.getFirst(), id(3)));
    world.runUntil(() -> cluster.replica(id(3)).members().voters().size() == 4);
    world.network().drop(message -> message.from().equals(first));
    world.runUntil(() -> others.stream().anyMatch(id -> id.equals(cluster.replica(id).leader())));
    NodeId ally =
        staying.stream().filter(id -> !id.equals(cluster.replica(id).leader())).findFirst().get();
    others.remove(ally);
    world.network().heal();
    world.network().partition(List.of(first, ally), others);
    for (int second = 0; second < 10; second++) {
      world.runFor(ofSeconds(1));
      cluster.leaders(GROUP).forEach(leader -> cluster.propose(leader, GROUP, 8));
    }
    return cluster;
  }

  private static TestCluster settled(int voters, Set<Defence> defences) {
    TestCluster cluster = new TestCluster(new World(1, defences), voters, GROUP);
    cluster.write(1);
    cluster.world.runFor(ofSeconds(2));
    return cluster;
  }
}
