package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The scenarios for small clusters. */
final class Scripts {
  private static final String SNAPSHOT_PAGE = "raft.v1.page";
  private static final int ROUNDS = 2;
  private static final int POWER_CUTS = 4;
  private static final Duration ROUND = Duration.ofSeconds(7);
  private static final int FLOOD_BATCHES = 12;
  private static final int FLOOD_BATCH_ROWS = 1000;
  private static final Duration FLOOD_INDEX_COST = Duration.ofMillis(1);

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;

  Scripts(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
  }

  void randomFaults() {
    if (world.random().nextInt(4) == 0) {
      referee.tell("faults begin with the first start");
      cluster.machines().forEach(cluster::start);
      simulation.nemesis.start();
      runForUpTo(4000);
      simulation.nemesis.heal();
      // A cluster, and each of its shards, is founded only by all the nodes that were named for it.
      cluster.replaceDestroyed();
      simulation.heal();
    }
    simulation.boot();
    for (int round = 0; round < ROUNDS; round++) {
      simulation.nemesis.start();
      world.runFor(ROUND);
      simulation.heal();
    }
  }

  void ambushes() {
    simulation.boot();
    simulation.nemesis.ambush();
    world.runFor(ROUND.multipliedBy(3));
    simulation.heal();
  }

  void powerCuts() {
    simulation.boot();
    for (int round = 0; round < POWER_CUTS; round++) {
      runForUpTo(1500);
      long answered = simulation.clients.writes();
      world.runUntil(() -> simulation.clients.writes() > answered);
      referee.tell("every node loses power");
      cluster.machines().forEach(SimulatedNode::crash);
      simulation.heal();
    }
  }

  void oneDown() {
    simulation.boot();
    for (int round = 0; round < ROUNDS; round++) {
      SimulatedNode victim = simulation.nemesis.victim();
      cluster.avoid(victim);
      simulation.clients.expectFreshness(true);
      world.runFor(Duration.ofMillis(200));
      runForUpTo(1000);
      referee.tell(victim + " " + bringDown(victim));
      runForUpTo(10_000);
      simulation.heal();
      cluster.avoid(null);
      simulation.clients.expectFreshness(false);
      world.runFor(Duration.ofMillis(500));
    }
  }

  void eachPartInTurn() {
    simulation.boot();
    List<SimulatedNode> machines = cluster.machines();
    for (int one = 0; one < machines.size(); one++) {
      NodeId node = machines.get(one).id();
      for (SimulatedNode other : machines.subList(one + 1, machines.size())) {
        stayFresh(
            "the link between " + node + " and " + other + " is cut",
            () -> world.network().partition(List.of(node), List.of(other.id())));
      }
      stayFresh("the disk of " + node + " fails", world.node(node).disk()::failSyncs);
    }
  }

  private void stayFresh(String fault, Runnable cause) {
    referee.tell(fault);
    cause.run();
    simulation.checkFreshness(Duration.ofSeconds(2));
    world.runFor(Clients.FRESHNESS.plusSeconds(1));
    simulation.heal();
  }

  String bringDown(SimulatedNode victim) {
    Map<String, Runnable> ways = new TreeMap<>();
    ways.put("loses power", victim::crash);
    ways.put("is killed", victim::kill);
    ways.put("is stopped", () -> cluster.stop(victim));
    ways.put("is frozen", victim::pause);
    ways.put("is cut off", () -> world.network().isolate(victim.id()));
    ways.put(
        "hears nothing", () -> world.network().drop(message -> message.to().equals(victim.id())));
    ways.put(
        "is not heard", () -> world.network().drop(message -> message.from().equals(victim.id())));
    ways.put("loses its disk", victim.disk()::wipe);
    ways.put("has a full disk", victim.disk()::fill);
    ways.put("has a slow disk", () -> victim.disk().slowDown(Duration.ofMillis(500)));
    String way = List.copyOf(ways.keySet()).get(world.random().nextInt(ways.size()));
    // The promise is for requests to the other nodes, and one of the last round may still be here.
    world.runUntil(() -> !simulation.clients.hasTimedRequestOn(victim));
    requireNonNull(ways.get(way)).run();
    return way;
  }

