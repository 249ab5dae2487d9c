package io.freshet.testbed.simulate;

import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Causes random faults, never more than the promises allow: any number of nodes may fail for a
 * while, but between two healings only one disk loses what it had synced.
 */
final class Nemesis {
  private static final int MAX_GAP_MILLIS = 1500;

  /** What can go wrong. */
  private enum Fault {
    CRASH,
    KILL,
    STOP,
    CRASH_IN_A_WRITE,
    POWER_CUT,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    ISOLATION,
    BROKEN_LINK,
    BAD_NETWORK,
    CONNECTION_RESET,
    SLOW_DISK,
    FULL_DISK,
    EMPTY_DISK,
    OLD_DISK,
    OLD_FOLDER,
    CORRUPT_DISK,
    FAILING_STORES,
    DAMAGED_STORES,
    DESTROYED_MACHINE,
    CLOCK_JUMP,
    DRAIN,
    NEW_CONFIGURATION,
    OTHER_COPIES
  }

  private final World world;
  private final Referee referee;
  private final Cluster cluster;
  private final Health health;
  private final Operator operator;
  private final RandomGenerator random;
  private final Ambush ambush;
  private final Map<SimulatedNode, DiskImage> copies = new HashMap<>();
  private final List<Loop.Timer> planned = new ArrayList<>();
  private boolean diskLost;
  private int addedGroups;
  private boolean reconfigures = true;

  Nemesis(World world, Referee referee, Cluster cluster, Health health, Operator operator) {
    this.operator = operator;
    this.world = world;
    this.referee = referee;
    this.cluster = cluster;
    this.health = health;
    this.random = world.random();
    this.ambush = new Ambush(world, referee, cluster, health, this::strikeProcess);
  }

  /**
   * Strikes until {@link #heal}. A round uses only some kinds, so that those come thick and fast.
   * One round in three strikes only at random times, and one only on events.
   */
  void start() {
    List<Fault> kinds = Stream.of(Fault.values()).filter(_ -> random.nextInt(3) == 0).toList();
    diskLost = false;
    cluster
        .machines()
        .forEach(machine -> later(3000, () -> copies.put(machine, machine.disk().copy())));
    int manner = random.nextInt(3);
    if (manner != 0) {
      ambush();
    }
    if (manner != 1) {
      strikeRepeatedly(
          kinds.isEmpty() ? List.of(Fault.CRASH) : kinds, random.nextInt(300, MAX_GAP_MILLIS));
    }
  }

  /** Strikes on events until {@link #heal}, and moves replicas so that there are some. */
  void ambush() {
    ambush.arm();
    strikeRepeatedly(List.of(Fault.DRAIN, Fault.DRAIN, Fault.DRAIN, Fault.OTHER_COPIES), 3000);
  }

  private void strikeProcess(SimulatedNode victim) {
    List<Fault> kinds = List.of(Fault.CRASH, Fault.KILL, Fault.CRASH_IN_A_WRITE, Fault.PAUSE);
    Fault fault = kinds.get(random.nextInt(kinds.size()));
    referee.tell(Trial.label(fault) + " " + strike(fault, victim));
  }

  /** Causes one fault of any kind that concerns a single node. */
  void strikeOnce(SimulatedNode victim) {
    List<Fault> kinds =
        List.of(
            Fault.CRASH,
            Fault.KILL,
            Fault.STOP,
            Fault.CRASH_IN_A_WRITE,
            Fault.POWER_CUT,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.BROKEN_LINK,
            Fault.SLOW_DISK,
            Fault.FULL_DISK,
            Fault.EMPTY_DISK,
            Fault.DESTROYED_MACHINE,
            Fault.DRAIN,
            Fault.NEW_CONFIGURATION);
    Fault fault = kinds.get(random.nextInt(kinds.size()));
    diskLost = false;
    referee.tell(
        Trial.label(fault)
            + " "
            + Objects.requireNonNullElse(strike(fault, victim), "is not allowed"));
  }

