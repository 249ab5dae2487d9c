package io.freshet.testbed.simulate;

import io.freshet.model.config.Configuration;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Removes the groups of {@link Listings} and brings them back, beside splits and random faults. */
final class RemovalScript {
  private static final int ROUNDS = 3;
  private static final int REQUESTS_PER_ROUND = 6;

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Listings listings;
  private final @Nullable Chains chains;

  RemovalScript(Simulation simulation, boolean withChains) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.listings =
        withChains
            ? new Listings(simulation, Chains.WITH, Chains.without(world.random().nextBoolean()))
            : new Listings(simulation, "", "");
    this.chains = withChains ? new Chains(simulation, listings) : null;
  }

  void play() {
    simulation.boot();
    simulation.nemesis.leaveConfigurationAlone();
    insistOn(world.random().nextBoolean() ? listings.with : listings.without);
    listings.start();
    if (chains != null) {
      chains.start();
    }
    for (int round = 0; round < ROUNDS; round++) {
      // Faults keep most builds from ending, so some rounds have none.
      if (world.random().nextBoolean()) {
        simulation.nemesis.start();
      }
      for (int i = 0; i < REQUESTS_PER_ROUND; i++) {
        requestAnything();
        world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
      }
      simulation.heal();
    }
    insistOn(listings.with);
    world.runFor(Duration.ofSeconds(1));
    if (chains != null) {
      chains.goOnAndCheck();
    }
    listings.stopAndCheck();
  }

  private void requestAnything() {
    Operator operator = simulation.operator;
    switch (world.random().nextInt(7)) {
      case 0 -> {
        simulation.referee.tell("a build is cancelled");
        operator.requestOf(node -> node.rebuilds().cancel());
      }
      case 1 -> {
        int shards = cluster.shards() + 1;
        simulation.referee.tell("the operator asks for " + shards + " shards");
        operator.request(admin -> admin.splitInto(shards));
      }
      case 2, 3 -> {
        if (hasListings(present().transition().previous())) {
          simulation.referee.tell("the configuration is rolled back");
          operator.requestOf(node -> node.rebuilds().rollBack());
        }
      }
      default -> apply(listings.with.equals(present().yaml()) ? listings.without : listings.with);
    }
  }

  private static boolean hasListings(@Nullable Configuration configuration) {
    return configuration != null && configuration.group("listing") != null;
  }

  private void apply(String yaml) {
    simulation.referee.tell(
        "the groups are to be " + (yaml.equals(listings.with) ? "served" : "removed"));
    simulation.operator.requestOf(node -> node.rebuilds().apply(yaml));
  }

  private void insistOn(String yaml) {
    simulation.await(() -> {
      boolean isQuiet = present().indexes().size() == 1 && !simulation.operator.isAsking();
      if (isQuiet && present().yaml().equals(yaml)) {
        return simulation.health.problem();
      }
      if (isQuiet) {
        apply(yaml);
      }
      return Optional.of("the change of configuration has not ended");
    });
  }

  private Configuration present() {
    return listings.newest();
  }
}
