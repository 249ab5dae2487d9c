package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Shards are split under load: by request and under faults, or because the cluster grows. */
final class SplitScript {
  private static final Duration ROUND = Duration.ofSeconds(7);
  private static final int ROUNDS = 2;
  private static final int FOUNDERS = 3;
  private static final int LOADED_BATCHES = 2;

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private int wanted;

  SplitScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
  }

  /** One split in peace, then many under random faults, and some with a fault at the switch. */
  void splitUnderFaults() {
    simulation.checker.allowStrict();
    simulation.boot();
    load(world.random().nextInt(1, 300));
    world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
    inPeace(() -> {
      askForMore(1);
      awaitShards();
    });
    for (int round = 0; round < ROUNDS; round++) {
      askForMore(world.random().nextInt(1, 4));
      world.runFor(Duration.ofMillis(world.random().nextInt(800)));
      simulation.nemesis.start();
      if (world.random().nextInt(3) == 0) {
        referee.tell("a second index is asked for");
        simulation.operator.requestOf(node -> node.rebuilds().apply(Strict.YAML));
      }
      world.runFor(ROUND);
      simulation.heal();
      awaitShards();
      strikeASplit();
    }
    simulation.await(this::leftovers);
  }

  /** Random faults seldom hit the few milliseconds of a step, so this one waits for a stage. */
  private void strikeASplit() {
    askForMore(1);
    int child = wanted - 1;
    Split.Stage stage =
        Split.Stage.forNumber(Math.min(world.random().nextInt(6), 2 + world.random().nextInt(2)));
    referee.await(
        Check.CONVERGES,
        Duration.ofSeconds(90),
        () -> hasReached(child, stage),
        () -> "shard " + child + " is not at " + stage);
    world.runFor(
        Duration.ofMillis(world.random().nextInt(world.random().nextBoolean() ? 20 : 200)));
    int parent = requireNonNull(map().placement(child).split()).getParent();
    Optional<SimulatedNode> leader =
        switch (world.random().nextInt(4)) {
          case 0 -> simulation.health.shardLeader(parent);
          case 1 -> simulation.health.shardLeader(child);
          case 2 -> simulation.health.controlLeader();
          default -> Optional.empty();
        };
    referee.tell("shard " + child + " is at " + stage);
    SimulatedNode victim = leader.orElseGet(cluster::anyMachine);
    if (world.random().nextInt(3) == 0) {
      referee.tell(victim + " hears no news of the map, and goes on with the old one");
      world
          .network()
          .drop(message ->
              message.to().equals(victim.id())
                  && message.header().name().startsWith("control.")
                  && !message.from().equals(victim.id()));
    } else {
      simulation.nemesis.strikeOnce(victim);
    }
    world.runFor(Duration.ofSeconds(3));
    simulation.heal();
    awaitShards();
  }

  /** Three nodes begin, and the others join at once. The cluster decides by itself. */
  void grow() {
    List<SimulatedNode> all = cluster.machines();
    beginWith(FOUNDERS);
    wanted = FOUNDERS;
    while (2 * wanted * cluster.shape().stagingCopies() <= all.size()) {
      wanted *= 2;
    }
    inPeace(() -> {
      letTheOthersJoin();
      awaitShards();
      simulation.await(this::idleMachine);
    });
    simulation.await(this::leftovers);
    Set<NodeId> staging =
        map().shards().stream().flatMap(shard -> shard.staging().stream()).collect(toSet());
    referee.require(
        staging.size() == Math.min(all.size(), wanted * cluster.shape().stagingCopies()),
        Check.CONVERGES,
        "only %s hold staging copies",
        staging);
  }

  /** The shards begin on few nodes, so that growth scatters them. */
  void regroup() {
    beginWith(FOUNDERS + 1);
    inPeace(this::letTheOthersJoin);
    if (world.random().nextBoolean()) {
      inPeace(() -> {
        simulation.await(this::scatteredShards);
        simulation.await(this::idleMachine);
        simulation.await(simulation.health::problem);
      });
      return;
    }
    for (int round = 0; round < ROUNDS; round++) {
      world.runFor(Duration.ofSeconds(world.random().nextInt(20, 35)));
      simulation.nemesis.start();
      world.runFor(ROUND);
      simulation.heal();
    }
  }

  private void beginWith(int founders) {
    List<SimulatedNode> all = cluster.machines();
    cluster.holdBack(all.subList(founders, all.size()));
    simulation.boot();
    load(300);
    world.runFor(Duration.ofSeconds(2));
  }

  private void letTheOthersJoin() {
    referee.tell("the other nodes join");
    cluster.holdBack(List.of());
    List<SimulatedNode> all = cluster.machines();
    // A load balancer would not send requests to a node that has not joined yet.
    simulation.clients.expectAnswers(false);
    all.forEach(cluster::start);
    simulation.await(() ->
        all.stream()
            .filter(machine -> cluster.mapOn(machine) == null)
            .findAny()
            .map(machine -> machine + " has not joined"));
    simulation.clients.expectAnswers(true);
  }

  private Optional<String> idleMachine() {
    return cluster.machines().stream()
        .filter(machine ->
            map().shards().stream().noneMatch(shard -> shard.search().contains(machine.id())))
        .findFirst()
        .map(machine -> machine + " has been given no shard");
  }

  private Optional<String> scatteredShards() {
    long columns =
        map().shards().stream().map(shard -> Set.copyOf(shard.staging())).distinct().count();
    return columns == cluster.machines().size() / cluster.shape().stagingCopies()
        ? Optional.empty()
        : Optional.of("the shards are scattered: " + map().shards());
  }

  /** No query may fail, and every write must be served in time. */
  private void inPeace(Runnable phase) {
    simulation.clients.expectFreshness(true);
    simulation.clients.expectAnswers(true);
    phase.run();
    simulation.clients.expectAnswers(false);
    simulation.clients.expectFreshness(false);
    simulation.traffic.stop();
    simulation.awaitClients();
    simulation.traffic.start();
  }

  /** Rows that nobody writes again, so that only the copy can bring them to a child. */
  private void load(int rows) {
    for (int batch = 0; batch < LOADED_BATCHES; batch++) {
      simulation.traffic.loadColdItems("cold" + batch + "-", rows / LOADED_BATCHES + 1);
    }
  }

  private void askForMore(int more) {
    wanted = Math.max(wanted, map().placements().size()) + more;
    referee.tell("the operator asks for " + wanted + " shards");
    int shards = wanted;
    simulation.await(() -> {
      if (!simulation.operator.isAsking() && simulation.operator.shardsWanted() < shards) {
        simulation.operator.request(admin -> admin.splitInto(shards));
      }
      return simulation.operator.shardsWanted() < shards
          ? Optional.of("the request for " + shards + " shards is open")
          : Optional.empty();
    });
  }

  private void awaitShards() {
    // Each new shard starts the clock again, so that a large cluster gets its time.
    for (int seen = map().shards().size(); seen < wanted; seen = map().shards().size()) {
      int before = seen;
      simulation.await(() ->
          map().shards().size() > before
              ? Optional.empty()
              : Optional.of("there are still " + before + " shards: " + map().placements()));
    }
    simulation.await(simulation.health::problem);
    referee.require(
        map().shards().size() == wanted,
        Check.CONVERGES,
        "there are %d shards, not %d",
        map().shards().size(),
        wanted);
    referee.tell(wanted + " shards serve");
  }

  Optional<String> leftovers() {
    return map().shards().stream()
        .map(shard ->
            simulation.<Staging.ShardStatus>insist((done, failed) ->
                cluster.ask(
                    cluster.anyMachine(),
                    node -> node.staging().status(shard.shard()),
                    done,
                    failed)))
        .filter(status -> status.leftoverItems() != null)
        .findFirst()
        .map(status -> "shard " + status.shard() + " has not dropped what it handed over");
  }

  private boolean hasReached(int child, Split.Stage stage) {
    List<Placement> placements = map().placements();
    return child < placements.size()
        && requireNonNull(placements.get(child).split()).getStageValue() >= stage.getNumber();
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }
}