  /** Ends every fault. Machines that are down stay so. */
  void heal() {
    ambush.disarm();
    planned.forEach(Loop.Timer::cancel);
    planned.clear();
    world.network().heal();
    world.network().setConditions(Conditions.HEALTHY);
    for (SimulatedNode machine : cluster.machines()) {
      machine.disk().heal();
      machine.resume();
    }
  }

  private void strikeRepeatedly(List<Fault> kinds, int maxGapMillis) {
    later(
        maxGapMillis,
        () -> {
          Fault fault = kinds.get(random.nextInt(kinds.size()));
          String details = strike(fault, victim());
          if (details != null) {
            referee.tell(Trial.label(fault) + " " + details);
          }
          strikeRepeatedly(kinds, maxGapMillis);
        });
  }

  /** Leaders are where it hurts. */
  SimulatedNode victim() {
    Optional<SimulatedNode> leader =
        switch (random.nextInt(4)) {
          case 0 -> health.controlLeader();
          case 1 -> health.shardLeader(random.nextInt(cluster.shards()));
          default -> Optional.empty();
        };
    return leader.orElseGet(cluster::anyMachine);
  }

  /** Says what was struck, or null if the fault is not allowed now. */
  private @Nullable String strike(Fault fault, SimulatedNode victim) {
    return switch (fault) {
      case CRASH -> bringDown(victim, victim::crash);
      case KILL -> bringDown(victim, victim::kill);
      case STOP -> bringDown(victim, () -> cluster.stop(victim));
      case CRASH_IN_A_WRITE ->
          bringDown(victim, () -> victim.disk().crashAtWrite(random.nextInt(1, 12)));
      case POWER_CUT -> {
        List<SimulatedNode> victims = random.nextBoolean() ? cluster.machines() : half();
        victims.forEach(machine -> bringDown(machine, machine::crash));
        yield abbreviate(victims);
      }
      case PAUSE -> forAWhile(victim, victim::pause, victim::resume);
      case PARTITION, ONE_WAY_PARTITION -> partition(fault == Fault.PARTITION);
      case ISOLATION ->
          forAWhile(victim, () -> world.network().isolate(victim.id()), this::healLinks);
      case BROKEN_LINK -> {
        NodeId other = cluster.anyMachine().id();
        yield forAWhile(
            victim + " to " + other,
            () -> world.network().block(victim.id(), other),
            this::healLinks);
      }
      case BAD_NETWORK -> badNetwork();
      case CONNECTION_RESET ->
          forAWhile(victim, () -> world.network().resetConnections(victim.id()), () -> {});
      case SLOW_DISK ->
          forAWhile(
              victim,
              () -> victim.disk().slowDown(Duration.ofMillis(random.nextInt(20, 1000))),
              victim.disk()::heal);
      case FULL_DISK -> forAWhile(victim, victim.disk()::fill, victim.disk()::heal);
      case EMPTY_DISK -> loseDisk(victim, victim.disk()::wipe);
      case OLD_DISK -> restore(victim, victim.disk()::restore);
      case OLD_FOLDER -> restore(victim, victim.disk()::restoreFiles);
      case CORRUPT_DISK -> corrupt(victim);
      case FAILING_STORES -> forAWhile(victim, victim.disk()::breakStores, victim.disk()::heal);
      case DAMAGED_STORES -> damageStores(victim);
      case DESTROYED_MACHINE ->
          hasSpareMachine() ? loseDisk(victim, () -> cluster.destroy(victim)) : null;
      case CLOCK_JUMP ->
          forAWhile(
              victim,
              () -> victim.jumpClock(Duration.ofMinutes(random.nextInt(-600, 600))),
              () -> {});
      case DRAIN ->
          forAWhile(
              victim,
              () -> operator.request(admin -> admin.drain(victim.id())),
              () -> operator.request(admin -> admin.undrain(victim.id())));
      case NEW_CONFIGURATION -> reconfigure();
      case OTHER_COPIES -> otherCopies();
    };
  }

