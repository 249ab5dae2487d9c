package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodeTest {
  @Test
  void starvedNodeLeadsNothingAndIsTrustedAgainLater() {
    TestCluster cluster = TestCluster.of(1, 3);
    NodeId starved = new NodeId(cluster.controlLeader());
    assertThat(leaders(cluster)).contains(starved);

    cluster.cpuShares.put(starved.address(), 0.2);
    cluster.world.runFor(Duration.ofSeconds(15));

    assertThat(leaders(cluster)).doesNotContain(starved);
    assertThat(cluster.controlLeader()).isNotEqualTo(starved.address());
    assertThat(warnings(cluster))
        .singleElement()
        .asString()
        .startsWith("node " + starved + " is slow")
        .contains("20% of them");

    cluster.cpuShares.clear();
    cluster.world.runFor(Duration.ofSeconds(40));
    assertThat(warnings(cluster)).isEmpty();
    assertThat(leaders(cluster)).contains(starved);
  }

  @Test
  void nodesThatAreAllStarvedAreNotSlow() {
    TestCluster cluster = TestCluster.of(3, 3);
    long version = cluster.map().version();
    cluster.nodes.keySet().forEach(node -> cluster.cpuShares.put(node, 0.3));
    cluster.world.runFor(Duration.ofSeconds(30));

    assertThat(cluster.map().version()).isEqualTo(version);
  }

  @Test
  void slowDiskIsNamedForAsLongAsItIsSlow() {
    TestCluster cluster = TestCluster.of(4, 3);
    cluster.world.node("n1").disk().slowDown(Duration.ofSeconds(1));
    write(cluster, 20);
    assertThat(warnings(cluster)).singleElement().asString().startsWith("the disk of n1 is slow");

    cluster.world.node("n1").disk().slowDown(Duration.ofMillis(1));
    write(cluster, 20);
    assertThat(warnings(cluster)).isEmpty();
  }

  private static void write(TestCluster cluster, int seconds) {
    for (int round = 0; round < 5 * seconds; round++) {
      cluster.writeToEachShard();
      cluster.world.runFor(Duration.ofMillis(200));
    }
  }

  private static List<String> warnings(TestCluster cluster) {
    return cluster.world.await(cluster.any().admin().warnings());
  }

  private static List<NodeId> leaders(TestCluster cluster) {
    return IntStream.range(0, cluster.map().shards().size())
        .mapToObj(shard -> cluster.leaderOf(shard).leader())
        .toList();
  }
}
