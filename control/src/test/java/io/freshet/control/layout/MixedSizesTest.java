package io.freshet.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines with different numbers of cores. */
class MixedSizesTest extends ModelFleet {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void machineOfEightCoresGetsThreeToFiveTimesTheShareOfOneOfTwo(boolean resizedLater) {
    start(6, 20);
    if (resizedLater) {
      converge();
    }
    setCores(number -> number < 3 ? 8 : 2);
    converge();

    for (int large = 0; large < 3; large++) {
      String small = "n" + (large + 3);
      assertThat(stagingLoads().get("n" + large)).isBetween(15L, 16L);
      assertThat(stagingLoads().get(small)).isBetween(4L, 5L);
      assertThat(layout.shards())
          .filteredOn(shard -> FurtherCopies.required(shard).contains(small))
          .hasSizeBetween(4, 5);
      assertThat(layout.shards())
          .filteredOn(shard -> shard.getStaging().getWanted(0).equals(small))
          .hasSizeLessThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 48})
  void largeMachinesLeaveNoSmallOneIdle(int machines) {
    start(machines, 0);
    setCores(number -> number < 3 ? 32 : 2);
    converge();

    assertThat(stagingLoads()).hasSize(machines);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void anyMixComesToRestWithEveryCopy(int seed) {
    random = new Random(seed);
    zones = 1 + random.nextInt(4);
    calm = true;
    start(6 + random.nextInt(20), random.nextInt(30));
    for (int mixes = 0; mixes < 4; mixes++) {
      setCores(_ -> 1 << random.nextInt(5));
      converge();
      layout.shards().forEach(shard -> assertSpread(shard.getStaging(), 3));
    }
  }

  private void setCores(IntUnaryOperator byNumber) {
    for (int at = 0; at < layout.members().size(); at++) {
      var member = layout.member("n" + at).toBuilder().setCores(byNumber.applyAsInt(at));
      layout = layout.with(layout.change().addMembers(member).build());
    }
  }
}
