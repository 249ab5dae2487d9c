package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.control.node.WatermarkExchange;
import io.freshet.model.Cut;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CutTest {
  private static final Duration PAUSE_BETWEEN_CALLS = Duration.ofMillis(15);

  private static final Configuration SCHEDULED =
      Configuration.parse(
          "{owner: a, groups: {a: {fields: {at: timestamp}}}, serve: {from: a.at}}");

  private TestCluster cluster;
  private World world;
  private Fence seen = Fence.NONE;
  private final List<String> violations = new ArrayList<>();
  private int answers;
  private long seenMillis;
  private @Nullable Configuration configuration;

  private void start(long seed, int nodes, int shards) {
    ClusterSettings settings = ClusterSettings.of(nodes).withShards(shards);
    cluster =
        TestCluster.unstarted(
            seed,
            nodes,
            configuration == null ? settings : settings.withConfiguration(configuration));
    world = cluster.world;
    IntStream.range(0, nodes).forEach(cluster::add);
    cluster.settle();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCallEverSeesLessThanAnEarlierOne(int seed) {
    start(seed, seed % 2 == 0 ? 3 : 5, 2);
    world
        .network()
        .setConditions(Conditions.HEALTHY.withLoss(0.02).withDuplication(0.05).withReordering(0.2));
    callForever();
    for (int faults = 0; faults < 25; faults++) {
      fault();
      world.runFor(Duration.ofMillis(world.random().nextInt(2500)));
    }
    heal();
    world.network().setConditions(Conditions.HEALTHY);
    int before = answers;
    world.runUntil(() -> answers > before + 500);

    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTimeNeverGoesBackWhileClocksJump(int seed) {
    configuration = SCHEDULED;
    start(seed, seed % 2 == 0 ? 3 : 9, 2);
    callForever();
    for (int faults = 0; faults < 15; faults++) {
      fault();
      cluster
          .nodes
          .keySet()
          .forEach(name ->
              world.node(name).jumpClock(Duration.ofSeconds(world.random().nextInt(-30, 30))));
      world.runFor(Duration.ofMillis(world.random().nextInt(2500)));
    }
    heal();
    cluster.nodes.keySet().forEach(name -> world.node(name).jumpClock(Duration.ofHours(1)));
    long before = seenMillis;
    world.runUntil(() -> seenMillis > before + Duration.ofMinutes(30).toMillis());

    assertThat(before).isPositive();
    assertThat(violations).isEmpty();
  }

  @Test
  void oneWrongClockNeitherHurriesNorHoldsTheTime() {
    configuration = SCHEDULED;
    start(1, 3, 1);
    for (String name : cluster.running()) {
      for (int days : new int[] {365, -365}) {
        Loop loop = world.node(name).environment().loop();
        world.node(name).jumpClock(Duration.ofDays(days));
        world.runFor(Duration.ofSeconds(2));
        world.node(name).jumpClock(Duration.ofDays(-days));
        world.await(cluster.control(name).cuts().read().thenApply(Cut::toFence));
        assertThat(loop.wallMillis() - cluster.control(name).cuts().millis()).isBetween(0L, 300L);
      }
    }
  }

  @Test
  void noShardCountsAsCurrentWhileTheClocksThatAnswerDisagree() {
    configuration = SCHEDULED;
    start(1, 3, 1);
    List<String> names = List.copyOf(cluster.running());
    SimulatedNode fast = world.node(names.get(1));

    fast.jumpClock(Duration.ofHours(1));
    assertThat(lagOfAShardThatIsProvenAt(names.getFirst())).isLessThan(2000);
    world.node(names.get(2)).pause();
    assertThat(lagOfAShardThatIsProvenAt(names.getFirst())).isGreaterThan(9000);
    fast.jumpClock(Duration.ofHours(-1));
    assertThat(lagOfAShardThatIsProvenAt(names.getFirst())).isLessThan(4000);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3600, -10, 3600})
  void oneWrongClockChangesNoTimeWhileAnotherNodeIsAway(int seconds) {
    configuration = SCHEDULED;
    start(1, 3, 1);
    List<String> names = List.copyOf(cluster.running());
    world.node(names.get(1)).jumpClock(Duration.ofSeconds(seconds));
    world.runFor(Duration.ofSeconds(2));
    world.node(names.get(2)).kill();
    world.runFor(Duration.ofSeconds(30));

    Cuts cuts = cluster.control(names.getFirst()).cuts();
    world.await(cuts.read().thenApply(Cut::toFence));
    assertThat(clockOf(names.getFirst()) - cuts.millis()).isBetween(0L, 3000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, -60_000})
  void fastClockDoesNotTakeTheTimeBesideASlowOne(int millis) {
    configuration = SCHEDULED;
    start(1, 3, 1);
    List<String> names = List.copyOf(cluster.running());
    world.node(names.get(0)).jumpClock(Duration.ofMillis(millis));
    world.node(names.get(1)).jumpClock(Duration.ofDays(1));
    world.runFor(Duration.ofSeconds(2));
    world.node(names.get(2)).kill();
    world.runFor(Duration.ofSeconds(10));

    Cuts cuts = cluster.control(names.getFirst()).cuts();
    world.await(cuts.read().thenApply(Cut::toFence));
    assertThat(cuts.millis()).isLessThanOrEqualTo(clockOf(names.getFirst()) - millis);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void nodeWithAWrongClockKnowsThePresentTime(int hours) {
    start(1, 3, 1);
    List<String> names = List.copyOf(cluster.running());
    world.runFor(Duration.ofSeconds(1));
    world.node(names.get(1)).jumpClock(Duration.ofHours(hours));
    for (int seconds = 0; seconds < 12; seconds++) {
      assertThat(cluster.control(names.get(1)).cuts().presentMillis() - clockOf(names.getFirst()))
          .isBetween(-50L, 50L);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private long clockOf(String name) {
    return world.node(name).environment().loop().wallMillis();
  }

  /** In milliseconds, after ten seconds of proofs. */
  private long lagOfAShardThatIsProvenAt(String name) {
    WatermarkExchange exchange = cluster.control(name).watermarks();
    for (int step = 0; step < 50; step++) {
      exchange.proveShard(0, Duration.ofMillis(exchange.now()).toNanos());
      world.runFor(Duration.ofMillis(200));
    }
    return exchange.now() - exchange.known().ofShard(0);
  }

  private void fault() {
    List<String> names = List.copyOf(cluster.nodes.keySet());
    String name = names.get(world.random().nextInt(names.size()));
    NodeId other = new NodeId(names.get(world.random().nextInt(names.size())));
    SimulatedNode node = world.node(name);
    switch (world.random().nextInt(10)) {
      case 0 -> node.kill();
      case 1, 2 -> cluster.restart(name);
      case 3 -> {
        if (node.isUp()) {
          node.pause();
        }
      }
      case 4 -> world.network().isolate(node.id());
      case 5 -> world.network().block(node.id(), other);
      case 6 -> names.forEach(cluster::restart);
      default -> heal();
    }
  }

  private void heal() {
    world.network().heal();
    for (String name : List.copyOf(cluster.nodes.keySet())) {
      if (!world.node(name).isUp()) {
        cluster.restart(name);
      } else if (world.node(name).isPaused()) {
        world.node(name).resume();
      }
    }
  }

  /** Now and then, every running node reads, or releases a new change. */
  private void callForever() {
    for (String name : cluster.running()) {
      Cuts cuts = cluster.control(name).cuts();
      Duration delay = Duration.ofNanos(world.random().nextLong(3_000_000));
      world.node(name).environment().loop().schedule(delay, () -> call(cuts));
    }
    world.schedule(PAUSE_BETWEEN_CALLS, this::callForever);
  }

  private void call(Cuts cuts) {
    Fence before = seen;
    if (world.random().nextInt(3) > 0) {
      long millis = seenMillis;
      (world.random().nextBoolean() ? cuts.read() : findAndConfirm(cuts))
          .thenApply(Cut::toFence)
          .thenAccept(cut -> {
            check(before, cut);
            if (cuts.millis() < millis) {
              violations.add(
                  "at " + world.now() + " the time was " + cuts.millis() + " after " + millis);
            }
            seenMillis = Math.max(seenMillis, cuts.millis());
          });
    } else {
      int shard = world.random().nextInt(2);
      long sequence = cluster.commit(shard);
      Fence least = Fence.of(shard, Math.max(sequence, before.sequence(shard)));
      cuts.release(shard, sequence).thenAccept(cut -> check(least, Fence.of(shard, cut)));
    }
  }

  private static CompletableFuture<Cut> findAndConfirm(Cuts cuts) {
    return cuts.findAtOnce().thenCompose(found -> found.confirmed().thenApply(_ -> found.cut()));
  }

  private void check(Fence least, Fence cut) {
    if (!cut.covers(least) || !cluster.heads().covers(cut)) {
      violations.add("at " + world.now() + " the cut was " + cut + " after " + least);
    }
    seen = seen.merge(cut);
    answers++;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoesOneThatMostNodesMakeThroughAKeeper(int seed) {
    start(seed, 9, 2);
    callForever();
    for (int faults = 0; faults < 8; faults++) {
      fault();
      world.runFor(Duration.ofMillis(world.random().nextInt(1000)));
    }
    heal();
    int before = answers;
    world.runUntil(() -> answers > before + 500);

    assertThat(violations).isEmpty();
  }

  @Test
  void manyGatewaysShareTheKeepersRounds() {
    start(1, 3, 1);
    List<String> gateways = IntStream.range(0, 20).mapToObj(at -> "gateway" + at).toList();
    gateways.forEach(name -> cluster.add(name, "", EnumSet.of(Role.GATEWAY)));
    cluster.settle();
    AtomicInteger messages = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.header().name().startsWith("cut.")) {
            messages.incrementAndGet();
          }
        });
    for (int read = 0; read < 2000; read++) {
      cluster
          .control(gateways.get(read % 20))
          .cuts()
          .read()
          .thenApply(Cut::toFence)
          .thenRun(() -> answers++);
      world.runFor(Duration.ofNanos(500_000));
    }
    world.runFor(Duration.ofMillis(20));

    assertThat(answers).isEqualTo(2000);
    assertThat(messages.get()).isLessThan(2000 * 2 + 3 * 210 * 4);

    world.node("n0").pause();
    for (String gateway : gateways) {
      world.runUntil(
          cluster.control(gateway).cuts().read().thenApply(Cut::toFence)::isDone,
          Duration.ofMillis(50));
      world.runUntil(
          cluster.control(gateway).cuts().read().thenApply(Cut::toFence)::isDone,
          Duration.ofMillis(15));
    }
  }

  @Test
  void aFrozenKeeperDoesNotHoldUpReads() {
    start(1, 3, 3);
    for (String frozen : cluster.running()) {
      world.node(frozen).pause();
      for (int i = 0; i < 100; i++) {
        CompletableFuture<Fence> read = cluster.any().cuts().read().thenApply(Cut::toFence);
        world.runUntil(read::isDone, Duration.ofMillis(50));
        assertThat(read).isCompleted();
        world.runFor(Duration.ofMillis(30));
      }
      world.node(frozen).resume();
      cluster.settle();
    }
  }

  @Test
  void oneKeeperAfterAnotherCanLoseItsDiskAndTheCutStaysExactlyWhereItWas() {
    start(1, 3, 1);
    long released = cluster.commit(0);
    world.await(cluster.any().cuts().release(0, released));
    cluster.commit(0);

    for (String name : cluster.running()) {
      cluster.wipeAndRestart(name);
      cluster.settle();
    }
    assertThat(world.await(cluster.any().cuts().read().thenApply(Cut::toFence)))
        .isEqualTo(Fence.of(0, released));
  }

  @Test
  void formerKeepersRefuseANodeThatMissedTheChange() {
    start(1, 6, 1);
    cluster.add("stale", "", EnumSet.of(Role.GATEWAY));
    cluster.settle();
    world.network().isolate(new NodeId("stale"));
    Admin admin = cluster.any().admin();
    List.of("n0", "n1", "n2").forEach(name -> world.await(admin.drain(new NodeId(name))));
    world.runFor(Duration.ofSeconds(30));
    world.network().heal();
    world
        .network()
        .drop(message ->
            message.to().address().equals("stale")
                && message.header().name().startsWith("control."));

    Cuts stale = cluster.control("stale").cuts();
    assertThatThrownBy(() -> world.await(stale.release(0, cluster.commit(0))))
        .hasMessageContaining("keepers answers: [n0, n1, n2]");
    assertThatThrownBy(() -> world.await(stale.read().thenApply(Cut::toFence)))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void afterAPowerCutTheCutResumesAtStagingsHeads() {
    start(1, 3, 1);
    world.await(cluster.any().cuts().release(0, cluster.commit(0)));
    long head = cluster.commit(0);

    cluster.running().forEach(cluster::restart);
    cluster.settle();
    assertThat(world.await(cluster.any().cuts().read().thenApply(Cut::toFence)))
        .isEqualTo(Fence.of(0, head));
  }

  @Test
  void aReadCoversEveryRange() {
    start(1, 6, 70);
    List.of(0, 31, 32, 69)
        .forEach(shard -> world.await(cluster.any().cuts().release(shard, shard + 1)));

    Fence cut = world.await(cluster.control("n5").cuts().read().thenApply(Cut::toFence));
    assertThat(cut.sequences())
        .hasSize(70)
        .containsAllEntriesOf(Map.of(0, 1L, 1, 0L, 31, 32L, 32, 33L, 69, 70L));
  }

  @Test
  void withoutAMajorityAReadFailsAndDoesNotHang() {
    start(1, 3, 1);
    world.node("n1").crash();
    world.node("n2").pause();

    assertThatThrownBy(() -> world.await(cluster.any().cuts().read().thenApply(Cut::toFence)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no majority");
  }

  @Test
  void aShardWithoutALeaderCostsOnlyItsOwnCutWhenMostKeepersRestart() {
    cluster = TestCluster.unstarted(1, 5, ClusterSettings.of(5).withShards(2).withCopies(1, 1));
    world = cluster.world;
    List.of("n0", "n1", "n2").forEach(name -> cluster.add(name, "", EnumSet.of(Role.CONTROL)));
    List.of("a", "b")
        .forEach(name -> cluster.add(name, "", EnumSet.complementOf(EnumSet.of(Role.CONTROL))));
    cluster.settle();
    Cuts cuts = cluster.control("n0").cuts();
    long served = world.await(cuts.release(0, cluster.commit(0)));
    long lost = world.await(cuts.release(1, cluster.commit(1)));
    String holder = cluster.map().placement(1).staging().getFirst().address();
    world.node(holder).kill();
    cluster.leaderless.add(1);

    // The second time, the keepers know the other shard's cut, and still not this one's.
    for (List<String> keepers : List.of(List.of("n1", "n2"), List.of("n1"))) {
      keepers.forEach(name -> world.node(name).kill());
      keepers.forEach(cluster::restart);
      world.runFor(Duration.ofSeconds(5));
      assertThat(world.await(cuts.read().thenApply(Cut::toFence)).sequences().values())
          .containsExactly(served, Cuts.UNKNOWN);
    }

    cluster.leaderless.clear();
    cluster.restart(holder);
    world.runFor(Duration.ofSeconds(5));
    assertThat(world.await(cuts.read().thenApply(Cut::toFence)).sequences().values())
        .containsExactly(served, lost);
  }
}
