package io.freshet.testbed.simulate;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A simulated cluster of three nodes a shard, with a source like that of {@code bench}: a batch in
 * each 5 ms while it has a connection free, and one takedown in 300 changes.
 */
final class SteadyFleet {
  private static final Duration GAP = Duration.ofMillis(5);
  private static final int LARGEST_BATCH = 2000;
  private static final int CHANGES_A_TAKEDOWN = 300;
  private static final int ITEMS = 5000;

  final Simulation simulation;
  final Multiset<String> messages = TreeMultiset.create();
  final Set<Fence> rounds = new HashSet<>();
  Duration stalest = Duration.ZERO;

  /** Timing polls the cut, which adds messages. */
  boolean timesChanges;

  private final World world;
  private final long nanosAChange;
  private final Duration start;
  private int freeConnections;
  private long sent;

  SteadyFleet(int nodes, long seed, int changesASecond, int connections) {
    simulation = new Simulation(new Trial(Scenario.SEARCHES, nodes, seed), _ -> {});
    world = simulation.world;
    simulation.boot();
    simulation.traffic.stop();
    simulation.viewers.stop();
    world.runFor(Duration.ofSeconds(8));
    world.network().observe(message -> messages.add(message.header().name()));
    simulation.cluster.watchViews((shard, _, view) -> rounds.add(Fence.of(shard, view.sequence())));
    nanosAChange = 1_000_000_000L / changesASecond;
    freeConnections = connections;
    start = world.now();
    offer();
    world.runFor(Duration.ofSeconds(1));
  }

  void watchFor(Duration time) {
    messages.clear();
    rounds.clear();
    stalest = Duration.ZERO;
    world.runFor(time);
    simulation.referee.throwIfViolated();
  }

  private void offer() {
    long due = world.now().minus(start).toNanos() / nanosAChange;
    while (sent < due && freeConnections > 0) {
      long first = sent;
      List<Change> batch = new ArrayList<>();
      while (sent < due && batch.size() < LARGEST_BATCH) {
        batch.add(change(sent++));
      }
      freeConnections--;
      send(first, batch);
    }
    world.schedule(GAP, this::offer);
  }

  private Change change(long number) {
    ItemId id = ItemId.of("stream" + world.random().nextInt(ITEMS));
    int group = number % CHANGES_A_TAKEDOWN == 0 ? Schema.MODERATION : Schema.QUALITY;
    Version version = Version.of(4 * (number + 1) + (group == Schema.MODERATION ? 0 : 2));
    return new Change.Put(id, group, version, Schema.steadyValue(id, group, version));
  }

  private void send(long first, List<Change> batch) {
    simulation.cluster.ask(
        simulation.cluster.anyMachine(),
        node -> node.staging().write(Schema.CONFIGURATION, Origin.live("stream"), batch),
        results -> {
          if (results.stream().anyMatch(result -> result.outcome().asksForResend())) {
            world.schedule(GAP, () -> send(first, batch));
            return;
          }
          freeConnections++;
          if (timesChanges) {
            time(first, results, took -> stalest = Comparators.max(stalest, took));
          }
        },
        () -> send(first, batch));
  }

  private void time(long first, List<WriteResult> results, Consumer<Duration> served) {
    Fence fence =
        results.stream()
            .map(result -> Fence.of(result.shard(), result.sequence()))
            .distinct()
            .reduce(Fence.NONE, Fence::merge);
    simulation.cluster.ask(
        simulation.cluster.anyMachine(),
        node -> node.queries().await(fence, Clients.FRESHNESS),
        _ -> served.accept(age(first)),
        () -> time(first, results, served));
  }

  private Duration age(long change) {
    return world.now().minus(start).minusNanos(change * nanosAChange);
  }
}
