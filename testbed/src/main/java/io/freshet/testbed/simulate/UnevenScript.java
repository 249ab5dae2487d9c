package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import io.freshet.control.ClusterMap;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.search.query.route.Hub;
import io.freshet.search.query.route.Scatter;
import io.freshet.simulation.Costs;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A fleet's searches at their full rate, on machines of uneven speed whose hosts stall them now and
 * then. A relay, a hub, a zone and a replica fail in turn.
 */
final class UnevenScript {
  private static final int MOST_SHARDS_WITHOUT_RELAYS = 40;
  private static final double SEARCHES = 5000;
  private static final double CHANGES_A_NODE = 20;
  private static final Duration RANKING = Duration.ofNanos(350_000);

  /** Ten times a real one, so that fewer changes have to be simulated. */
  private static final Duration INDEXING = Duration.ofMillis(2);

  /** The fastest machine is so many times as fast as the slowest. */
  private static final double SPREAD = 3;

  /** On a middling machine. A slower one stalls more often, and for longer. */
  private static final Duration MEAN_STALL = Duration.ofMillis(10);

  private static final Duration BETWEEN_STALLS = Duration.ofSeconds(1);

  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration WITHOUT_A_MACHINE = Duration.ofMillis(500);
  private static final Duration WITHOUT_A_ZONE = Duration.ofMillis(1500);

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private final SearchFigures figures;
  private final Map<String, Multiset<NodeId>> callsTo = new HashMap<>();
  private final Map<SimulatedNode, Double> slowness = new LinkedHashMap<>();
  private Set<SimulatedNode> struck = Set.of();
  private boolean stalling = true;
  private @Nullable ClusterMap map;

  UnevenScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
    this.figures = new SearchFigures(simulation);
    world.network().observe(this::count);
    cluster.watchMaps((_, m) -> map = m);
  }

  void play() {
    for (SimulatedNode machine : cluster.machines()) {
      double factor = StrictMath.pow(SPREAD, world.random().nextDouble() - 0.5);
      slowness.put(machine, factor);
      machine.setCosts(Costs.WARM.slowedBy(factor));
    }
    simulation.boot();
    slowness.forEach(this::stallNowAndThen);
    cluster.setRankingCost(RANKING);
    cluster.setIndexCost(INDEXING);
    Sources sources = new Sources(world, cluster, _ -> {});
    sources.sendAt(CHANGES_A_NODE * cluster.machines().size());
    simulation.viewers.searchAt(SEARCHES);
    world.runFor(WARM_UP);
    referee.tell("the searches are steady");
    watch(3, WITHOUT_A_MACHINE);

    boolean hasRelays = cluster.shards() > MOST_SHARDS_WITHOUT_RELAYS;
    String busiest = (hasRelays ? Scatter.RELAY : Scatter.QUERY).name();
    freeze(hasRelays ? "a relay" : "a replica", List.of(mostAsked(busiest)), WITHOUT_A_MACHINE);
    freeze("a hub", List.of(mostAsked(Hub.SEARCH.name())), WITHOUT_A_MACHINE);
    freeze("a zone", cluster.zone(0), WITHOUT_A_ZONE);
    restartCold(fastestBeside(mostAsked(Hub.SEARCH.name())));

    stalling = false;
    sources.stop();
    simulation.viewers.searchAt(Simulation.USUAL_SEARCHES);
    simulation.heal();
    simulation.await(() -> Optional.of("batches are open").filter(_ -> sources.openBatches() > 0));
  }

  private void freeze(String what, List<SimulatedNode> machines, Duration limit) {
    strike(what + " freezes", machines, SimulatedNode::pause);
    watch(3, limit);
    referee.tell("it wakes");
    machines.forEach(SimulatedNode::resume);
    watch(2, limit);
  }

  private void restartCold(SimulatedNode machine) {
    strike(
        "the fastest machine that shares a hub's shard is killed",
        List.of(machine),
        SimulatedNode::kill);
    watch(3, WITHOUT_A_MACHINE);
    referee.tell("it starts cold");
    machine.setCosts(Costs.COLD.slowedBy(requireNonNull(slowness.get(machine))));
    cluster.start(machine);
    watch(5, WITHOUT_A_MACHINE);
    cluster.avoidAll(Set.of());
  }

  /** Clients leave the machines first, since these do not ask again. */
  private void strike(String story, List<SimulatedNode> machines, Consumer<SimulatedNode> fault) {
    struck = Set.copyOf(machines);
    cluster.avoidAll(struck);
    world.runFor(WITHOUT_A_MACHINE);
    referee.tell(story);
    machines.forEach(fault);
  }

  private void stallNowAndThen(SimulatedNode machine, double factor) {
    world.schedule(
        around(BETWEEN_STALLS, 1 / factor),
        () -> {
          if (stalling && !struck.contains(machine)) {
            machine.pause();
            world.schedule(around(MEAN_STALL, factor), machine::resume);
          }
          stallNowAndThen(machine, factor);
        });
  }

  private Duration around(Duration mean, double factor) {
    return Duration.ofNanos(
        (long) (world.random().nextExponential() * factor * (double) mean.toNanos()));
  }

  private void watch(int seconds, Duration limit) {
    callsTo.clear();
    SearchFigures.Period period = figures.watchFor(seconds);
    referee.require(
        period.failed() == 0 && period.slowest() <= limit.toMillis(),
        Check.SEARCHES_GO_ON,
        "%d searches failed, and the slowest took %.0f ms",
        period.failed(),
        period.slowest());
    referee.throwIfViolated();
  }

  private SimulatedNode mostAsked(String method) {
    return world.node(Multisets.copyHighestCountFirst(callsOf(method)).iterator().next());
  }

  private SimulatedNode fastestBeside(SimulatedNode hub) {
    return requireNonNull(map).shards().stream()
        .filter(shard -> shard.search().contains(hub.id()))
        .flatMap(shard -> shard.search().stream())
        .map(world::node)
        .filter(machine -> !machine.equals(hub))
        .min(Comparator.comparingDouble(machine -> requireNonNull(slowness.get(machine))))
        .orElseThrow();
  }

  private Multiset<NodeId> callsOf(String method) {
    return callsTo.computeIfAbsent(method, _ -> TreeMultiset.create());
  }

  private void count(Network.Message message) {
    String method = message.header().name();
    if (method.startsWith("query.") && message.header().kind() == Header.Kind.REQUEST) {
      callsOf(method).add(message.to());
    }
  }
}
