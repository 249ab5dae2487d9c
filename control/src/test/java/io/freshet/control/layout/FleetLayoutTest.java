package io.freshet.control.layout;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows, speeds, room, further search copies and bundles. */
class FleetLayoutTest extends ModelFleet {
  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,3", "4,4", "6,4", "9,3", "48,16", "96,32", "100,33"})
  void newClusterHasAboutOneShardForEachThreeMachines(int machines, int shards) {
    start(machines, 0);
    converge();
    assertThat(layout.shards()).hasSize(shards);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4", "5", "48"})
  void fastMachinesLeadAndEveryMachineHoldsOneCopy(int zoneCount) {
    zones = zoneCount;
    start(48, 0);
    setSpeeds(_ -> 1000 + random.nextInt(2000));
    layout =
        layout.with(
            layout
                .change()
                .setControllers(Copies.newBuilder().addAllWanted(List.of("n0", "n1", "n2")))
                .build());
    converge();

    assertThat(stagingLoads()).hasSize(48);
    for (Shard shard : layout.shards()) {
      assertSpread(shard.getStaging(), 3);
      List<Member> column =
          shard.getStaging().getWantedList().stream().map(layout::member).toList();
      assertThat(column.getFirst().getSlow()).isFalse();
      assertThat(column).allMatch(member -> member.getSpeed() <= column.getFirst().getSpeed());
    }
    assertThat(Layout.keepers(layout.epochs().getFirst()))
        .hasSize(3)
        .noneMatch(node -> layout.member(node).getSlow())
        .doesNotContainAnyElementsOf(
            layout.shards().stream().map(shard -> shard.getStaging().getWanted(0)).toList());
  }

  @Test
  void slowMachineEndsWithFewerCopiesAndLeaderships() {
    zones = 1;
    start(6, 12);
    converge();
    setSpeeds(number -> number == 0 ? 1000 : 3000);
    converge();

    assertThat(stagingLoads().get("n0")).isLessThanOrEqualTo(4);
    assertThat(layout.shards())
        .filteredOn(shard -> shard.getStaging().getWanted(0).equals("n0"))
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void starvedMachinesLoseTheirDutiesButNoDataMovesAndNothingReturns() {
    calm = true;
    items = 1_000_000;
    start(49, 0);
    layout =
        layout.with(
            layout
                .change()
                .setControllers(Copies.newBuilder().addAllWanted(List.of("n0", "n1", "n2")))
                .build());
    converge();
    Map<String, Long> staging = stagingLoads();
    Map<String, Long> search = searchLoads();
    List<String> starved =
        List.of(leaders().getFirst(), Layout.keepers(layout.epochs().getFirst()).getFirst());

    setSlow(starved, true);
    converge();
    List<String> relieving = leaders();

    assertThat(relieving).doesNotContainAnyElementsOf(starved);
    assertThat(layout.epochs().getFirst().getEnding()).isTrue();
    assertThat(stagingLoads()).isEqualTo(staging);
    assertThat(searchLoads()).isEqualTo(search);
    setSlow(starved, false);
    converge();
    assertThat(leaders()).isEqualTo(relieving);
  }

  private List<String> leaders() {
    return layout.shards().stream().map(shard -> shard.getStaging().getWanted(0)).toList();
  }

  private void setSlow(List<String> nodes, boolean slow) {
    for (String node : nodes) {
      layout =
          layout.with(
              layout.change().addMembers(layout.member(node).toBuilder().setSlow(slow)).build());
    }
  }

  @Test
  void noiseChangesNoPublishedSpeed() {
    assertThat(IntStream.of(800, 1250).map(measured -> Speeds.settle(1000, measured)))
        .containsOnly(1000);
    assertThat(Speeds.settle(1000, 500)).isEqualTo(500);
    assertThat(Speeds.settle(0, 500)).isEqualTo(500);
  }

  @Test
  void spareMachinesGetSearchCopiesOnceTheLoadHasEnded() {
    grow(3, 17);
    assertThat(furtherCopies()).isZero();

    calm = true;
    converge();
    assertThat(searchLoads()).hasSize(17);
    assertThat(searchLoads().values()).containsOnly(1L);
  }

  @Test
  void givenNumberOfSearchCopiesIsExact() {
    calm = true;
    grow(3, 17);
    layout =
        layout.with(
            layout
                .change()
                .setPolicy(FurtherCopies.withSearchCopies(layout.policy().toBuilder(), 3))
                .build());
    converge();
    assertThat(searchLoads()).hasSize(9);
  }

  @Test
  void shardWithTwoSlowCopiesHasAStandInForAsLongAsThereIsRoom() {
    calm = true;
    items = 10_000_000;
    start(48, 0);
    converge();
    List<String> slow =
        Stream.concat(
                layout.shards().get(0).getSearch().getWantedList().stream().limit(2),
                layout.shards().get(1).getSearch().getWantedList().stream().limit(1))
            .toList();
    setSpeeds(number -> slow.contains("n" + number) ? 1000 : 3000);
    converge();
    assertThat(furtherCopies()).isEqualTo(1);

    items = 25_000_000;
    converge();
    assertThat(furtherCopies()).isZero();
    assertThat(searchLoads().values()).hasSize(48).containsOnly(1L);
  }

  @Test
  void lostCopyWaitsForAMachineWithRoomAndStatusSaysSo() {
    items = 25_000_000;
    start(48, 0);
    converge();
    set("n0", false, false);
    lost.add("n0");
    converge();
    assertThat(stagingLoads().values()).containsOnly(1L);
    assertThat(MissingCopies.of(layout, seen().heartbeats(), seen().controllers()))
        .anyMatch(line -> line.startsWith("no node has room for shard 0's staging copy"));

    join();
    converge();
    assertThat(stagingLoads()).containsEntry("n48", 1L).doesNotContainKey("n0");
    assertThat(searchLoads()).containsEntry("n48", 1L).doesNotContainKey("n0");
  }

  /** A second copy fits nowhere, only of staging, or of both kinds. */
  @ParameterizedTest
  @CsvSource({
    "18500000, 0, false",
    "18500000, 9, true",
    "17000000, 0, false",
    "17000000, 0, true",
    "17000000, 9, false",
    "10000000, 0, false",
    "10000000, 0, true",
    "10000000, 9, false",
    "10000000, 9, true"
  })
  void replacementTakesTheLostMachinesPlaceAndNothingElseMoves(
      long stored, int stepsOfRepair, boolean atItsAddress) {
    items = stored;
    start(48, 0);
    converge();
    String gone = layout.shards().get(9).getStaging().getWanted(1);
    setSpeeds(number -> number == 2 ? 1000 : 3000);
    converge();
    List<Shard> before = layout.shards();

    set(gone, false, false);
    lost.add(gone);
    for (int steps = 0; steps < 60; steps++) {
      if (steps == stepsOfRepair + 1 && atItsAddress) {
        set(gone, true, false);
      } else if (steps == stepsOfRepair + 1) {
        join(zone(gone));
      }
      step(steps == 0 ? 0 : 1);
      assertThat(fullest()).isLessThanOrEqualTo(0.95);
      assertThat(layout.shards())
          .filteredOn(shard -> !before.contains(shard))
          .allMatch(shard -> shard.getNumber() == 9);
    }

    assertThat(stagingLoads().values()).hasSize(48).containsOnly(1L);
    assertThat(searchLoads().values()).hasSize(48).containsOnly(1L);
  }

  @Test
  void unfinishedRepairTurnsToAReplacementAtOnce() {
    items = 10_000_000;
    start(48, 0);
    converge();
    String gone = layout.shards().get(9).getStaging().getWanted(1);
    set(gone, false, false);
    lost.add(gone);
    step(0);
    assertThat(stagingLoads()).containsValue(2L);

    join(zone(gone));
    step(0);

    assertThat(stagingLoads().values()).containsOnly(1L);
    assertThat(searchLoads().values()).containsOnly(1L);
  }

  @Test
  void replacementThatComesEarlyIsKeptForTheLostMachine() {
    items = 25_000_000;
    start(48, 0);
    converge();
    setSpeeds(number -> number == 3 ? 1000 : 3000);
    converge();
    String gone = layout.shards().get(9).getStaging().getWanted(1);
    set(gone, false, false);
    join(zone("n3"));
    converge();
    assertThat(stagingLoads()).doesNotContainKey("n48");

    lost.add(gone);
    converge();
    assertThat(layout.shards().get(9).getStaging().getWantedList()).contains("n48");
  }

  @Test
  void machineThatMeasuresMoreThanItsCopiesExplainGetsNoOther() {
    items = 10_000_000;
    start(48, 0);
    converge();
    String gone = layout.shards().get(9).getStaging().getWanted(1);
    layout.members().keySet().stream()
        .filter(node -> zone(node).equals(zone(gone)))
        .forEach(node -> leftovers.put(node, 3_500_000_000L));
    set(gone, false, false);
    lost.add(gone);
    converge();

    assertThat(fullest()).isLessThanOrEqualTo(0.95);
    assertThat(stagingLoads()).doesNotContainKey(gone);
  }

  @Test
  void spareMachineGivesUpItsFurtherCopyForALostOne() {
    calm = true;
    items = 25_000_000;
    start(49, 0);
    converge();
    assertThat(furtherCopies()).isOne();

    String node = layout.shards().get(5).getStaging().getWanted(0);
    set(node, false, false);
    lost.add(node);
    converge();
    assertThat(furtherCopies()).isZero();
    assertThat(searchLoads()).hasSize(48).doesNotContainKey(node);
  }

  @ParameterizedTest
  @CsvSource({"48,48,16", "40,48,13", "20,24,6", "25,24,8"})
  void finelySplitClusterComesToShareColumns(int machines, int shards, int columns) {
    zones = machines;
    items = 5_000_000;
    start(7, shards);
    converge();
    IntStream.range(7, machines).forEach(_ -> join());
    converge();
    assertThat(shardsByColumn().size()).isGreaterThan(columns);

    calm = true;
    converge();
    assertThat(shardsByColumn()).hasSize(columns);
    assertThat(stagingLoads()).hasSize(3 * columns);
    assertThat(searchLoads()).hasSize(machines);

    IntStream.range(machines, 3 * shards).forEach(_ -> join());
    converge();
    assertThat(stagingLoads()).hasSize(3 * shards);
  }

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyHistoryOfSpeedsAndSizesComesToRestWithEveryCopy(int seed) {
    random = new Random(seed);
    zones = 1 + random.nextInt(4);
    start(6 + random.nextInt(20), random.nextInt(30));
    converge();
    for (int events = 0; events < 12; events++) {
      happen();
      calm = random.nextBoolean();
      items = random.nextInt(600_000 * layout.members().size());
      setSpeeds(_ -> 1000 + random.nextInt(2000));
      for (int steps = random.nextInt(12); steps > 0; steps--) {
        step(0.4);
      }
    }
    layout.members().keySet().forEach(node -> set(node, true, false));
    calm = true;
    converge();
    items = 1000;
    converge();

    for (Shard shard : layout.shards()) {
      assertSpread(shard.getStaging(), layout.policy().getStagingCopies());
      assertThat(FurtherCopies.required(shard)).hasSize(layout.policy().getSearchCopies());
    }
  }

  private void grow(int from, int to) {
    items = 1_000_000;
    start(from, 0);
    converge();
    IntStream.range(from, to).forEach(_ -> join());
    converge();
  }

  private void setSpeeds(IntUnaryOperator byNumber) {
    List<Member> members =
        IntStream.range(0, layout.members().size())
            .mapToObj(at -> layout.member("n" + at).toBuilder().setSpeed(byNumber.applyAsInt(at)))
            .map(Member.Builder::build)
            .toList();
    Speeds speeds = new Speeds(members);
    members.forEach(member ->
        layout =
            layout.with(
                layout
                    .change()
                    .addMembers(
                        member.toBuilder().setSlow(speeds.hasSlowCores(member, member.getSlow())))
                    .build()));
  }

  private int furtherCopies() {
    return layout.shards().stream().mapToInt(Shard::getFurtherCount).sum();
  }

  private Map<String, Long> searchLoads() {
    return layout.shards().stream()
        .flatMap(shard -> shard.getSearch().getWantedList().stream())
        .collect(groupingBy(node -> node, counting()));
  }

  private Map<Set<String>, Long> shardsByColumn() {
    return layout.shards().stream()
        .collect(groupingBy(shard -> Set.copyOf(FurtherCopies.required(shard)), counting()));
  }

  @Test
  void fullNodesGiveCopiesToAddedOnesAlsoWhileASplitWaitsForRoom() {
    start(3, 3);
    converge();
    Shard parent = layout.shards().getFirst();
    Shard.Builder child =
        parent.toBuilder()
            .setNumber(3)
            .setFirstHash((int) ((1L << 32) / 6))
            .setSplit(Split.newBuilder().setStage(Split.Stage.STAGE_COPYING));
    layout = layout.with(layout.change().addShards(child).build());
    IntStream.range(0, 3).forEach(_ -> join());
    converge();
    assertThat(stagingLoads()).as("with room, nothing moves beside a split").hasSize(3);

    items = 3_000_000;
    converge();

    assertThat(stagingLoads().size()).isGreaterThan(3);
  }
}
