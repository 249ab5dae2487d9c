package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.id;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes and reads on two groups while faults come at random, then heals. {@link TestCluster}
 * checks agreement at each applied entry, and that no write or read misses an earlier one. Choose
 * seeds with {@code -Dfirst=1 -Dseeds=1000}.
 */
class RandomFaultsTest {
  private static final List<String> GROUPS = List.of("left", "right");
  private static final List<NodeId> NODES =
      IntStream.range(0, 5).mapToObj(TestCluster::id).toList();

  private World world;
  private RandomGenerator random;
  private TestCluster cluster;
  private List<NodeId> desired;
  private boolean loaded;
  private int copies = 3;

  static LongStream seeds() {
    long first = Long.getLong("first", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void agreementDurabilityAndReadsSurviveFaults(long seed) {
    run(seed);
    for (String group : GROUPS) {
      assertThat(cluster.history(group).acknowledged).isGreaterThan(100);
      assertThat(cluster.history(group).reads).isGreaterThan(100);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soTheyDoWithTwoCopies(long seed) {
    copies = 2;
    run(seed);
  }

  @Test
  void aSeedRepeatsExactly() {
    run(1);
    long steps = world.steps();
    Map<Long, Long> hashes = cluster.history("left").hashes;
    run(1);
    assertThat(world.steps()).isEqualTo(steps);
    assertThat(cluster.history("left").hashes).isEqualTo(hashes);
  }

  private void run(long seed) {
    world = new World(seed);
    random = world.random();
    cluster = new TestCluster(world, copies, GROUPS.toArray(String[]::new));
    NODES.subList(copies, NODES.size()).forEach(cluster::start);
    desired = cluster.founders;
    if (copies == 2) {
      // Else the one that goes on alone would stay so.
      cluster.reconcile(desired);
    }
    // Each round damages at most one disk, and ends healed, so no majority is ever lost for good.
    for (int round = 0; round < 3; round++) {
      loaded = true;
      load();
      world.runFor(ofSeconds(2));
      NodeId victim = anyNode();
      DiskImage copy = cluster.node(victim).disk().copy();
      world.runFor(ofSeconds(1));
      int swapAt = random.nextInt(20);
      for (int step = 0; step < 15; step++) {
        if (step == swapAt) {
          swapDisk(victim, copy);
        } else {
          fault(anyNode());
        }
        world.runFor(ofMillis(random.nextInt(1200)));
        assertThat(cluster.violations).isEmpty();
      }
      heal();
      loaded = false;
      world.runFor(ofSeconds(10));
      GROUPS.forEach(group -> cluster.assertConverges(group, desired));
    }
  }

  private void load() {
    for (String group : GROUPS) {
      for (NodeId leader : cluster.leaders(group)) {
        if (random.nextBoolean()) {
          cluster.propose(leader, group, 1 + random.nextInt(2000));
        } else {
          cluster.read(leader, group);
        }
      }
    }
    if (loaded) {
      world.schedule(ofMillis(random.nextInt(20)), this::load);
    }
  }

  private NodeId anyNode() {
    List<NodeId> leaders = cluster.leaders(GROUPS.getFirst());
    return !leaders.isEmpty() && random.nextInt(3) == 0
        ? leaders.getFirst()
        : NODES.get(random.nextInt(NODES.size()));
  }

  private void swapDisk(NodeId victim, DiskImage copy) {
    // Once both founders have been wiped, they would found the group again.
    if (random.nextBoolean() || (copies == 2 && victim.equals(id(0)))) {
      cluster.node(victim).disk().restore(copy);
    } else {
      cluster.node(victim).disk().wipe();
    }
    cluster.start(victim);
  }

  private void fault(NodeId id) {
    SimulatedNode node = cluster.node(id);
    switch (random.nextInt(16)) {
      case 0 -> node.crash();
      case 1 -> node.kill();
      case 2 -> node.disk().crashAtWrite(1 + random.nextInt(20));
      case 3 -> {
        node.kill();
        cluster.start(id);
      }
      case 4 -> NODES.forEach(cluster::start);
      case 5 -> {
        if (node.isUp()) {
          node.pause();
        }
      }
      case 6 -> world.network().isolate(id);
      case 7 -> world.network().block(id, anyNode());
      case 8 ->
          world
              .network()
              .setConditions(
                  Conditions.HEALTHY.withLoss(0.05).withDuplication(0.1).withReordering(0.2));
      case 9 -> node.disk().slowDown(ofMillis(random.nextInt(400)));
      case 10 -> node.disk().fill();
      case 11, 12 -> {
        List<NodeId> shuffled = new ArrayList<>(NODES);
        Collections.shuffle(shuffled, random);
        desired = shuffled.subList(0, random.nextInt(4) == 0 ? 5 : copies);
        cluster.reconcile(desired);
      }
      default -> heal();
    }
  }

  private void heal() {
    world.network().heal();
    world.network().setConditions(Conditions.HEALTHY);
    for (NodeId id : NODES) {
      SimulatedNode node = cluster.node(id);
      node.disk().heal();
      if (!node.isUp()) {
        cluster.start(id);
      } else if (node.isPaused()) {
        node.resume();
      }
    }
  }
}
