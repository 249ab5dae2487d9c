package io.freshet.consensus;

import static io.freshet.consensus.TestCluster.GROUP;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reboots three nodes at random beside full, hung and absent disks, while one node keeps coming
 * back with earlier copies of its folder. No write or read may miss an earlier one. Choose seeds
 * with {@code -Dfirst=1 -Dseeds=2000}.
 */
class RandomRebootsTest {
  private static final int STEPS = 40;

  /** A folder, with the note that its machine had if the folder was left on that machine. */
  private static final class Folder {
    DiskImage image;
    byte[] note = new byte[0];
  }

  private final List<Folder> folders = new ArrayList<>();
  private World world;
  private RandomGenerator random;
  private TestCluster cluster;
  private NodeId victim;
  private boolean loaded = true;

  static LongStream seeds() {
    long first = Long.getLong("first", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void oldDiskNeverVotesOrAnswers(long seed) {
    world = new World(seed);
    random = world.random();
    cluster = new TestCluster(world, 3, GROUP);
    cluster.reconcile(cluster.founders);
    cluster.write(1);
    victim = anyNode();
    load();
    world.runFor(ofSeconds(1));
    for (int step = 0; step < STEPS; step++) {
      strike(anyNode());
      world.runFor(ofMillis(random.nextInt(List.of(50, 1500, 8000).get(random.nextInt(3)))));
      assertThat(cluster.violations).isEmpty();
    }
    cluster.founders.forEach(this::mend);
    world.network().heal();
    loaded = false;
    world.runFor(ofSeconds(20));
    cluster.assertConverges();
  }

  @Test
  void pairEndsForAVoterThatReturnsWithoutItsData() {
    oldDiskNeverVotesOrAnswers(885);
  }

  private void load() {
    for (NodeId leader : cluster.leaders(GROUP)) {
      if (random.nextBoolean()) {
        cluster.propose(leader, GROUP, 10);
      } else {
        cluster.read(leader, GROUP);
      }
    }
    if (loaded) {
      world.schedule(ofMillis(random.nextInt(100)), this::load);
    }
  }

  private NodeId anyNode() {
    return cluster.founders.get(random.nextInt(3));
  }

  private void strike(NodeId id) {
    SimulatedNode node = cluster.node(id);
    switch (random.nextInt(21)) {
      case 0 -> node.crash();
      case 1 -> node.kill();
      case 2, 3 -> cluster.start(id);
      case 4 -> cluster.founders.forEach(cluster::start);
      case 5 -> {
        node.kill();
        cluster.start(id);
      }
      case 6 -> node.disk().fill();
      case 7 -> node.disk().hang();
      case 8 -> world.network().isolate(id);
      case 9 -> world.network().block(id, anyNode());
      case 10 -> keepFolder();
      case 11 -> moveToAnotherMachine();
      case 12, 13 -> putFolderBack();
      case 14, 15 -> world.network().heal();
      case 16, 17 -> goOnWithout(id);
      case 18 -> swap(id, anyNode());
      default -> mend(id);
    }
  }

  /** The other two work for long enough to do without its word, and one folder is kept. */
  private void goOnWithout(NodeId absent) {
    cluster.founders.forEach(this::mend);
    world.network().heal();
    world.runFor(ofSeconds(3));
    cluster.node(absent).kill();
    world.runFor(Pairings.ABSENCE.plusMillis(random.nextInt(-200, 1000)));
    keepFolder();
  }

  /** One node is lost just as another returns. */
  private void swap(NodeId returning, NodeId lost) {
    mend(returning);
    world.runFor(ofMillis(random.nextInt(800)));
    cluster.node(lost).crash();
  }

  private Folder keepFolder() {
    Folder folder = new Folder();
    folder.image = cluster.node(victim).disk().copy();
    folders.add(folder);
    return folder;
  }

  private void moveToAnotherMachine() {
    if (cluster.node(victim).isUp()) {
      byte[] note = cluster.note(victim).read();
      cluster.node(victim).kill();
      keepFolder().note = note;
      cluster.node(victim).crash();
      cluster.start(victim);
    }
  }

  private void putFolderBack() {
    if (folders.isEmpty()) {
      return;
    }
    Folder folder = folders.get(folders.size() - 1 - random.nextInt(Math.min(3, folders.size())));
    SimulatedNode node = cluster.node(victim);
    node.disk().restore(folder.image);
    node.restart();
    cluster.note(victim).write(folder.note);
    // That machine's note moves on with this run, so it fits the copy only once.
    folder.note = new byte[0];
    node.kill();
    cluster.start(victim);
  }

  private void mend(NodeId id) {
    cluster.node(id).disk().heal();
    if (!cluster.node(id).isUp()) {
      cluster.start(id);
    }
  }
}