  void oldDisk() {
    simulation.boot();
    runForUpTo(2000);
    List<SimulatedNode> replicas = shuffledReplicas();
    SimulatedNode restored = replicas.get(0);
    SimulatedNode current = replicas.get(1);
    SimulatedNode behind = replicas.get(2);
    boolean wholeVolume = world.random().nextBoolean();
    // Half of the time, the copy and the cut-off come in the same instant.
    int gapMillis = world.random().nextBoolean() ? 0 : world.random().nextInt(2000);
    boolean cutOffFirst = world.random().nextBoolean();
    if (cutOffFirst) {
      cutOff(behind);
      world.runFor(Duration.ofMillis(gapMillis));
    }
    referee.tell(
        "the " + (wholeVolume ? "volume" : "data folder") + " of " + restored + " is copied");
    DiskImage copy = restored.disk().copy();
    if (!cutOffFirst) {
      world.runFor(Duration.ofMillis(gapMillis));
      cutOff(behind);
    }
    world.runFor(Duration.ofSeconds(4));
    referee.tell("the copy is restored, and " + behind + " is back");
    if (wholeVolume) {
      restored.disk().restore(copy);
    } else {
      restored.disk().restoreFiles(copy);
    }
    world.network().heal();
    cutOff(current);
    cluster.start(restored);
    world.runFor(Duration.ofSeconds(8));
    simulation.heal();
  }

  private void cutOff(SimulatedNode machine) {
    referee.tell(machine + " is cut off");
    world.network().isolate(machine.id());
  }

  void snapshotUnderFire() {
    simulation.boot();
    SimulatedNode behind = shuffledReplicas().getFirst();
    referee.tell(behind + " loses its disk");
    behind.disk().wipe();
    write("before", 2, 300, new AtomicInteger());
    world.runFor(Duration.ofSeconds(4));
    AtomicInteger strikes = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.header().name().equals(SNAPSHOT_PAGE)
              && strikes.get() < 4
              && world.random().nextInt(strikes.get() == 0 ? 1 : 4) == 0) {
            strikes.incrementAndGet();
            interrupt(world.node(world.random().nextBoolean() ? message.from() : message.to()));
          }
        });
    cluster.start(behind);
    world.runFor(Duration.ofSeconds(10));
    referee.require(
        strikes.getAndSet(Integer.MAX_VALUE) > 0,
        Check.CONVERGES,
        "no snapshot was sent to %s",
        behind);
    simulation.heal();
  }

  private void interrupt(SimulatedNode victim) {
    referee.tell(victim + " loses power during a snapshot transfer");
    if (world.random().nextBoolean()) {
      victim.disk().crashAtWrite(world.random().nextInt(1, 8));
    } else {
      world.schedule(Duration.ofMillis(world.random().nextInt(10)), victim::crash);
    }
    world.schedule(
        Duration.ofMillis(world.random().nextInt(300, 1500)), () -> cluster.start(victim));
  }

  void flood() {
    simulation.boot();
    cluster.setIndexCost(FLOOD_INDEX_COST);
    referee.tell("a bulk job offers " + FLOOD_BATCHES * FLOOD_BATCH_ROWS + " rows at once");
    AtomicInteger left = new AtomicInteger();
    write("flood", FLOOD_BATCHES, FLOOD_BATCH_ROWS, left);
    simulation.clients.expectFreshness(true);
    simulation.await(
        () -> left.get() == 0 ? Optional.empty() : Optional.of(left + " bulk rows are left"));
    referee.tell("the bulk job is done");
  }

  /** Loads rows that only the replicas' digests check. */
  private void write(String job, int batches, int rows, AtomicInteger left) {
    for (int batch = 0; batch < batches; batch++) {
      List<Change> changes = new ArrayList<>();
      for (int row = 0; row < rows; row++) {
        ItemId id = ItemId.of(job + (batch * rows + row));
        changes.add(
            new Change.Put(
                id,
                Schema.QUALITY,
                Version.of(2),
                Schema.value(id, Schema.QUALITY, Version.of(2), true)));
      }
      left.addAndGet(rows);
      send(job, changes, left);
    }
  }

  private void send(String job, List<Change> changes, AtomicInteger left) {
    Consumer<List<Change>> resend =
        again -> world.schedule(Duration.ofMillis(100), () -> send(job, again, left));
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(Schema.CONFIGURATION, Origin.bulk(job), changes),
        results -> {
          List<Change> again =
              IntStream.range(0, changes.size())
                  .filter(i -> results.get(i).outcome().asksForResend())
                  .mapToObj(changes::get)
                  .toList();
          left.addAndGet(again.size() - changes.size());
          if (!again.isEmpty()) {
            resend.accept(again);
          }
        },
        () -> resend.accept(changes));
  }

  private List<SimulatedNode> shuffledReplicas() {
    List<SimulatedNode> replicas =
        new ArrayList<>(
            requireNonNull(cluster.map()).placement(0).staging().stream()
                .map(world::node)
                .toList());
    Collections.shuffle(replicas, world.random());
    return replicas;
  }

  private void runForUpTo(int millis) {
    world.runFor(Duration.ofMillis(world.random().nextInt(millis)));
  }
}
