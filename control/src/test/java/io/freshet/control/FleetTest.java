package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What the control plane costs a node does not grow with the fleet. Set -Dnodes for a large one.
 */
class FleetTest {
  private static final int NODES = Integer.getInteger("nodes", 60);

  @Test
  void aFleetStartsAtOnceIdlesCheaplyAndReplacesAThirdOfItself() {
    TestCluster cluster = TestCluster.unstarted(1, NODES, ClusterSettings.of(NODES));
    World world = cluster.world;
    IntStream.range(0, NODES).forEach(cluster::add);
    world.runUntil(() -> cluster.control("n1").view().map() != null);
    System.out.println("placed after " + world.now());
    cluster.settle();
    cluster.writeToEachShard();

    Map<NodeId, Long> bytesReceived = new HashMap<>();
    world
        .network()
        .observe(message -> bytesReceived.merge(message.to(), (long) message.bytes(), Long::sum));
    world.runFor(Duration.ofSeconds(10));
    long atLeader = bytesReceived.remove(new NodeId(cluster.controlLeader())) / 10;
    long atOthers = Collections.max(bytesReceived.values()) / 10;
    System.out.println("idle bytes a second: leader " + atLeader + ", others at most " + atOthers);
    assertThat(atOthers).isLessThan(10_000);

    bytesReceived.clear();
    Duration lostAt = world.now();
    IntStream.range(0, NODES).filter(i -> i % 3 == 0).forEach(i -> world.node("n" + i).crash());
    Control watcher = cluster.control("n1");
    for (int seconds = 0; !isHealed(watcher.view().map()); seconds++) {
      assertThat(seconds).isLessThan(120);
      world.runFor(Duration.ofSeconds(1));
    }
    System.out.println("healed after " + world.now().minus(lostAt));
    assertThat(cluster.writeToEachShard()).containsOnly(2L);
  }

  private static boolean isHealed(ClusterMap map) {
    return map.shards().stream()
        .flatMap(shard -> Stream.of(shard.staging(), shard.search()))
        .allMatch(nodes -> nodes.size() == 3 && nodes.stream().allMatch(map::isAlive));
  }
}
