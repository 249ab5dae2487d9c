package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.Quantiles;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.server.CollectionServices;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.leader.Crowding;
import io.freshet.testbed.simulate.TimedWriters.Written;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times a fleet's changes and bulk rows, at the full size's rates for each shard, on {@link Hosts}
 * like those of a real fleet. Then a write hub, a leader and a zone fall silent in turn.
 */
final class BusySourcesScript {
  private static final double CHANGES_A_SHARD = 625;
  private static final double BULK_ROWS_A_SHARD = 1740;
  private static final int LOAD_MACHINES = 4;
  private static final int CONNECTIONS = 12;
  private static final int BULK_CONNECTIONS = 6;
  private static final Duration GAP = Duration.ofMillis(5L * LOAD_MACHINES);
  private static final Duration INDEXING = Duration.ofNanos(25_000);

  /** The searches are not simulated. Each node only reports so many, and that they wait. */
  private static final int CALLS_A_PERIOD = 1000;

  private static final Duration SETTLING_A_NODE = Duration.ofMillis(60);
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** For the last changes of a period to reach the cut. */
  private static final Duration AFTERWARDS = Duration.ofSeconds(1);

  private static final Duration WITHOUT_A_MACHINE = Duration.ofSeconds(1);
  private static final Duration WITHOUT_A_ZONE = Duration.ofSeconds(3);
  private static final List<String> STEPS =
      List.of("write", "queue", "commit", "assemble", "index", "release");

