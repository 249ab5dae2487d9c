package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmthTest {
  private final TestCluster cluster = TestCluster.of(1, 3);

  @Test
  void restartedNodeLeadsNothingUntilItHasBeenReadyForAMinute() {
    NodeId node = cluster.map().placement(0).staging().getFirst();
    cluster.world.node(node.address()).crash();
    cluster.world.runFor(Duration.ofSeconds(3));
    cluster.restart(node.address());
    cluster.control(node.address()).publish(Warmth.WARMING);
    cluster.world.runFor(Duration.ofSeconds(40));

    assertThat(cluster.map().nodes().get(node).warmth()).isEqualTo(Warmth.WARMING);
    assertThat(cluster.leaderOf(0).leader()).isNotEqualTo(node);
    assertThat(cluster.world.await(cluster.any().admin().missingCopies()))
        .containsExactly("node " + node + " is still warming up");

    cluster.control(node.address()).publish(Warmth.READY);
    cluster.world.runFor(Duration.ofSeconds(55));
    assertThat(cluster.leaderOf(0).leader()).isNotEqualTo(node);

    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.settle();
    cluster.assertReplicasMatchPlacement();
  }

  @Test
  void noSearchCopyGoesForOneOnANodeThatIsWarming() {
    cluster.add(3);
    cluster.control("n3").publish(Warmth.WARMING);
    cluster.world.runFor(Duration.ofMinutes(1));

    assertThat(cluster.map().shards()).anyMatch(at -> at.search().contains(new NodeId("n3")));
    assertThat(cluster.map().shards())
        .allMatch(at -> at.search().stream().filter(cluster.map()::isReady).count() == 3);

    cluster.control("n3").publish(Warmth.READY);
    cluster.settle();
    assertThat(cluster.map().shards()).allMatch(at -> at.search().size() == 3);
  }
}
