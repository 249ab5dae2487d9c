package io.freshet.testbed.simulate;

import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Times a fleet's searches at their full rate, on {@link Hosts} like those of a real fleet. */
final class BusyHostsScript {
  private static final double SEARCHES = 5000;
  private static final double CHANGES_A_NODE = 20;
  private static final int ITEMS_A_SHARD = 5;

  /** A ranking takes 200 µs of CPU, and other threads leave it two thirds of the cores. */
  private static final Duration RANKING = Duration.ofNanos(300_000);

  /** Ten times a real one, so that fewer changes have to be simulated. */
  private static final Duration INDEXING = Duration.ofMillis(2);

  private static final double FIRST_SEARCHES = 10;
  private static final Duration SETTLING_A_NODE = Duration.ofMillis(60);
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final int SECONDS = 3;

  /** A real fleet needed so many times its usual cores in its first 20 s. */
  private static final double REHEARSED = 1.5;

  private static final double LEAST_COLD = 3;
  private static final double MOST_COLD = 10;

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final SearchFigures figures;
  private final Hosts hosts;
  private final Sources sources;

  /** Starts the cluster and its changes, and a few searches. */
  BusyHostsScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    hosts = new Hosts(world, cluster.machines());
    simulation.bootQuietly();
    fillShards();
    figures = new SearchFigures(simulation);
    hosts.beginStalls();
    simulation.viewers.shuffle();
    // The gateways connect to the hubs and the replicas meanwhile.
    simulation.viewers.searchAt(FIRST_SEARCHES);
    world.runFor(SETTLING_A_NODE.multipliedBy(cluster.machines().size()));
    cluster.setRankingCost(RANKING);
    cluster.setIndexCost(INDEXING);
    sources = new Sources(world, cluster, _ -> {});
    sources.sendAt(CHANGES_A_NODE * cluster.machines().size());
  }

  void play() {
    int failed = timeAt(SEARCHES).failed();
    simulation.referee.require(failed == 0, Check.SEARCHES_GO_ON, "%d searches failed", failed);
    timeAt(2 * SEARCHES);
    end();
  }

  /** The full rate meets a fleet that has just started. */
  void playCold() {
    for (SearchFigures.Period period : timeColdStart()) {
      simulation.referee.require(
          period.failed() == 0, Check.SEARCHES_GO_ON, "%d searches failed", period.failed());
    }
    end();
  }

  /** Every machine is slower than it will be, and a third of them by far. */
  List<SearchFigures.Period> timeColdStart() {
    for (SimulatedNode machine : cluster.machines()) {
      hosts.cool(
          machine,
          cluster.zone(0).contains(machine)
              ? world.random().nextDouble(LEAST_COLD, MOST_COLD)
              : REHEARSED);
    }
    simulation.referee.tell("%.0f searches a second meet cold machines".formatted(SEARCHES));
    simulation.viewers.searchAt(SEARCHES);
    return List.of(figures.watchFor(SECONDS), figures.watchFor(SECONDS));
  }

  private void end() {
    hosts.endStalls();
    sources.stop();
    simulation.viewers.searchAt(Simulation.USUAL_SEARCHES);
    simulation.heal();
    simulation.await(() -> Optional.of("batches are open").filter(_ -> sources.openBatches() > 0));
    simulation.traffic.start();
  }

  SearchFigures.Period timeAt(double rate) {
    simulation.referee.tell("%.0f searches a second are offered".formatted(rate));
    simulation.viewers.searchAt(rate);
    world.runFor(WARM_UP);
    return figures.watchFor(SECONDS);
  }

  /** Gives every shard items that searches find. */
  private void fillShards() {
    simulation.traffic.loadColdItems(
        Traffic.HOT_PREFIX + "-stocked-", ITEMS_A_SHARD * cluster.shards());
    simulation.awaitClients();
  }
}
