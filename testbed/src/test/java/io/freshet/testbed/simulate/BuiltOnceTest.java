package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.assembly.wire.BuildQuestion;
import io.freshet.control.Admin;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.level.Release;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.Origin;
import io.freshet.staging.ShardBackups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica builds an index that nobody searches yet, and the others take its files. */
class BuiltOnceTest extends SimulatedLoad {
  /** What befalls the builder, the leader or the third node of a closed load. */
  enum Mishap {
    NONE,
    CRASH,
    WIPE,
    FREEZE
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 0, false",
    "CRASH, 0, false",
    "WIPE, 0, false",
    "CRASH, 1, false",
    "WIPE, 1, false",
    "FREEZE, 2, false",
    "WIPE, 2, false",
    "CRASH, 0, true",
    "WIPE, 0, true",
    "WIPE, 1, true",
    "CRASH, -1, false",
    "CRASH, -1, true"
  })
  void closedLoadIsBuiltOnceAndLosesNothing(Mishap mishap, int victim, boolean whileShipping) {
    beginTheLoad(Restoring.BUILDING_ONCE);
    world.runFor(Duration.ofSeconds(8));
    long cut = cut();
    List<SimulatedNode> roles = roles();
    String builder = roles.getFirst().id().address();
    assertThat(roles)
        .filteredOn(machine -> hasReached(machine, cut))
        .containsExactly(roles.getFirst());
    assertThat(copiesBehind())
        .hasSize(3)
        .contains("shard 0's staging copy on " + builder + " has not caught up");
    assertThat(shardsOnOneCopy()).containsExactly(0);

    if (whileShipping) {
      loads = false;
      enter(Restoring.SHIPPING);
      world.runFor(Duration.ofMillis(world.random().nextInt(600)));
    }
    for (SimulatedNode machine : victim < 0 ? roles : List.of(roles.get(victim))) {
      strike(mishap, machine);
    }
    if (victim >= 0 && !whileShipping) {
      cluster.avoid(roles.get(victim));
      int seenBefore = seen;
      // A builder is waited for during the first 20 s.
      world.runFor(Duration.ofSeconds(40));
      assertThat(seen).as("the load goes on with two nodes").isGreaterThan(seenBefore + 1000);
    }
    finishTheClosedLoad();
  }

  /** The builder, the leader and the third node. */
  private List<SimulatedNode> roles() {
    long cut = cut();
    List<SimulatedNode> roles = new ArrayList<>(followers());
    roles.sort(Comparator.comparing(machine -> !hasReached(machine, cut)));
    roles.add(1, simulation.health.shardLeader(0).orElseThrow());
    return roles;
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "WIPE", "FREEZE"})
  void successorOfALostBuilderGoesOnFromItsFiles(Mishap mishap) {
    beginTheLoad(Restoring.BUILDING_ONCE);
    world.runFor(Duration.ofSeconds(60));
    SimulatedNode builder = roles().getFirst();
    int loadedBefore = loaded;
    long indexedBefore = records.sum();
    strike(mishap, builder);
    cluster.avoid(builder);
    if (mishap == Mishap.WIPE) {
      cluster.start(builder);
    }
    simulation.await(() -> Optional.of("the load stands").filter(_ -> seen <= loadedBefore));

    // The last round is at most 20 s old.
    assertThat(records.sum() - indexedBefore - (loaded - loadedBefore))
        .isLessThan(loadedBefore / 2);
    finishTheClosedLoad();
  }

  @Test
  void shardWhoseLoadIsOverMakesItsStoresWholeAndPassesItsFilesOn() {
    beginTheLoad(Restoring.BUILDING_ONCE);
    loads = false;
    simulation.await(
        () -> copiesBehind().stream().filter(copy -> copy.contains("staging copy")).findAny());
    simulation.await(() -> Optional.of("nothing was passed on").filter(_ -> relays.sum() == 0));

    assertThat(installs.sum()).isZero();
    finishTheClosedLoad();
  }

  @Test
  void shardThatMissesOneLookDoesNotKeepTheClusterClosed() {
    beginTheLoad(Restoring.BUILDING_ONCE);
    finishTheClosedLoad();
    SimulatedNode gateway = follower();
    Duration until = world.now().plusMillis(500);
    world
        .network()
        .drop(
            message -> message.body() instanceof BuildQuestion && world.now().compareTo(until) < 0);

    assertThat(world.await(requireNonNull(cluster.nodeOn(gateway)).rebuilds().shardsOnOneCopy()))
        .isEmpty();
  }

  /** The builder's disk has none of the rows, so each of the other two must have them all. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void powerCutOfAllAndOneLostDiskLoseNoRow(int lost, boolean whileShipping) {
    beginTheLoad(Restoring.BUILDING_ONCE);
    world.runFor(Duration.ofSeconds(25));
    List<SimulatedNode> roles = roles();
    if (whileShipping) {
      enter(Restoring.SHIPPING);
    }
    world.runFor(Duration.ofMillis(world.random().nextInt(600)));
    roles.forEach(SimulatedNode::crash);
    roles.get(lost).disk().wipe();
    finishTheClosedLoad();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void faultsAtAnyMomentLoseNoRow(long seed) {
    use(new Trial(Scenario.SNAPSHOT, 3, seed));
    beginTheLoad(Restoring.BUILDING_ONCE);
    for (int fault = 0; fault < 6; fault++) {
      if (fault == 4) {
        enter(Restoring.SHIPPING);
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(fault < 4 ? 25_000 : 1000)));
      if (world.random().nextInt(4) == 0) {
        cluster.machines().forEach(SimulatedNode::crash);
      } else {
        strike(
            world.random().nextBoolean() ? Mishap.CRASH : Mishap.FREEZE,
            cluster.machines().get(world.random().nextInt(3)));
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(30_000)));
      simulation.heal();
    }
    finishTheClosedLoad();
  }

  @ParameterizedTest
  @EnumSource
  void largeChildIsBuiltOnceAndServesOnAllCopies(Mishap mishap) {
    beginALargeSplit(() -> {});
    strike(mishap, followers().getFirst());
    awaitTheChild();
    if (mishap == Mishap.NONE) {
      assertThat(installs.sum()).isEqualTo(2);
    }
    endTheLoad();
  }

  /** A replica of 0.6.0 cannot collect files, and any node may still go back to that release. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childIsBuiltOnceOnlyFromTheEndOfAnUpgrade(boolean isFinished) {
    SimulatedNode last = cluster.machines().getLast();
    cluster.machines().forEach(machine -> machine.setRelease(Release.THIS));
    last.setRelease(new Release("0.6.0", Release.FIRST_LEVEL, Release.LEVEL_06));
    beginALargeSplit(() -> {
      last.setRelease(Release.THIS);
      last.crash();
      simulation.heal();
    });
    if (isFinished) {
      simulation.operator.request(Admin::finishUpgrade);
    }
    awaitTheChild();

    assertThat(requireNonNull(cluster.map()).isSince07()).isEqualTo(isFinished);
    assertThat(installs.sum()).isEqualTo(isFinished ? 2 : 0);
    endTheLoad();
  }

  /** Returns while the child is being filled. Starts from files count from the split on. */
  private void beginALargeSplit(Runnable afterTheLoad) {
    bytesARecord = 1 << 20;
    beginTheLoad();
    simulation.await(() -> Optional.of("few items").filter(_ -> loaded < 12_000));
    loads = false;
    afterTheLoad.run();
    world.runFor(Duration.ofSeconds(5));
    long indexedBefore = records.sum();
    installs.reset();
    cluster.machines().forEach(machine -> cluster.slowIndexDown(machine, Duration.ofMillis(300)));
    askForShards(2);
    simulation.await(
        () -> Optional.of("the child is empty").filter(_ -> records.sum() < indexedBefore + 3000));
  }

  private void awaitTheChild() {
    world.runFor(Duration.ofSeconds(30));
    cluster.machines().forEach(machine -> cluster.slowIndexDown(machine, Duration.ZERO));
    simulation.heal();
    simulation.await(() ->
        Optional.of("one shard")
            .filter(_ -> cluster.map() == null || cluster.map().shards().size() < 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreIsBuiltOnceOnlyIfItIsLarge(boolean isLarge) {
    bytesARecord = isLarge ? 1 << 20 : 0;
    origin = Origin.bulk(ShardBackups.RESTORE_JOB);
    beginTheLoad(Restoring.LOADING);
    world.runFor(Duration.ofSeconds(30));
    assertThat(largeShardsOnOneCopy()).hasSize(isLarge ? 1 : 0);
    assertThat(copiesBehind()).hasSize(isLarge ? 3 : 0);

    loads = false;
    enter(Restoring.CATCHING_UP);
    simulation.await(() -> largeShardsOnOneCopy().stream().findAny().map(shard -> "one copy"));
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(1));
    enter(Restoring.NO);
    endTheLoad();
    assertThat(installs.sum()).isEqualTo(isLarge ? 2 : 0);
  }

  private List<Integer> largeShardsOnOneCopy() {
    return simulation.<List<Integer>>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(), node -> node.rebuilds().largeShardsOnOneCopy(), done, failed));
  }

  private static void strike(Mishap mishap, SimulatedNode machine) {
    switch (mishap) {
      case NONE -> {}
      case CRASH -> machine.crash();
      case WIPE -> machine.disk().wipe();
      case FREEZE -> machine.pause();
    }
  }

  private void finishTheClosedLoad() {
    simulation.heal();
    world.runFor(Duration.ofSeconds(5));
    loads = false;
    enter(Restoring.SHIPPING);
    simulation.await(() -> shardsOnOneCopy().stream().findAny().map(shard -> "one copy"));
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(1));
    enter(Restoring.NO);
    endTheLoad();
  }
}
