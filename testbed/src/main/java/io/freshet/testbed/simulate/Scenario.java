package io.freshet.testbed.simulate;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.random.RandomGenerator;

/** What happens to the cluster before it heals and is checked for convergence. */
public enum Scenario {
  /** Rounds of random faults, on a cluster of a random shape. */
  RANDOM(1),
  /** Replicas move, and faults strike only on events. */
  AMBUSH(3),
  /** An old copy of a disk comes back, and can reach only a replica that missed the same writes. */
  OLD_DISK(3),
  /** A replica falls far behind, and either end fails while the snapshot travels. */
  SNAPSHOT(3),
  /** One node at a time fails and returns, while every write must stay fresh. */
  ONE_DOWN(3),
  /** Every node loses power in the instant that a write is acknowledged. */
  POWER_CUT(1),
  /**
   * A bulk job offers far more than the index can take, beside live writes that must stay fresh.
   */
  FLOOD(1),
  /** A mass start, and then a third of the nodes lost at once, with the traffic measured. */
  FLEET(3),
  /** Second indexes are built, cancelled and rolled back, first in peace and then under faults. */
  REBUILD(1),
  /** A switch to a second index while nothing is written. */
  QUIET_SWITCH(1),
  /** Shards are split, first in peace, then under random faults and with a fault at each stage. */
  SPLIT(1),
  /**
   * Three nodes begin and the rest join, while every write must stay fresh and no query may fail.
   */
  GROW(3),
  /**
   * A finely split cluster grows, and gathers its shards into columns, in peace or under faults.
   */
  REGROUP(9),
  /** Many searches go through hubs, and must be answered while one node at a time fails. */
  SEARCHES(12),
  /** Work costs time, and a busy cluster meets a cold restart, a flood and a frozen zone. */
  OVERLOAD(12),
  /** A fleet's full rate of searches, on uneven machines that stall and fail. */
  UNEVEN(75),

  /** A fleet's searches are timed, on hosts that take time from its machines as real ones did. */
  BUSY_HOSTS(12),
  /** The same fleet gets its full rate of searches at once, while its code is not yet compiled. */
  COLD_HOSTS(12),

  /** The same for its changes and bulk rows. */
  BUSY_SOURCES(15),

  /** Each link is cut in turn, and each disk fails, while every write must stay fresh. */
  ONE_PART(5),
  /** The same with one assembler and one search node, so that no other can take their place. */
  LONE_ROLES(5),
  /** A linked and a derived group are removed and brought back, beside splits and random faults. */
  REMOVAL(1),
  /** The same with a link of two hops, and a group that is derived from two others. */
  CHAINS(1),
  /** Most of the control group is lost and recovered, and its old members return. */
  RECOVERY(7);

  /**
   * Those that make no claim about the exact places or the load of a cluster with one collection.
   */
  static final Set<Scenario> WITH_COLLECTIONS =
      Sets.immutableEnumSet(RANDOM, AMBUSH, POWER_CUT, FLOOD, REBUILD, SPLIT, RECOVERY);

  private final int minimumNodes;

  Scenario(int minimumNodes) {
    this.minimumNodes = minimumNodes;
  }

  int minimumNodes() {
    return minimumNodes;
  }

  Shape shape(int nodes, RandomGenerator random) {
    return switch (this) {
      case GROW -> Shape.growing(nodes, 0);
      case REGROUP -> Shape.growing(nodes, 2 * (nodes / 3));
      case RANDOM, AMBUSH, REBUILD, QUIET_SWITCH, SPLIT, REMOVAL, CHAINS ->
          Shape.draw(nodes, random);
      case OLD_DISK, SNAPSHOT -> Shape.plain(nodes, 1, Shape.TINY_HEAP);
      case ONE_DOWN, POWER_CUT -> Shape.plain(nodes, nodes, Shape.AMPLE_HEAP);
      case SEARCHES, OVERLOAD, UNEVEN, BUSY_HOSTS, COLD_HOSTS, BUSY_SOURCES ->
          Shape.plain(nodes, nodes / 3, Shape.AMPLE_HEAP);
      case ONE_PART ->
          Shape.withRoles(
              nodes,
              random.nextBoolean() ? Shape.Roles.SPLIT : Shape.Roles.SHARED,
              random.nextBoolean() ? 3 : 1);
      case LONE_ROLES -> Shape.withRoles(nodes, Shape.Roles.LONE, 1);
      case RECOVERY -> Shape.toRecover(nodes, random);
      case FLOOD -> Shape.plain(nodes, 1, Shape.AMPLE_HEAP);
      case FLEET -> Shape.plain(nodes, nodes, 4 * Shape.TINY_HEAP);
    };
  }

  void play(Simulation simulation) {
    Scripts scripts = new Scripts(simulation);
    switch (this) {
      case RANDOM -> scripts.randomFaults();
      case AMBUSH -> scripts.ambushes();
      case OLD_DISK -> scripts.oldDisk();
      case SNAPSHOT -> scripts.snapshotUnderFire();
      case ONE_DOWN -> scripts.oneDown();
      case ONE_PART, LONE_ROLES -> scripts.eachPartInTurn();
      case POWER_CUT -> scripts.powerCuts();
      case FLOOD -> scripts.flood();
      case QUIET_SWITCH -> new RebuildScript(simulation).playWithoutWrites();
      case REBUILD -> new RebuildScript(simulation).play();
      case REMOVAL, CHAINS -> new RemovalScript(simulation, this == CHAINS).play();
      case SPLIT -> new SplitScript(simulation).splitUnderFaults();
      case GROW -> new SplitScript(simulation).grow();
      case REGROUP -> new SplitScript(simulation).regroup();
      case SEARCHES -> new SearchScript(simulation).play();
      case OVERLOAD -> new OverloadScript(simulation).play();
      case UNEVEN -> new UnevenScript(simulation).play();
      case BUSY_HOSTS -> new BusyHostsScript(simulation).play();
      case BUSY_SOURCES -> new BusySourcesScript(simulation).play();
      case COLD_HOSTS -> new BusyHostsScript(simulation).playCold();
      case RECOVERY -> new RecoveryScript(simulation).play();
      case FLEET -> new FleetScript(simulation).play();
    }
  }
}
