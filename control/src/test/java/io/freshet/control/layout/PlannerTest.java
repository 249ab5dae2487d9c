package io.freshet.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.Role;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Shard;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Drives the planner through random fleets and events, against a model of the replicas. */
class PlannerTest {
  private static final int MAX_STEPS = 3000;

  private Random random;
  private Layout layout;
  private int zones;
  private final Set<String> lost = new HashSet<>();
  private final Map<Integer, Set<String>> voters = new HashMap<>();
  private final Map<Integer, Set<String>> ready = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyHistoryEndsSpreadAndBalancedWithoutLosingACopy(int seed) {
    random = new Random(seed);
    zones = 1 + random.nextInt(4);
    start(1 + random.nextInt(12), random.nextInt(20));
    converge();
    for (int events = 0; events < 12; events++) {
      happen();
      for (int steps = random.nextInt(8); steps > 0; steps--) {
        step(0.4);
      }
    }
    layout.members().keySet().forEach(node -> set(node, true, false));
    converge();

    int nodes = layout.members().size();
    for (Shard shard : layout.shards()) {
      assertSpread(shard.getStaging(), Math.min(nodes, layout.policy().getStagingCopies()));
      assertSpread(shard.getSearch(), Math.min(nodes, layout.policy().getSearchCopies()));
    }
    assertEachZoneIsBalanced();
    if (layout.policy().getSearchCopies() == layout.policy().getStagingCopies()) {
      assertThat(layout.shards())
          .allSatisfy(shard ->
              assertThat(shard.getSearch().getWantedList())
                  .hasSameElementsAs(shard.getStaging().getWantedList()));
    }
  }

  @Test
  void aThousandNodesEachHoldOneCopy() {
    random = new Random(1);
    zones = 3;
    start(999, 0);
    step(1);

    assertThat(layout.shards())
        .hasSize(333)
        .map(shard -> shard.getStaging().getWanted(0))
        .doesNotHaveDuplicates();
    assertThat(stagingLoads().values()).hasSize(999).containsOnly(1L);
    assertThat(layout.shards())
        .map(shard -> Integer.toUnsignedLong(shard.getFirstHash()))
        .isSorted()
        .startsWith(0L);
  }

  @Test
  void theCutKeepsItsKeepersUntilTheControlGroupHasShrunk() {
    zones = 3;
    start(3, 1);
    set("n2", true, true);
    Epoch.Builder epoch = Epoch.newBuilder().setEnding(true);
    layout.members().keySet().forEach(node -> epoch.addKeepersBuilder().setAddress(node));
    Copies.Builder shrinking = Copies.newBuilder().addWanted("n0").addWanted("n1").addLeaving("n2");
    layout = layout.with(layout.change().setControllers(shrinking).addEpochs(epoch).build());
    Observations sealed =
        new Observations(
            Map.of(),
            GroupMembers.getDefaultInstance(),
            Set.of(),
            Set.of(),
            List.of(),
            Map.of(epoch.build(), List.of(0L)));

    assertThat(
            KeeperPlanner.plan(
                    layout, sealed, List.of(Shard.newBuilder().setStaging(shrinking).build()), null)
                .getFirst()
                .getKeepersList())
        .hasSize(3);
  }

  private void start(int nodes, int shards) {
    Policy.Builder policy =
        Policy.newBuilder()
            .setNodes(nodes)
            .setShards(shards)
            .setStagingCopies(3)
            .setSearchCopies(3);
    layout = Layout.NONE.with(Layout.NONE.change().setPolicy(policy).build());
    IntStream.range(0, nodes).forEach(_ -> join());
  }

  private void join() {
    int number = layout.members().size();
    Member.Builder member =
        Member.newBuilder()
            .setAddress("n" + number)
            .setZone("zone" + number % zones)
            .addAllRoles(Stream.of(Role.values()).map(Role::name).toList())
            .setAlive(true);
    layout = layout.with(layout.change().addMembers(member).build());
  }

  private void happen() {
    String node = "n" + random.nextInt(layout.members().size());
    Policy.Builder policy = layout.policy().toBuilder();
    switch (random.nextInt(8)) {
      case 0, 1 -> join();
      case 2 -> set(node, false, false);
      case 3 -> {
        set(node, false, false);
        lost.add(node);
      }
      case 4 -> set(node, true, false);
      case 5 -> set(node, true, true);
      case 6 -> policy.setSearchCopies(1 + random.nextInt(5));
      default -> policy.setStagingCopies(random.nextBoolean() ? 3 : 5);
    }
    layout = layout.with(layout.change().setPolicy(policy).build());
  }

