package io.freshet.testbed.simulate;

import io.freshet.assembly.Rebuilds;
import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Changes that build a second index: one undisturbed, then many under random faults. */
final class RebuildScript {
  private static final Duration UNDISTURBED_LIMIT = Duration.ofSeconds(20);
  private static final int ROUNDS = 2;
  private static final int REQUESTS_PER_ROUND = 5;
  private static final double SEARCHES_AROUND_A_SWITCH = 200;

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;

  RebuildScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
  }

  void play() {
    simulation.checker.allowStrict();
    simulation.boot();
    world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
    simulation.clients.expectFreshness(true);
    simulation.clients.expectAnswers(true);
    switchToStrict();
    simulation.clients.expectAnswers(false);
    simulation.clients.expectFreshness(false);
    simulation.awaitClients();
    for (int round = 0; round < ROUNDS; round++) {
      simulation.nemesis.start();
      for (int i = 0; i < REQUESTS_PER_ROUND; i++) {
        requestAnything();
        world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
      }
      simulation.heal();
    }
  }

  /** With no write to move the cut, searches meet the same one before and after the switch. */
  void playWithoutWrites() {
    simulation.checker.allowStrict();
    simulation.boot();
    world.runFor(Duration.ofSeconds(3));
    simulation.traffic.stop();
    simulation.awaitClients();
    simulation.viewers.searchAt(SEARCHES_AROUND_A_SWITCH);
    world.runFor(Duration.ofSeconds(1));
    switchToStrict();
    world.runFor(Duration.ofSeconds(1));
    simulation.traffic.start();
  }

  private void switchToStrict() {
    request("the strict configuration is applied", rebuilds -> rebuilds.apply(Strict.YAML));
    simulation.referee.await(
        Check.CONVERGES, UNDISTURBED_LIMIT, this::isStrict, () -> "the rebuild has not ended");
  }

  private boolean isStrict() {
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    return present != null && Strict.is(present) && present.indexes().size() == 1;
  }

  private void requestAnything() {
    switch (world.random().nextInt(5)) {
      case 0 -> request("a build is cancelled", Rebuilds::cancel);
      case 1 ->
          request("the strict configuration is applied", rebuilds -> rebuilds.apply(Strict.YAML));
      default -> request("the configuration is rolled back", Rebuilds::rollBack);
    }
  }

  private void request(String event, Function<Rebuilds, CompletableFuture<?>> request) {
    simulation.referee.tell(event);
    simulation.operator.requestOf(node -> request.apply(node.rebuilds()));
  }
}
