package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cut stands still while its keepers are away, and that is no reason to throttle. */
class WithoutKeepersTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void searchesResumeWithinSecondsOfTheControlMajoritysReturn(boolean wasKilled) {
    Simulation simulation = new Simulation(new Trial(Scenario.RECOVERY, 7, 1), _ -> {});
    assertThat(simulation.cluster.shape().roles()).isNotEqualTo(Shape.Roles.SHARED);
    simulation.boot();
    List<SimulatedNode> away = simulation.cluster.machines().subList(0, 2);
    away.forEach(wasKilled ? SimulatedNode::kill : SimulatedNode::pause);
    simulation.cluster.avoidAll(Set.copyOf(away));
    simulation.world.runFor(Duration.ofSeconds(40));

    away.forEach(wasKilled ? simulation.cluster::start : SimulatedNode::resume);
    simulation.world.runFor(Duration.ofSeconds(3));

    simulation.clients.expectAnswers(true);
    simulation.checkFreshness(Duration.ofSeconds(6));
  }

  @Test
  void writesGoOnAndAreServedOnceTheKeepersAreBack() {
    Simulation simulation = new Simulation(new Trial(Scenario.FLOOD, 3, 1), _ -> {});
    simulation.boot();
    simulation.traffic.stop();
    simulation.viewers.stop();
    Node node = simulation.cluster.nodeOn(simulation.cluster.machines().getFirst());
    simulation.world.network().drop(message -> message.header().name().startsWith("cut."));

    for (int round = 0; round < 15; round++) {
      Version version = Version.of(round + 1);
      List<Change.Put> puts =
          IntStream.range(0, 1000)
              .mapToObj(row -> ItemId.of("row" + row))
              .map(id ->
                  new Change.Put(
                      id,
                      Schema.QUALITY,
                      version,
                      Schema.value(id, Schema.QUALITY, version, false)))
              .toList();
      assertThat(
              simulation.world.await(
                  node.staging().write(Schema.CONFIGURATION, Origin.live("test"), puts)))
          .map(WriteResult::outcome)
          .containsOnly(Outcome.APPLIED);
      simulation.world.runFor(Duration.ofMillis(500));
    }

    simulation.world.network().heal();
    Fence head = simulation.world.await(node.staging().fence());
    assertThat(simulation.world.await(node.queries().await(head, Clients.FRESHNESS)).covers(head))
        .isTrue();
  }
}
