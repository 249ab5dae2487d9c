package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Version;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two search copies hold a shard's cut, in its first load too. */
class TwoCopiesTest extends SimulatedLoad {
  enum Fault {
    NONE(_ -> {}),
    FOLLOWER_CRASHES(test -> test.follower().crash()),
    FOLLOWER_IS_WIPED(test -> test.follower().disk().wipe()),
    FOLLOWER_FREEZES(test -> test.follower().pause()),
    LEADER_CRASHES(test -> test.simulation.health.shardLeader(0).orElseThrow().crash()),
    ALL_CRASH(test -> test.cluster.machines().forEach(SimulatedNode::crash));

    @SuppressWarnings("ImmutableEnumChecker")
    private final Consumer<TwoCopiesTest> strike;

    Fault(Consumer<TwoCopiesTest> strike) {
      this.strike = strike;
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyCopyEndsWithEveryItem(Fault fault) {
    beginTheLoad();
    world.runFor(Duration.ofSeconds(8));
    int seenBefore = seen;
    fault.strike.accept(this);
    world.runFor(Duration.ofSeconds(40));
    if (fault != Fault.ALL_CRASH) {
      assertThat(seen).isGreaterThan(seenBefore + 1000);
    }
    simulation.heal();
    endTheLoad();
  }

  @Test
  void liveWriteIsFreshAndBeatsTheLoad() {
    beginTheLoad();
    world.runFor(Duration.ofSeconds(8));
    int item = loaded + 1000;
    write(Origin.live("edits"), List.of(put(item, 2)), () -> {});
    world.runFor(Duration.ofSeconds(1));
    assertThat(servedVersion(item)).isEqualTo(Version.of(2));

    world.runFor(Duration.ofSeconds(12));
    assertThat(copiesBehind()).isEmpty();
    assertThat(loaded).isGreaterThan(item);
    endTheLoad();
    assertThat(servedVersion(item)).isEqualTo(Version.of(2));
  }

  @Test
  void firstLoadNeverRestsOnOneCopy() {
    beginTheLoad();
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(30));
    assertThat(copiesBehind()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FOLLOWER_IS_WIPED", "LEADER_CRASHES", "ALL_CRASH"})
  void loadLeavesASlowThirdCopyBehindAndItEndsWithEveryItem(Fault fault) {
    beginTheLoad();
    SimulatedNode slow = followers().getLast();
    cluster.slowIndexDown(slow, Duration.ofMillis(900));
    world.runFor(Duration.ofSeconds(30));
    int loadedBefore = loaded;
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(10));
    assertThat(loaded - loadedBefore).isGreaterThan(1500);
    assertThat(copiesBehind()).singleElement().asString().contains(slow.id().address());

    cluster.slowIndexDown(slow, Duration.ZERO);
    fault.strike.accept(this);
    world.runFor(Duration.ofSeconds(10));
    simulation.heal();
    endTheLoad();
  }

  @Test
  void liveWriteEndsTheRestOfAThirdCopy() {
    beginTheLoad();
    SimulatedNode slow = followers().getLast();
    cluster.slowIndexDown(slow, Duration.ofMillis(900));
    world.runFor(Duration.ofSeconds(30));
    cluster.slowIndexDown(slow, Duration.ZERO);
    world.runFor(Duration.ofSeconds(15));
    assertThat(copiesBehind()).hasSize(1);

    origin = Origin.live("edits");
    world.runFor(Duration.ofSeconds(15));
    assertThat(copiesBehind()).isEmpty();
  }

  @Test
  void rowsAreServedWithinFiveSecondsOfAFreeze() {
    beginTheLoad();
    world.runFor(Duration.ofSeconds(8));
    follower().pause();
    int loadedBefore = loaded;
    world.runFor(Duration.ofSeconds(5));

    assertThat(seen).isGreaterThan(loadedBefore);
  }

  @Test
  void cutWaitsForASecondCopyThatIsLate() {
    beginEditsBesideSlowCopies(Duration.ofMillis(1300));
    int loadedBefore = loaded;
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(20));
    assertThat(servedVersion(loadedBefore + 2000)).isEqualTo(Version.of(1));
  }

  @Test
  void stragglersAreLetGoBeforeTheFiveSecondsAreAtRisk() {
    beginEditsBesideSlowCopies(Duration.ofSeconds(7));
    for (int round = 0; round < 4; round++) {
      int acknowledged = loaded - 1;
      world.runFor(Duration.ofMillis(4500));
      assertThat(servedVersion(acknowledged)).isEqualTo(Version.of(1));
    }
  }

  private void beginEditsBesideSlowCopies(Duration generation) {
    // On a tiny heap, staging's notices would not outlast one slow generation.
    use(new Trial(Scenario.FLOOD, 3, 1));
    origin = Origin.live("edits");
    beginTheLoad();
    followers().forEach(machine -> cluster.slowIndexDown(machine, generation));
  }
}