  /** Milliseconds from when changes were due. */
  record Times(double median, double p99, double slowest) {
    static Times of(List<Duration> times) {
      Map<Integer, Double> at =
          Quantiles.percentiles()
              .indexes(50, 99, 100)
              .compute(times.stream().map(time -> time.toNanos() / 1e6).toList());
      return new Times(
          requireNonNull(at.get(50)), requireNonNull(at.get(99)), requireNonNull(at.get(100)));
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "median %.0f ms, p99 %.0f, slowest %.0f", median, p99, slowest);
    }
  }

  /**
   * @param bulkShare the share of the offered rate of bulk rows that was taken
   */
  record Period(Times acknowledged, Times inTheCut, double bulkShare) {}

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Hosts hosts;
  private final CutTimes cutTimes;
  private final List<TimedWriters> live;
  private final List<TimedWriters> bulk;
  private final Multiset<String> messages = TreeMultiset.create();
  private final Multiset<NodeId> gathered = TreeMultiset.create();
  private final Multiset<NodeId> led = TreeMultiset.create();
  private boolean isCrowded = true;

  /** Starts the cluster and its writers, and lets them warm up. */
  BusySourcesScript(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world;
    cluster = simulation.cluster;
    hosts = new Hosts(world, cluster.machines());
    simulation.bootQuietly();
    hosts.beginStalls();
    world.runFor(SETTLING_A_NODE.multipliedBy(cluster.machines().size()));
    cluster.setIndexCost(INDEXING);
    cutTimes = new CutTimes(world);
    world.network().observe(this::count);
    reportSearches();
    live = writers(Origin.live("stream"), CHANGES_A_SHARD, CONNECTIONS);
    bulk = writers(Origin.bulk("table"), BULK_ROWS_A_SHARD, BULK_CONNECTIONS);
    world.runFor(WARM_UP);
  }

  void play() {
    simulation.referee.tell("changes and bulk rows are offered");
    watchFor(PERIOD);
    require(silenceAHub(), WITHOUT_A_MACHINE);
    require(silence("a leader", List.of(mostAsked(led))), WITHOUT_A_MACHINE);
    require(silence("a zone", cluster.zone(0)), WITHOUT_A_ZONE);
    hosts.endStalls();
    isCrowded = false;
    List<TimedWriters> all = Stream.concat(live.stream(), bulk.stream()).toList();
    all.forEach(TimedWriters::stop);
    simulation.heal();
    simulation.await(() ->
        Optional.of("batches are open").filter(_ -> !all.stream().allMatch(TimedWriters::isDone)));
    simulation.traffic.start();
  }

  private void require(Period period, Duration limit) {
    simulation.referee.require(
        period.inTheCut().slowest() <= limit.toMillis(),
        Check.FRESH_WHEN_HEALTHY,
        "a change took %.0f ms, and the limit is %d",
        period.inTheCut().slowest(),
        limit.toMillis());
  }

  /** Call it after {@link #watchFor}, which sees the hubs. */
  Period silenceAHub() {
    return silence("a write hub", List.of(mostAsked(gathered)));
  }

  private SimulatedNode mostAsked(Multiset<NodeId> calls) {
    return world.node(Multisets.copyHighestCountFirst(calls).iterator().next());
  }

  /** Clients leave the machines first, since these wait long for a gateway. */
  private Period silence(String what, List<SimulatedNode> machines) {
    cluster.avoidAll(Set.copyOf(machines));
    world.runFor(AFTERWARDS);
    simulation.referee.tell(what + " falls silent");
    machines.forEach(machine -> world.network().isolate(machine.id()));
    Period period = watchFor(SILENCE);
    world.network().heal();
    cluster.avoidAll(Set.of());
    return period;
  }

  /** Runs the world, and tells how the changes fared that fell due meanwhile. */
  Period watchFor(Duration time) {
    Stream.of(messages, gathered, led).forEach(Multiset::clear);
    Duration from = world.now();
    Duration to = from.plus(time);
    List<double[]> before = STEPS.stream().map(this::totalOf).toList();
    long bulkBefore = bulkRows();
    world.runFor(time);
    double seconds = time.toNanos() / 1e9;
    double bulkASecond = (bulkRows() - bulkBefore) / seconds;
    String sent =
        Multisets.copyHighestCountFirst(messages).entrySet().stream()
            .limit(6)
            .map(kind -> "%s %.0f".formatted(kind.getElement(), kind.getCount() / seconds))
            .collect(Collectors.joining(", "));
    String steps =
        IntStream.range(0, STEPS.size())
            .mapToObj(at -> {
              double[] now = totalOf(STEPS.get(at));
              double mean = (now[0] - before.get(at)[0]) / Math.max(1, now[1] - before.get(at)[1]);
              return String.format(Locale.ROOT, "%s %.1f", STEPS.get(at), mean);
            })
            .collect(Collectors.joining(", "));
    world.runFor(AFTERWARDS);
    simulation.referee.throwIfViolated();
    List<Written> due =
        live.stream()
            .flatMap(writers -> writers.written().stream())
            .filter(each -> each.due().compareTo(from) >= 0 && each.due().compareTo(to) < 0)
            .toList();
    Period period =
        new Period(
            timesOf(due, Written::acknowledged),
            timesOf(due, each -> cutTimes.of(each.shard(), each.sequence()).orElse(world.now())),
            bulkASecond / BULK_ROWS_A_SHARD / cluster.shards());
    simulation.referee.tell(
        String.format(
            Locale.ROOT,
            "  %.0f changes and %.0f bulk rows a second, which are %.0f%% of those offered%n"
                + "      acknowledged: %s%n      in the cut: %s%n      mean ms: %s%n      messages a second: %s",
            due.size() / seconds,
            bulkASecond,
            100 * period.bulkShare(),
            period.acknowledged(),
            period.inTheCut(),
            steps,
            sent));
    return period;
  }

  private static Times timesOf(List<Written> changes, Function<Written, Duration> end) {
    return Times.of(changes.stream().map(each -> end.apply(each).minus(each.due())).toList());
  }

  private long bulkRows() {
    return bulk.stream().mapToLong(writers -> writers.written().size()).sum();
  }

  /** A step's milliseconds and its count, over all nodes. */
  private double[] totalOf(String step) {
    double[] total = new double[2];
    for (SimulatedNode machine : cluster.machines()) {
      for (Timer timer :
          machine.environment().meters().find("freshet.change.step").tag("step", step).timers()) {
        total[0] += timer.totalTime(TimeUnit.MILLISECONDS);
        total[1] += (double) timer.count();
      }
    }
    return total;
  }

  private List<TimedWriters> writers(Origin origin, double aShard, int connections) {
    TimedWriters.Plan plan =
        new TimedWriters.Plan(origin, aShard * cluster.shards() / LOAD_MACHINES, connections, GAP);
    List<TimedWriters> writers = new ArrayList<>();
    for (int part = 0; part < LOAD_MACHINES; part++) {
      writers.add(new TimedWriters(world, cluster, origin.source() + part + "-", plan));
    }
    return writers;
  }

  private void reportSearches() {
    for (SimulatedNode machine : cluster.machines()) {
      CollectionServices node = cluster.servicesOn(machine);
      if (node != null && isCrowded) {
        machine
            .environment()
            .loop()
            .execute(() -> node.shards().crowding().report(CALLS_A_PERIOD, true));
      }
    }
    if (isCrowded) {
      world.schedule(Crowding.PERIOD, this::reportSearches);
    }
  }

  private void count(Network.Message message) {
    String name = message.header().name();
    messages.add(name);
    if (message.header().kind() == Header.Kind.REQUEST) {
      if (name.equals(StagingMethods.GATHER.name())) {
        gathered.add(message.to());
      } else if (name.equals(StagingMethods.WRITE.name())) {
        led.add(message.to());
      }
    }
  }
}
