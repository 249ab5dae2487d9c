package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.Node;
import io.freshet.server.recovery.MetadataRepair;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Most of the control group is lost while the cluster is being changed, and impatient operators
 * recover it under further faults. The lost members return before, during or after that.
 */
final class RecoveryScript {
  private static final int ROUNDS = 2;

  /** How the members are lost. All but the emptied ones come back with what they had. */
  private enum Loss {
    POWERED_OFF,
    EMPTIED,
    EMPTIED_AND_STARTED,
    FROZEN,
    CUT_OFF
  }

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private final RandomGenerator random;
  private final Set<SimulatedNode> lost = new LinkedHashSet<>();

  /** The nodes that have run on out of the others' reach in this round. */
  private final Set<SimulatedNode> cutOff = new LinkedHashSet<>();

  private long recoveryAtLoss;
  private int openRuns;
  private int faultsLeft;
  private int messagesUntilFault;

  RecoveryScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
    this.random = world.random();
  }

  void play() {
    simulation.checker.allowStrict();
    simulation.boot();
    cluster.avoidAll(Sets.filter(Set.copyOf(cluster.machines()), this::isOutOfBounds));
    world.onNodeFailure((machine, cause) -> {
      if (String.valueOf(cause.getMessage()).endsWith("start the node again")) {
        referee.tell(machine + " asks to be started again");
        world.schedule(millis(1000), () -> cluster.start(machine));
      } else {
        referee.fail(Check.NODES_KEEP_RUNNING, machine + " stopped: " + cause, cause);
      }
    });
    simulation.traffic.loadColdItems("cold-", random.nextInt(1, 200));
    world
        .network()
        .observe(message -> {
          if (message.header().name().startsWith("recovery.") && --messagesUntilFault == 0) {
            world.schedule(
                millis(random.nextBoolean() ? 1 : 60),
                () -> strike(world.node(random.nextBoolean() ? message.from() : message.to())));
          }
        });
    for (int round = 0; round < ROUNDS; round++) {
      playRound();
    }
  }

  private void playRound() {
    List<SimulatedNode> members = controllers();
    Collections.shuffle(members, random);
    List<SimulatedNode> victims =
        members.subList(0, random.nextInt(4) == 0 ? members.size() : members.size() / 2 + 1);
    changeSomething();
    keepNewsFrom(members.subList(victims.size(), members.size()), victims);
    world.runFor(millis(1500));
    Loss loss = Loss.values()[random.nextInt(Loss.values().length)];
    boolean losesAShard = wouldLoseAShard(victims);
    // Only one disk of a shard may be lost.
    lose(victims, losesAShard ? Loss.POWERED_OFF : loss);
    world.runFor(Duration.ofSeconds(5).plus(millis(8000)));
    if (losesAShard) {
      recoverThrough(anyOtherMachine());
      world.runFor(Duration.ofSeconds(6));
    } else {
      recoverUnderFaults();
      world.runFor(millis(random.nextBoolean() ? 300 : 6000));
      bringBack();
      world.runFor(millis(3000));
    }
    lost.clear();
    // A return in the middle of a recovery may have left it unfinished.
    simulation.nemesis.heal();
    simulation.await(this::insistOnLeader);
    simulation.heal();
    cutOff.clear();
    simulation.await(this::splitLeft);
    simulation.await(new SplitScript(simulation)::leftovers);
    simulation.checkFreshness(Duration.ofSeconds(1));
    // A write that must be fresh is served before the next loss.
    simulation.traffic.stop();
    simulation.awaitClients();
    simulation.traffic.start();
  }

  private Optional<String> splitLeft() {
    return map().shards().size() < simulation.operator.shardsWanted()
        ? Optional.of("a split has not ended: " + map().placements())
        : simulation.health.problem();
  }

  /**
   * An operator must keep clients from a node that runs on unawares. One that has no search replica
   * and knows all shards keeps its clients here, since it can answer nothing before it meets the
   * rest.
   */
  private boolean isOutOfBounds(SimulatedNode machine) {
    ClusterMap own = cutOff.contains(machine) ? cluster.mapOn(machine) : null;
    return own != null
        && (cluster.shape().roles() != Shape.Roles.CONTROL_APART
            || own.shards().size() < map().placements().size());
  }

  private List<SimulatedNode> controllers() {
    Node node = requireNonNull(cluster.nodeOn(cluster.machines().getFirst()));
    return new ArrayList<>(
        node.control().admin().status().controllers().stream().map(world::node).toList());
  }

  private void changeSomething() {
    int shards = map().placements().size() + 1;
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        referee.tell("the operator asks for " + shards + " shards");
        simulation.operator.request(admin -> admin.splitInto(shards));
      }
      case 2 -> {
        referee.tell("a second index is asked for");
        boolean isStrict = Strict.is(requireNonNull(map().configuration()));
        simulation.operator.requestOf(
            node -> isStrict ? node.rebuilds().rollBack() : node.rebuilds().apply(Strict.YAML));
      }
      case 3 -> {
        NodeId drained = cluster.anyMachine().id();
        referee.tell(drained + " is drained");
        simulation.operator.request(admin -> admin.drain(drained));
      }
      default -> referee.tell("nothing is being changed");
    }
    world.runFor(millis(random.nextBoolean() ? 100 : 1500));
  }

  /** The surviving members hear nothing from the others, and some more nodes no news of the map. */
  private void keepNewsFrom(List<SimulatedNode> survivors, List<SimulatedNode> victims) {
    if (random.nextInt(4) == 0) {
      return;
    }
    List<NodeId> deaf = ids(cluster.machines().stream().filter(_ -> random.nextBoolean()).toList());
    referee.tell(survivors + " fall behind, and " + deaf.size() + " nodes hear no news of the map");
    world.network().block(ids(victims), ids(survivors));
    world
        .network()
        .drop(message ->
            message.header().name().startsWith("control.")
                && deaf.contains(message.to())
                && !victims.contains(world.node(message.to())));
  }

  private boolean wouldLoseAShard(List<SimulatedNode> victims) {
    return cluster.allMaps().stream()
        .flatMap(map -> map.placements().stream())
        .map(Placement::staging)
        .anyMatch(copies ->
            copies.stream().filter(ids(victims)::contains).count() > (copies.size() == 3 ? 1 : 0));
  }

  private void lose(List<SimulatedNode> victims, Loss loss) {
    referee.tell(victims + " are " + Trial.label(loss));
    lost.addAll(victims);
    recoveryAtLoss = map().recovery();
    world.network().heal();
    for (SimulatedNode victim : victims) {
      switch (loss) {
        case POWERED_OFF -> victim.crash();
        case EMPTIED, EMPTIED_AND_STARTED -> victim.disk().wipe();
        case FROZEN -> victim.pause();
        case CUT_OFF -> {
          cutOffLost();
          cutOff.add(victim);
        }
      }
    }
    if (loss == Loss.EMPTIED_AND_STARTED) {
      victims.forEach(cluster::start);
    }
  }

  private void cutOffLost() {
    world
        .network()
        .partition(
            ids(List.copyOf(lost)),
            ids(cluster.machines().stream().filter(machine -> !lost.contains(machine)).toList()));
  }

  private void recoverUnderFaults() {
    faultsLeft = random.nextInt(3);
    aimNextFault();
    simulation.await(this::insistOnLeader);
    referee.tell("the control group works, after recovery " + map().recovery());
    faultsLeft = 0;
  }

  private void aimNextFault() {
    messagesUntilFault = random.nextInt(1, 7 * cluster.machines().size());
  }

  private void strike(SimulatedNode victim) {
    if (faultsLeft-- <= 0 || lost.contains(victim) || !victim.isUp()) {
      return;
    }
    Duration time = millis(random.nextBoolean() ? 500 : 15_000);
    switch (random.nextInt(4)) {
      case 0 -> {
        referee.tell(victim + " loses power for " + time.toMillis() + " ms");
        victim.crash();
        world.schedule(time, () -> cluster.start(victim));
      }
      case 1 -> {
        referee.tell(victim + " is killed for " + time.toMillis() + " ms");
        victim.kill();
        world.schedule(time, () -> cluster.start(victim));
      }
      case 2 -> {
        referee.tell(victim + " is frozen for " + time.toMillis() + " ms");
        victim.pause();
        world.schedule(time, victim::resume);
      }
      default -> bringBack();
    }
    aimNextFault();
  }

  /** They may first find only each other, and elect a leader of their own. */
  private void bringBack() {
    List<SimulatedNode> back = List.copyOf(lost);
    Duration alone = random.nextBoolean() ? Duration.ZERO : millis(4000);
    referee.tell(back + " return, and are alone for " + alone.toMillis() + " ms");
    cutOffLost();
    lost.clear();
    back.forEach(SimulatedNode::resume);
    back.forEach(cluster::start);
    world.schedule(alone, world.network()::heal);
  }

  /** Does what `status` advises, by one operator or by two at once. */
  private Optional<String> insistOnLeader() {
    if (lost.isEmpty()) {
      cluster.machines().forEach(cluster::start);
    }
    cluster.machines().forEach(this::vouchIfWitnessesAreLost);
    if (openRuns > 0) {
      return Optional.of("a recovery has not ended");
    }
    SimulatedNode asked = anyOtherMachine();
    Node node = cluster.nodeOn(asked);
    NodeId leader = node == null ? null : node.control().admin().status().leader();
    // A node believes in a leader for some seconds after its loss.
    if (leader != null
        && !asked.isPaused()
        && (!lost.contains(world.node(leader)) || map().recovery() > recoveryAtLoss)
        && simulation.health.controlLeader().isPresent()) {
      return Optional.empty();
    }
    recoverThrough(asked);
    if (random.nextInt(3) == 0) {
      SimulatedNode other = anyOtherMachine();
      openRuns++;
      world.schedule(
          millis(random.nextBoolean() ? 3 : 5000),
          () -> {
            openRuns--;
            recoverThrough(other);
          });
    }
    return Optional.of("the control group has no leader");
  }

  /** No disk but those of the lost members is ever old. */
  private void vouchIfWitnessesAreLost(SimulatedNode machine) {
    Node node = cluster.nodeOn(machine);
    List<NodeId> awaited = node == null ? List.of() : node.consensus().awaitedWitnesses();
    if (node != null && !awaited.isEmpty() && ids(List.copyOf(lost)).containsAll(awaited)) {
      machine.environment().loop().execute(node.consensus()::vouchForDisk);
    }
  }

  private void recoverThrough(SimulatedNode machine) {
    openRuns++;
    cluster.ask(
        machine,
        node ->
            node.control()
                .recovery()
                .run(new MetadataRepair())
                .thenApply(outcome -> "has finished recovery " + outcome.layout().recovery())
                .exceptionally(failure -> {
                  Throwable cause = Futures.cause(failure);
                  if (cause instanceof InvalidInputException refusal) {
                    return "refuses: " + refusal.getMessage();
                  }
                  if (cause instanceof UnavailableException unavailable) {
                    return "gives up: " + unavailable.getMessage();
                  }
                  throw new IllegalStateException(cause);
                }),
        result -> {
          openRuns--;
          referee.tell(machine + " " + result);
        },
        () -> openRuns--);
  }

  private SimulatedNode anyOtherMachine() {
    SimulatedNode drawn = cluster.anyMachine();
    return lost.contains(drawn) ? anyOtherMachine() : drawn;
  }

  private Duration millis(int below) {
    return Duration.ofMillis(random.nextInt(below));
  }

  private static List<NodeId> ids(List<SimulatedNode> machines) {
    return machines.stream().map(SimulatedNode::id).toList();
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }
}
