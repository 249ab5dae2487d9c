package io.freshet.testbed.simulate;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.server.CollectionServices;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The simulator's usual traffic goes into a closed load, under random faults and with every check.
 * It has pending, derived and linked groups, takedowns, and items that end and begin a new life.
 */
class ClosedTrafficTest {
  private static final Duration ROUND = Duration.ofSeconds(4);

  private final CopyableIndexes.Meter meter =
      new CopyableIndexes.Meter(new LongAdder(), new LongAdder(), new LongAdder(), 0);

  /** With collections, an odd seed closes the default one, and an even seed the other. */
  @ParameterizedTest
  @CsvSource({"3, 3, false", "3, 1, true", "4, 2, true"})
  void everyCopyEndsWithWhatStagingHolds(int nodes, long seed, boolean withCollections) {
    assertThat(run(nodes, seed, withCollections).violation()).isNull();
    assertThat(meter.installs().sum()).as("starts from a builder's files").isPositive();
  }

  Report run(int nodes, long seed, boolean withCollections) {
    Trial trial = new Trial(Scenario.RANDOM, nodes, seed);
    Simulation simulation =
        new Simulation(withCollections ? trial.besideOtherCollections() : trial, _ -> {});
    simulation.cluster.wrapIndexes((plain, env) -> new CopyableIndexes(plain, env, meter));
    return simulation.run(ClosedTrafficTest::play);
  }

  /**
   * The faults are one round, which loses one disk at most, since no copy is whole before its end.
   */
  private static void play(Simulation simulation) {
    simulation.bootQuietly();
    reach(simulation, Restoring.BUILDING_ONCE);
    simulation.world.runFor(Duration.ofSeconds(1));
    simulation.traffic.start();
    simulation.viewers.searchAt(5);
    simulation.world.runFor(ROUND);
    simulation.nemesis.start();
    simulation.world.runFor(ROUND);
    simulation.operator.requestOf(node -> stepTo(node, Restoring.SHIPPING));
    simulation.world.runFor(ROUND);
    simulation.nemesis.heal();
    reach(simulation, Restoring.SHIPPING);
    reach(simulation, Restoring.NO);
    simulation.heal();
  }

  private static void reach(Simulation simulation, Restoring step) {
    simulation.await(() -> {
      ClusterMap map = simulation.cluster.map();
      Configuration present = map == null ? null : map.configuration();
      if (present != null && present.restoring() == step) {
        return Optional.empty();
      }
      if (!simulation.operator.isAsking()) {
        simulation.operator.requestOf(node -> stepTo(node, step));
      }
      simulation.operator.mend();
      return Optional.of("the load has not reached " + step);
    });
  }

  private static CompletableFuture<?> stepTo(CollectionServices node, Restoring step) {
    ClusterMap map = node.control().view().map();
    Configuration present = map == null ? null : map.configuration();
    if (present == null) {
      return completedFuture(false);
    }
    return (step == Restoring.NO ? node.rebuilds().shardsOnOneCopy() : completedFuture(List.of()))
        .thenCompose(awaited ->
            awaited.isEmpty()
                ? node.control().admin().install(present.restoring(step)).thenApply(_ -> true)
                : completedFuture(false));
  }
}
