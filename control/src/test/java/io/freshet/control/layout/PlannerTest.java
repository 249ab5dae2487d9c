package io.freshet.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Drives the planner through random fleets and events, against a model of the replicas. */
class PlannerTest extends ModelFleet {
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
            Map.of(epoch.build(), List.of(0L)),
            false);

    assertThat(
            KeeperPlanner.plan(
                    layout, sealed, List.of(Shard.newBuilder().setStaging(shrinking).build()), null)
                .getFirst()
                .getKeepersList())
        .hasSize(3);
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
}
