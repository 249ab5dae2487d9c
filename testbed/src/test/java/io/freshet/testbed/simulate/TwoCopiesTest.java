package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.search.query.ItemLookup;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Two search copies hold a shard's cut, in its first load too. A viewer checks all along that no
 * item which it has seen goes away, and the checker that equal sequences give equal views.
 */
class TwoCopiesTest {
  private static final int ITEMS_A_BATCH = 20;
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(100);

  private Simulation simulation = new Simulation(new Trial(Scenario.SNAPSHOT, 3, 1), _ -> {});
  private World world = simulation.world;
  private Cluster cluster = simulation.cluster;
  private Origin origin = Origin.bulk("load");
  private boolean loads = true;
  private int loaded;
  private int seen;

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
    List<SimulatedNode> roles = new ArrayList<>(followers());
    roles.sort(Comparator.comparing(machine -> !hasReached(machine, cut)));
    roles.add(1, simulation.health.shardLeader(0).orElseThrow());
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
      switch (mishap) {
        case NONE -> {}
        case CRASH -> machine.crash();
        case WIPE -> machine.disk().wipe();
        case FREEZE -> machine.pause();
      }
    }
    if (victim >= 0 && !whileShipping) {
      cluster.avoid(roles.get(victim));
      int seenBefore = seen;
      // A builder is waited for during the first 20 s.
      world.runFor(Duration.ofSeconds(40));
      assertThat(seen).as("the load goes on with two nodes").isGreaterThan(seenBefore + 1000);
    }
    simulation.heal();
    world.runFor(Duration.ofSeconds(5));
    loads = false;
    enter(Restoring.SHIPPING);
    simulation.await(() -> shardsOnOneCopy().stream().findAny().map(shard -> "one copy"));
    assertTwoCopiesHoldTheCutFor(Duration.ofSeconds(1));
    enter(Restoring.NO);
    endTheLoad();
  }

  private void enter(Restoring step) {
    simulation.<Boolean>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(),
            node ->
                node.control()
                    .admin()
                    .configuration()
                    .thenCompose(present -> node.control().admin().install(present.restoring(step)))
                    .thenApply(_ -> true),
            done,
            failed));
  }

  private List<Integer> shardsOnOneCopy() {
    return simulation.<List<Integer>>insist((done, failed) ->
        cluster.ask(cluster.anyMachine(), node -> node.rebuilds().shardsOnOneCopy(), done, failed));
  }

  private long cut() {
    return world
        .await(requireNonNull(cluster.nodeOn(cluster.anyMachine())).control().cuts().read())
        .sequence(0);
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
    simulation = new Simulation(new Trial(Scenario.FLOOD, 3, 1), _ -> {});
    world = simulation.world;
    cluster = simulation.cluster;
    origin = Origin.live("edits");
    beginTheLoad();
    followers().forEach(machine -> cluster.slowIndexDown(machine, generation));
  }

  private void assertTwoCopiesHoldTheCutFor(Duration time) {
    for (long look = time.dividedBy(BETWEEN_BATCHES); look > 0; look--) {
      world.runFor(BETWEEN_BATCHES);
      long cut = cut();
      assertThat(cluster.machines())
          .filteredOn(machine -> hasReached(machine, cut))
          .hasSizeGreaterThan(1);
    }
  }

  private boolean hasReached(SimulatedNode machine, long cut) {
    SearchReplicas replicas = (SearchReplicas) requireNonNull(cluster.nodeOn(machine)).views();
    var view = replicas.acquireNewest(0, configuration().index(), cut);
    if (view != null) {
      view.release();
    }
    return view != null;
  }

  private List<SimulatedNode> followers() {
    List<SimulatedNode> others = new ArrayList<>(cluster.machines());
    others.remove(simulation.health.shardLeader(0).orElseThrow());
    return others;
  }

  private void beginTheLoad() {
    beginTheLoad(Restoring.NO);
  }

  private void beginTheLoad(Restoring step) {
    cluster.wrapIndexes(CopyableIndexes::new);
    simulation.bootQuietly();
    world.runFor(Duration.ofSeconds(3));
    if (step != Restoring.NO) {
      enter(step);
    }
    loadNext();
    lookNext();
    simulation.await(() -> Optional.of("few items are served").filter(_ -> seen < 2000));
  }

  private void endTheLoad() {
    loads = false;
    simulation.await(() -> copiesBehind().stream().findAny());
    world.runFor(Duration.ofSeconds(10));
    Fence head =
        simulation.<Fence>insist((done, failed) ->
            cluster.ask(cluster.anyMachine(), node -> node.staging().fence(), done, failed));
    simulation.await(() -> simulation.health.replicaBehind(head));
    for (SimulatedNode machine : cluster.machines()) {
      var view =
          requireNonNull(
              requireNonNull(cluster.nodeOn(machine))
                  .views()
                  .acquire(0, configuration().index(), head.sequence(0)));
      assertThat(IntStream.range(0, loaded)).allMatch(item -> view.get(id(item)) != null);
      view.release();
    }
    cluster.machines().forEach(cluster::checkHandlers);
    simulation.referee.throwIfViolated();
  }

  private void loadNext() {
    if (loads) {
      write(
          origin,
          IntStream.range(loaded, loaded + ITEMS_A_BATCH).mapToObj(item -> put(item, 1)).toList(),
          () -> {
            loaded += ITEMS_A_BATCH;
            world.schedule(BETWEEN_BATCHES, this::loadNext);
          });
    }
  }

  private void write(Origin origin, List<Change> changes, Runnable done) {
    Runnable again = () -> world.schedule(BETWEEN_BATCHES, () -> write(origin, changes, done));
    if (cluster.map() == null) {
      again.run();
      return;
    }
    Configuration configuration = configuration();
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(configuration, origin, changes),
        results ->
            (results.stream().allMatch(result -> isSaved(result.outcome())) ? done : again).run(),
        again);
  }

  private static boolean isSaved(Outcome outcome) {
    return List.of(Outcome.APPLIED, Outcome.DUPLICATE, Outcome.SUPERSEDED).contains(outcome);
  }

  /** Items are loaded in their order, so one that shows vouches for all before it. */
  private void lookNext() {
    world.schedule(BETWEEN_BATCHES, this::lookNext);
    int item = world.random().nextBoolean() ? seen : Math.max(0, loaded - 5 * ITEMS_A_BATCH);
    boolean mustShow = item <= seen && seen > 0;
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().inspect(id(item)),
        found -> {
          simulation.referee.require(
              found.record() != null || !mustShow,
              Check.READS_NEVER_GO_BACKWARDS,
              "item %d went away",
              item);
          seen = found.record() != null ? Math.max(seen, item) : seen;
        },
        () -> {});
  }

  private Version servedVersion(int item) {
    ItemLookup found =
        simulation.<ItemLookup>insist((done, failed) ->
            cluster.ask(
                cluster.anyMachine(), node -> node.queries().inspect(id(item)), done, failed));
    return requireNonNull(requireNonNull(found.record()).row().cell(Schema.CATALOG).version());
  }

  private List<String> copiesBehind() {
    return simulation.<List<String>>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(), node -> node.control().admin().missingCopies(), done, failed));
  }

  private SimulatedNode follower() {
    SimulatedNode follower = followers().getFirst();
    cluster.avoid(follower);
    return follower;
  }

  private Configuration configuration() {
    return requireNonNull(requireNonNull(cluster.map()).configuration());
  }

  private static Change put(int item, long number) {
    Version version = Version.of(number);
    return new Change.Put(
        id(item), Schema.CATALOG, version, Schema.value(id(item), Schema.CATALOG, version, false));
  }

  private static ItemId id(int item) {
    return ItemId.of("loaded" + item);
  }
}
