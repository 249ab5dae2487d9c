package io.freshet.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose link to the control leader is cut speaks to it through another. */
class CutLinkTest {
  private final TestCluster cluster = TestCluster.of(1, 5);
  private final NodeId leader = new NodeId(cluster.controlLeader());

  @ParameterizedTest
  @ValueSource(strings = {"both ways", "to the leader", "from the leader"})
  void nodeStaysAliveAndIsAnswered(String direction) {
    int copies = 3;
    for (String name : cluster.running()) {
      NodeId node = new NodeId(name);
      if (node.equals(leader)) {
        continue;
      }
      long version = cluster.map().version();
      if (!direction.equals("from the leader")) {
        cluster.world.network().block(node, leader);
      }
      if (!direction.equals("to the leader")) {
        cluster.world.network().block(leader, node);
      }
      cluster.world.runFor(ofSeconds(15));
      assertThat(cluster.control(leader.address()).view().map().version()).isEqualTo(version);

      Admin admin = cluster.control(name).admin();
      copies = 7 - copies;
      cluster.world.await(admin.setSearchCopies(copies));
      assertThat(admin.status().searchCopies()).isEqualTo(copies);
      assertThat(admin.status().leader()).isEqualTo(leader);

      cluster.world.network().heal();
      cluster.settle();
    }
  }

  @Test
  void newNodeJoins() {
    cluster.world.network().partition(List.of(leader), List.of(new NodeId("n5")));
    cluster.add(5);

    cluster.world.runUntil(
        () -> cluster.control("n5").view().map() != null && cluster.map().isAlive(new NodeId("n5")),
        ofSeconds(10));
  }
}
