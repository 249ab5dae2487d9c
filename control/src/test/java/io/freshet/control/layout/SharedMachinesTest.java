package io.freshet.control.layout;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Copies;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Machines that run several nodes each. */
class SharedMachinesTest extends ModelFleet {
  @ParameterizedTest(name = "{0} machines of {1} nodes in {2} zones")
  @CsvSource({"3,4,1", "3,4,2", "3,4,3", "4,3,1", "5,4,2", "6,2,1", "12,8,3"})
  void nothingHasTwoCopiesOnOneMachine(int machines, int nodesEach, int zoneCount) {
    found(machines, nodesEach, zoneCount);

    assertThat(layout.allCopies()).allSatisfy(copies -> assertApart(copies.getWantedList()));
    assertApart(Layout.keepers(layout.epochs().getFirst()));
    assertThat(layout.shards().size()).isGreaterThanOrEqualTo(machines * nodesEach / 4);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void lostNodesCopiesStayOnItsMachine(int zoneCount) {
    found(3, 4, zoneCount);
    set("m0:0", false, false);
    lost.add("m0:0");
    converge();

    assertThat(layout.allCopies())
        .allSatisfy(copies -> {
          assertThat(copies.getWantedList()).doesNotContain("m0:0");
          assertApart(copies.getWantedList());
        });
  }

  @ParameterizedTest
  @CsvSource({"3,4", "3,6", "6,4"})
  void machinesLeadAboutAsManyShardsEach(int machines, int nodesEach) {
    found(machines, nodesEach, 3);

    Map<String, Long> leads =
        layout.shards().stream()
            .collect(
                groupingBy(shard -> Spread.machine(shard.getStaging().getWanted(0)), counting()));
    assertThat(Collections.max(leads.values()))
        .isEqualTo(Math.ceilDiv(layout.shards().size(), machines));
  }

  /** The control group begins on one machine, as it does if the seeds name only that. */
  private void found(int machines, int nodesEach, int zoneCount) {
    zones = zoneCount;
    nodesAMachine = nodesEach;
    start(machines * nodesEach, 0);
    Copies.Builder founders =
        Copies.newBuilder()
            .addAllWanted(layout.members().keySet().stream().sorted().limit(3).toList());
    layout = layout.with(layout.change().setControllers(founders).build());
    converge();
  }

  private static void assertApart(List<String> nodes) {
    assertThat(nodes.stream().map(Spread::machine)).hasSize(3).doesNotHaveDuplicates();
  }
}
