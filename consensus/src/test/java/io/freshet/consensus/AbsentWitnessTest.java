package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import io.freshet.simulation.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reboots while one of three voters, a, has long been away. */
class AbsentWitnessTest {
  private TestCluster cluster = TestCluster.ofThree();
  private final NodeId a = id(0);
  private final NodeId b = id(1);
  private final NodeId c = id(2);

  private boolean electsALeader() {
    return cluster.world.tryRunUntil(() -> !cluster.leaders(GROUP).isEmpty(), ofSeconds(20));
  }

  private void goOnWithoutA() {
    cluster.node(a).kill();
    cluster.world.runFor(Pairings.ABSENCE.plusSeconds(2));
    cluster.write(3);
  }

  @Test
  void theOtherTwoReturnFromRebootsByThemselves() {
    goOnWithoutA();
    for (List<NodeId> rebooted : List.of(List.of(c), List.of(b), List.of(b, c), List.of(c))) {
      rebooted.forEach(cluster::start);
      cluster.world.runFor(ofSeconds(3));
      cluster.write(1);
    }
    cluster.start(a);
    cluster.assertConverges();
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(3));
    cluster.write(1);
  }

  @Test
  void itsReplicaCanMoveToAnotherNode() {
    goOnWithoutA();
    NodeId d = id(3);
    cluster.start(d);
    cluster.reconcile(List.of(b, c, d));
    cluster.assertConverges(GROUP, List.of(b, c, d));
    cluster.world.runFor(ofSeconds(1));
    cluster.node(b).crash();
    cluster.world.runFor(ofSeconds(3));
    cluster.write(1);
  }

  @Test
  void oldDiskIsStillCondemnedByThePartner() {
    goOnWithoutA();
    DiskImage copy = cluster.node(c).disk().copy();
    cluster.write(3);
    cluster.node(c).disk().restore(copy);
    cluster.start(c);
    cluster.world.runFor(ofSeconds(3));
    assertThat(cluster.replica(c).machine()).isNull();
    cluster.start(a);
    cluster.assertConverges();
  }

  /** The partner is lost at each moment of a's return, and c then comes back with an old disk. */
  @Test
  void nothingIsLostIfThePartnerIsLostJustAsTheThirdReturns() {
    int wentOn = 0;
    int waited = 0;
    for (int millis = 0; millis < 800; millis += 20) {
      cluster = TestCluster.ofThree();
      goOnWithoutA();
      cluster.start(a);
      cluster.world.runFor(ofMillis(millis));
      cluster.node(b).crash();
      DiskImage copy = cluster.node(c).disk().copy();
      cluster.world.runFor(ofSeconds(3));
      if (electsALeader()) {
        wentOn++;
        cluster.write(3);
      } else {
        waited++;
        assertThat(cluster.consensus(c).problems()).anyMatch(it -> it.contains("n2 waits for n1"));
      }
      cluster.node(a).crash();
      cluster.node(c).disk().restore(copy);
      cluster.start(b);
      cluster.start(c);
      if (electsALeader()) {
        cluster.write(1);
      }
      assertThat(cluster.violations).isEmpty();
      cluster.start(a);
      cluster.assertConverges();
    }
    assertThat(List.of(wentOn, waited)).allMatch(runs -> runs > 0);
  }

  @Test
  void operatorsWordOrAnEmptyNodeEndsTheWaitForALostPartner() {
    for (boolean vouches : List.of(true, false)) {
      cluster = TestCluster.ofThree();
      goOnWithoutA();
      cluster.node(b).disk().wipe();
      cluster.start(a);
      cluster.world.runFor(ofSeconds(3));
      assertThat(electsALeader()).isFalse();
      assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(b);
      if (vouches) {
        cluster.consensus(c).vouchForDisk();
      } else {
        cluster.start(b);
      }
      cluster.write(1);
      assertThat(cluster.violations).isEmpty();
    }
  }

  /**
   * With its link to b cut, a pairs with c, which stays free. A copy of c's folder then starts on
   * another machine while a's disk is full, so only b can save that it did.
   */
  @Test
  void pairedWitnessWithAFullDiskDoesNotForgetAMovedFolder() {
    cluster.world.network().block(a, b);
    cluster.world.network().block(b, a);
    cluster.world.runFor(Pairings.ABSENCE.plusSeconds(2));
    cluster.node(c).kill();
    DiskImage original = cluster.node(c).disk().copy();
    byte[] note = cluster.note(c).read();
    cluster.node(a).disk().fill();
    cluster.node(c).crash();
    cluster.start(c);
    cluster.world.runFor(ofSeconds(10));
    List<String> problems = cluster.consensus(c).problems();
    cluster.node(a).kill();
    if (electsALeader()) {
      cluster.write(5);
    }
    cluster.node(b).kill();

    cluster.node(c).disk().restore(original);
    cluster.node(c).restart();
    cluster.note(c).write(note);
    cluster.node(c).kill();
    cluster.start(c);
    cluster.node(a).disk().heal();
    cluster.start(a);
    if (electsALeader()) {
      cluster.write(1);
    }

    assertThat(cluster.violations).isEmpty();
    assertThat(problems).anyMatch(it -> it.contains("the disk of n0 takes no writes"));
    cluster.world.network().heal();
    cluster.start(b);
    cluster.assertConverges();
  }

  @Test
  void statusNamesTheFullDiskOfAPartnerThatCannotEndThePairing() {
    goOnWithoutA();
    cluster.node(b).disk().fill();
    cluster.start(a);
    cluster.world.runFor(ofSeconds(10));
    assertThat(cluster.consensus(c).problems())
        .anyMatch(it -> it.contains("the disk of n1 takes no writes"))
        .noneMatch(it -> it.contains("start n1"));
    cluster.node(b).disk().heal();
    cluster.assertConverges();
  }

  /** A disk that lacks a witness's entries may be an old copy, whose pairing has long ended. */
  @Test
  void pairingThatThePartnerLacksDoesNotEndTheWaitForALongerLog() {
    NodeId ahead = cluster.leader();
    NodeId partner = cluster.followers().getFirst();
    NodeId behind = cluster.followers().getLast();
    cluster.world.network().isolate(ahead);
    cluster.world.network().block(behind, partner);
    cluster.propose(ahead, GROUP, 10);
    cluster.world.runFor(Pairings.ABSENCE.plusSeconds(2));
    cluster.node(behind).crash();
    cluster.world.network().heal();
    cluster.world.network().block(partner, ahead);
    cluster.start(ahead);
    cluster.start(behind);
    cluster.world.runFor(ofSeconds(3));
    assertThat(cluster.consensus(behind).awaitedWitnesses()).containsExactly(ahead);

    cluster.node(ahead).crash();
    cluster.start(behind);
    assertThat(electsALeader()).isFalse();
    cluster.world.network().heal();
    cluster.start(ahead);
    cluster.assertConverges();
  }

  @Test
  void pairingWaitsForTheUpgradeToFinish() {
    cluster.node(c).setRelease(Release.THIS);
    cluster.node(c).kill();
    cluster.start(c);
    goOnWithoutA();
    cluster.start(c);
    cluster.world.runFor(ofSeconds(3));
    assertThat(cluster.consensus(c).awaitedWitnesses()).containsExactly(a);
  }
}