  private void set(String node, boolean alive, boolean draining) {
    lost.remove(node);
    Member.Builder member =
        layout.members().get(node).toBuilder().setAlive(alive).setDraining(draining);
    layout = layout.with(layout.change().addMembers(member).build());
  }

  private void converge() {
    for (int steps = 0; step(1); steps++) {
      assertThat(steps).as("steps").isLessThan(MAX_STEPS);
    }
    assertThat(layout.allCopies()).allMatch(Layout::isSettled);
  }

  /** Lets replicas catch up by chance, then plans once, and says whether the layout changed. */
  private boolean step(double progress) {
    Map<String, Heartbeat.Builder> beats = new TreeMap<>();
    layout.members().keySet().stream()
        .filter(layout::isAlive)
        .forEach(node -> beats.put(node, Heartbeat.newBuilder().setVersion(layout.version())));
    layout.shards().forEach(shard -> catchUp(shard, progress, beats));
    Observations seen =
        new Observations(
            com.google.common.collect.Maps.transformValues(beats, Heartbeat.Builder::build),
            GroupMembers.newBuilder().addAllVoters(layout.controllers().getWantedList()).build(),
            beats.keySet(),
            lost,
            List.of(),
            Map.of());
    Delta delta = Planner.plan(layout, layout.change().build(), seen);
    boolean changed = layout.isChangedBy(delta);
    Layout before = layout;
    layout = layout.with(delta);
    before.shards().forEach(shard -> assertSafe(shard, layout.shards().get(shard.getNumber())));
    return changed;
  }

  private void catchUp(Shard shard, double progress, Map<String, Heartbeat.Builder> beats) {
    List<String> wanted = shard.getStaging().getWantedList();
    Set<String> voting = voters.computeIfAbsent(shard.getNumber(), _ -> new TreeSet<>(wanted));
    Predicate<String> catchesUp = node -> layout.isAlive(node) && random.nextDouble() < progress;
    if (2 * voting.stream().filter(layout::isAlive).count() > voting.size()) {
      wanted.stream().filter(catchesUp).forEach(voting::add);
      if (voting.containsAll(wanted)) {
        voting.retainAll(wanted);
      }
      GroupMembers members = GroupMembers.newBuilder().addAllVoters(voting).build();
      voting.stream()
          .filter(layout::isAlive)
          .limit(1)
          .forEach(leader -> beats.get(leader).putLed(shard.getNumber(), members));
    }
    Set<String> caughtUp = ready.computeIfAbsent(shard.getNumber(), _ -> new TreeSet<>());
    caughtUp.retainAll(Layout.holders(shard.getSearch()));
    shard.getSearch().getWantedList().stream().filter(catchesUp).forEach(caughtUp::add);
    caughtUp.stream()
        .filter(layout::isAlive)
        .forEach(node -> beats.get(node).addSearchReady(shard.getNumber()));
  }

  private void assertSafe(Shard before, Shard after) {
    assertThat(Layout.holders(after.getStaging()))
        .doesNotHaveDuplicates()
        .containsAll(voters.get(after.getNumber()));
    if (!Layout.holders(after.getSearch()).containsAll(Layout.holders(before.getSearch()))) {
      assertThat(ready.get(after.getNumber())).containsAll(before.getSearch().getWantedList());
      assertThat(before.getSearch().getWantedList()).isNotEmpty().allMatch(layout::isAlive);
    }
  }

  /** No copy shares a zone while a zone with a free node has two copies fewer. */
  private void assertSpread(Copies copies, int size) {
    List<String> wanted = copies.getWantedList();
    assertThat(wanted).hasSize(size);
    Map<String, Long> byZone =
        wanted.stream().collect(Collectors.groupingBy(this::zone, Collectors.counting()));
    long most = Collections.max(byZone.values());
    assertThat(layout.members().keySet())
        .allMatch(node -> wanted.contains(node) || byZone.getOrDefault(zone(node), 0L) + 1 >= most);
  }

  private void assertEachZoneIsBalanced() {
    Map<String, Long> loads = stagingLoads();
    layout.members().keySet().stream()
        .collect(
            Collectors.groupingBy(
                this::zone, Collectors.summarizingLong(node -> loads.getOrDefault(node, 0L))))
        .forEach((zone, load) ->
            assertThat(load.getMax() - load.getMin()).as(zone).isLessThanOrEqualTo(1));
  }

  private Map<String, Long> stagingLoads() {
    return layout.shards().stream()
        .flatMap(shard -> shard.getStaging().getWantedList().stream())
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
  }

  private String zone(String node) {
    return layout.members().get(node).getZone();
  }
}
