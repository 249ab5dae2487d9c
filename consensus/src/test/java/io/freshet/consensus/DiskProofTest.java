package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.DiskImage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which starts may go without witnesses, and the old disks that only every witness can expose. */
class DiskProofTest {
  private TestCluster cluster = TestCluster.ofThree();
  private final NodeId a = id(0);
  private final NodeId b = id(1);
  private final NodeId c = id(2);

  private boolean electsALeader() {
    return cluster.world.tryRunUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(60));
  }

  private void restart(NodeId node) {
    cluster.node(node).kill();
    cluster.start(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromWhenItsOnlyLiveWitnessHadJustDiedWaitsForTheOther(boolean rebooted) {
    cluster.node(a).pause();
    cluster.world.runFor(ofSeconds(3));
    cluster.node(b).kill();
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.node(a).resume();
    cluster.world.runFor(ofSeconds(2));
    cluster.write(5);
    cluster.node(a).kill();
    if (rebooted) {
      cluster.node(c).disk().restore(copy);
    } else {
      cluster.node(c).disk().restoreFiles(copy);
    }
    cluster.start(b);
    // Restarts move the copy's log past the batch that the machine remembers.
    for (int start = 0; start < 100; start++) {
      restart(c);
      cluster.world.runFor(ofMillis(100));
    }

    assertThat(electsALeader()).isFalse();
    for (NodeId asked : List.of(b, c)) {
      assertThat(cluster.consensus(asked).problems())
          .singleElement()
          .asString()
          .contains("node n2 waits for n0", "start n0", "freshet vouch");
    }
    cluster.start(a);
    cluster.assertConverges();
    cluster.world.runFor(ofSeconds(1));
    assertThat(cluster.consensus(b).problems()).isEmpty();
  }

  @Test
  void witnessThatForgotTheStampBindsTheDiskForGoodByItsLog() {
    long deferred = IntStream.range(0, 10).filter(this::defersToAForgetfulWitness).count();
    assertThat(deferred).as("runs in which the witness had forgotten").isPositive();
  }

  private boolean defersToAForgetfulWitness(int phase) {
    cluster = TestCluster.ofThree();
    cluster.node(b).kill();
    cluster.write(1);
    cluster.world.runFor(ofMillis(1000 + 20 * phase));
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.write(1);
    cluster.node(a).crash();
    cluster.node(c).disk().restore(copy);
    // The witness answers, but cannot lead: it waits for b in turn.
    cluster.start(a);
    cluster.start(c);
    cluster.world.runFor(ofSeconds(1));
    cluster.node(a).crash();
    cluster.start(b);

    assertThat(electsALeader()).isFalse();
    boolean deferred = cluster.replica(c).machine() != null;
    if (deferred) {
      assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    }
    restart(c);
    assertThat(electsALeader()).isFalse();
    cluster.start(a);
    cluster.assertConverges();
    return deferred;
  }

  @Test
  void twoProcessesOfThreeComeBackWithoutTheThird() {
    for (NodeId absent : cluster.founders) {
      cluster.founders.forEach(id -> cluster.node(id).kill());
      cluster.founders.stream().filter(id -> !id.equals(absent)).forEach(cluster::start);
      cluster.write(1);
    }
    cluster.start(c);
    cluster.assertConverges();
    cluster.founders.forEach(id -> assertThat(cluster.count(id, "copies")).isZero());
  }

  @Test
  void rebootedNodeWaitsAlsoForAPeerThatHasLongBeenAway() {
    cluster.node(a).crash();
    cluster.world.runFor(ofSeconds(10));
    cluster.write(1);
    cluster.node(c).crash();
    cluster.start(c);
    cluster.world.runFor(ofSeconds(2));

    assertThat(electsALeader()).isFalse();
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
    cluster.consensus(c).vouchForDisk();
    cluster.write(1);
    assertThat(cluster.violations).isEmpty();
  }

  @Test
  void folderWhoseCopyHasRunOnAnotherMachineIsRefusedDespiteItsProof() {
    cluster.node(c).kill();
    DiskImage left = cluster.node(c).disk().copy();
    byte[] memory = cluster.note(c).read();
    // On the other machine, b hears no more of it than its request for a verdict.
    cluster.node(c).crash();
    cluster.start(c);
    cluster.world.runUntil(() -> cluster.consensus(c).awaitedWitnesses().isEmpty());
    cluster.node(b).kill();
    cluster.world.runFor(ofSeconds(2));
    cluster.write(5);
    cluster.node(a).kill();

    cluster.node(c).disk().restore(left);
    cluster.node(c).restart();
    cluster.note(c).write(memory);
    restart(c);
    assertThat(cluster.consensus(c).awaitedWitnesses()).isEmpty();
    cluster.start(b);

    assertThat(electsALeader()).isFalse();
    cluster.start(a);
    cluster.assertConverges();
  }
}
