package io.freshet.search.query.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshet.search.query.wire.Load;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSharesTest {
  private static Load load(int rate, int capacity) {
    return Load.newBuilder().setRate(rate).setCapacity(capacity).build();
  }

  @Test
  void theQuickestGetsAllOfALightLoad() {
    assertThat(ReplicaShares.of(List.of(load(0, 0), load(0, 0)))).containsExactly(1, 0);
    assertThat(ReplicaShares.of(List.of(load(100, 5000), load(0, 0)))).containsExactly(1, 0);
  }

  @Test
  void aHeavyLoadIsSharedByCapacity() {
    assertThat(ReplicaShares.of(List.of(load(1000, 1000), load(4000, 6000), load(3000, 3000))))
        .containsExactly(new double[] {0.1, 0.6, 0.3}, within(1e-9));
  }

  @Test
  void noReplicaIsOverloadedWhileTheirSumSuffices() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      List<Load> loads =
          Stream.generate(() -> random.nextInt(10, 10_000))
              .map(capacity -> load(random.nextInt(1, capacity), capacity))
              .limit(random.nextInt(1, 6))
              .toList();
      int demand = loads.stream().mapToInt(Load::getRate).sum();

      double[] shares = ReplicaShares.of(loads);

      assertThat(Arrays.stream(shares).sum()).isCloseTo(1, within(1e-9));
      for (int at = 0; at < shares.length; at++) {
        assertThat(shares[at] * demand).isBetween(0.0, (double) loads.get(at).getCapacity());
      }
    }
  }

  @Test
  void aLotFallsIntoAShareThatIsNotEmpty() {
    double[] shares = {0.25, 0.75, 0};

    assertThat(Stream.of(0, (1 << 30) - 1, 1 << 30, -1).map(lot -> ReplicaShares.draw(shares, lot)))
        .containsExactly(0, 0, 1, 1);
  }
}
