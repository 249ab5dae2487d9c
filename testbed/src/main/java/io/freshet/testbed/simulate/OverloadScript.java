package io.freshet.testbed.simulate;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.freshet.simulation.Costs;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A busy cluster whose work costs time. All its nodes restart cold with the traffic waiting, then
 * searches flood it, and then a zone freezes.
 */
final class OverloadScript {
  /** Several times a real one, so that fewer searches have to be simulated. */
  private static final Duration RANKING = Duration.ofMillis(4);

  private static final Duration INDEXING = Duration.ofNanos(100_000);

  /** What three copies of two cores rank in a second, if they do nothing else. */
  private static final double CAPACITY = 6e9 / (double) RANKING.toNanos();

  private static final double USUAL_SEARCHES = 0.3 * CAPACITY;
  private static final double CHANGES_A_NODE = 10;
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private static final Duration RECOVERY = Duration.ofSeconds(60);
  private static final double MOST_TIMES_THE_MESSAGES = 1.5;

  /** Messages and indexing take a part of the cores, and hubs rank little. */
  private static final double LEAST_SHARE_ANSWERED = 0.5;

  private static final Duration FRESHNESS_IN_A_FLOOD = Duration.ofSeconds(1);
  private static final Duration FRESHNESS_WITHOUT_A_ZONE = Duration.ofSeconds(3);
  private static final Duration SEARCH_WITHOUT_A_ZONE = Duration.ofMillis(1500);

  /** What clients and the network saw in one period. */
  private static final class Tally {
    final Multiset<String> messages = HashMultiset.create();
    int answered;
    int failed;
    int batches;
    Duration slowest = Duration.ZERO;
    Duration stalest = Duration.ZERO;

    boolean keepsPromises() {
      return failed == 0 && batches > 0 && stalest.compareTo(FRESHNESS_IN_A_FLOOD) <= 0;
    }

    @Override
    public String toString() {
      return "%d searches answered, the slowest in %d ms, and %d not; %d batches served, the slowest in %d ms; %d messages (%s)"
          .formatted(
              answered,
              slowest.toMillis(),
              failed,
              batches,
              stalest.toMillis(),
              messages.size(),
              Multisets.copyHighestCountFirst(messages).entrySet().stream()
                  .limit(4)
                  .map(Object::toString)
                  .collect(Collectors.joining(", ")));
    }
  }

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private final Sources sources;
  private Tally tally = new Tally();

  OverloadScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
    this.sources = new Sources(world, cluster, this::served);
    simulation.viewers.listen(this::searchEnded);
    world.network().observe(message -> tally.messages.add(message.header().name()));
  }

  void play() {
    simulation.boot();
    setCosts(Costs.WARM);
    cluster.setRankingCost(RANKING);
    cluster.setIndexCost(INDEXING);
    sources.sendAt(CHANGES_A_NODE * cluster.machines().size());
    simulation.viewers.searchAt(USUAL_SEARCHES);
    watch();
    watch();
    Tally usual = watch();
    restartCold(usual);
    flood();
    freezeAZone();
    sources.stop();
    simulation.viewers.searchAt(Simulation.USUAL_SEARCHES);
    simulation.heal();
    simulation.await(() -> Optional.of("batches are open").filter(_ -> sources.openBatches() > 0));
  }

  private void restartCold(Tally usual) {
    referee.tell("every node loses power, and starts cold");
    cluster.machines().forEach(SimulatedNode::crash);
    setCosts(Costs.COLD);
    cluster.machines().forEach(cluster::start);
    Duration deadline = world.now().plus(RECOVERY);
    for (Tally last = watch(); !last.keepsPromises(); last = watch()) {
      require(
          last.messages.size() <= MOST_TIMES_THE_MESSAGES * usual.messages.size(),
          "the start multiplies the messages",
          last);
      require(world.now().compareTo(deadline) < 0, "the promises still do not hold", last);
    }
    setCosts(Costs.WARM);
  }

  private void flood() {
    referee.tell("ten times as many searches come as can be ranked");
    simulation.viewers.searchAt(10 * CAPACITY);
    for (int period = 0; period < 4; period++) {
      Tally last = watch();
      require(last.stalest.compareTo(FRESHNESS_IN_A_FLOOD) <= 0, "changes are late", last);
      double least = LEAST_SHARE_ANSWERED * CAPACITY * PERIOD.toSeconds();
      require(period == 0 || last.answered >= least, "few searches are answered", last);
    }
    referee.tell("the flood ends");
    simulation.viewers.searchAt(USUAL_SEARCHES);
    watch();
    watch();
    Tally after = watch();
    require(after.keepsPromises(), "the flood has left its mark", after);
  }

  private void freezeAZone() {
    List<SimulatedNode> zone = cluster.zone(0);
    referee.tell(zone.size() + " nodes, a whole zone, freeze");
    cluster.avoidAll(Set.copyOf(zone));
    watch();
    zone.forEach(SimulatedNode::pause);
    for (int period = 0; period < 4; period++) {
      Tally last = watch();
      require(
          last.failed == 0
              && last.slowest.compareTo(SEARCH_WITHOUT_A_ZONE) <= 0
              && last.stalest.compareTo(FRESHNESS_WITHOUT_A_ZONE) <= 0,
          "the zone is missed",
          last);
    }
    cluster.avoidAll(Set.of());
  }

  private void setCosts(Costs costs) {
    cluster.machines().forEach(machine -> machine.setCosts(costs));
  }

  private Tally watch() {
    tally = new Tally();
    world.runFor(PERIOD);
    referee.tell(tally.toString());
    return tally;
  }

  private void require(boolean holds, String problem, Tally seen) {
    referee.require(holds, Check.NEVER_COLLAPSES, "%s: %s", problem, seen);
    referee.throwIfViolated();
  }

  private void searchEnded(boolean answered, Duration took) {
    if (answered) {
      tally.answered++;
      tally.slowest = Comparators.max(tally.slowest, took);
    } else {
      tally.failed++;
    }
  }

  private void served(Duration took) {
    tally.batches++;
    tally.stalest = Comparators.max(tally.stalest, took);
  }
}