  private String bringDown(SimulatedNode victim, Runnable how) {
    return forAWhile(victim, how, () -> cluster.start(victim));
  }

  private @Nullable String loseDisk(SimulatedNode victim, Runnable how) {
    if (diskLost || cluster.machines().size() < 3) {
      return null;
    }
    diskLost = true;
    return bringDown(victim, how);
  }

  private @Nullable String restore(SimulatedNode victim, Consumer<DiskImage> how) {
    DiskImage copy = copies.get(victim);
    return copy == null ? null : loseDisk(victim, () -> how.accept(copy));
  }

  private @Nullable String corrupt(SimulatedNode victim) {
    List<String> damaged = new ArrayList<>();
    String details =
        loseDisk(
            victim,
            () -> {
              victim.crash();
              damaged.add(victim.disk().corruptAnyFile());
            });
    return details == null ? null : details + ", " + damaged.getFirst();
  }

  /** It counts as a lost disk, though the log survives. */
  private @Nullable String damageStores(SimulatedNode victim) {
    return loseDisk(victim, () -> victim.disk().damageStores("raft/stores"));
  }

  private boolean hasSpareMachine() {
    return !cluster.shape().splitRoles()
        && cluster.machines().size() > cluster.shape().stagingCopies();
  }

  private String partition(boolean bothWays) {
    List<SimulatedNode> side = half();
    List<NodeId> inside = side.stream().map(SimulatedNode::id).toList();
    List<NodeId> outside =
        cluster.machines().stream()
            .map(SimulatedNode::id)
            .filter(id -> !inside.contains(id))
            .toList();
    Runnable cut =
        bothWays
            ? () -> world.network().partition(inside, outside)
            : () -> world.network().block(inside, outside);
    return forAWhile(abbreviate(side), cut, this::healLinks);
  }

  private void healLinks() {
    world.network().heal();
    referee.tell("every link is back");
  }

  private String badNetwork() {
    Conditions conditions =
        new Conditions(
            Duration.ofMillis(random.nextInt(1, 10)),
            Duration.ofMillis(random.nextBoolean() ? 5 : random.nextInt(150)),
            random.nextInt(3) * 0.05,
            random.nextInt(3) * 0.1,
            random.nextInt(3) * 0.1);
    return forAWhile(
        conditions,
        () -> world.network().setConditions(conditions),
        () -> world.network().setConditions(Conditions.HEALTHY));
  }

  /** For a script that has groups of its own, which another configuration would remove. */
  void leaveConfigurationAlone() {
    reconfigures = false;
  }

  private String reconfigure() {
    if (!reconfigures) {
      return "is left out";
    }
    StringBuilder yaml = new StringBuilder(Schema.CONFIGURATION.yaml());
    addedGroups++;
    for (int i = 0; i < addedGroups; i++) {
      yaml.append("  added%d: {fields: {note: text}}\n".formatted(i));
    }
    operator.request(admin -> admin.apply(yaml.toString()));
    return "with " + addedGroups + " more groups";
  }

  private String otherCopies() {
    int search = random.nextInt(1, 5);
    int staging = random.nextBoolean() ? 3 : 5;
    operator.request(admin -> admin.setSearchCopies(search));
    operator.request(admin -> admin.setStagingCopies(staging));
    return staging + " staging, " + search + " search";
  }

  private String forAWhile(Object victim, Runnable cause, Runnable undo) {
    cause.run();
    int millis = random.nextInt(random.nextBoolean() ? 400 : 5000);
    planned.add(world.schedule(Duration.ofMillis(millis), undo));
    return victim + " for " + millis + " ms";
  }

  private void later(int maxMillis, Runnable task) {
    planned.add(world.schedule(Duration.ofMillis(random.nextInt(maxMillis)), task));
  }

  private List<SimulatedNode> half() {
    return cluster.machines().stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static String abbreviate(List<SimulatedNode> machines) {
    return machines.size() > 9 ? machines.size() + " nodes" : machines.toString();
  }
}
