package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.model.config.TableHistory;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConfiguringTest {
  private static final String YAML = "owner: a\ngroups:\n  a: {fields: {title: text}}\n";
  private static final String SOURCES =
      YAML + "sources: {x: {type: t}, y: {type: t}, z: {type: t}}\n";

  private final TestCluster cluster =
      TestCluster.unstarted(
          1, 3, ClusterSettings.of(3).withConfiguration(Configuration.parse(YAML)));
  private final World world = cluster.world;

  @BeforeEach
  void start() {
    IntStream.range(0, 3).forEach(cluster::add);
    cluster.settle();
  }

  @Test
  void applyReturnsOnceEveryLiveNodeHasIt() {
    world.node("n2").pause();
    Plan plan = world.await(cluster.any().admin().apply(SOURCES));

    assertThat(plan.steps()).hasSize(3);
    assertThat(cluster.map().isAlive(new NodeId("n2"))).isFalse();
    assertThat(cluster.control("n1").view().map().configuration().version()).isEqualTo(2);
  }

  @Test
  void theFirstConfigurationDoesNotReturnAtARestart() {
    world.await(cluster.any().admin().apply(SOURCES));
    cluster.running().forEach(cluster::restart);
    cluster.settle();

    assertThat(cluster.map().configuration().yaml()).isEqualTo(SOURCES);
  }

  @Test
  void aRefusedConfigurationChangesNothing() {
    Admin admin = cluster.any().admin();
    assertThatThrownBy(() -> world.await(admin.apply(YAML.replace("text", "vector"))))
        .hasMessageContaining("convert the stored values of a.title");
    assertThatThrownBy(() -> world.await(admin.apply(YAML + "sources: {bad: {type: t}}")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("the source is bad");

    assertThat(world.await(admin.apply(YAML)).steps()).isEmpty();
    assertThat(cluster.map().configuration().version()).isEqualTo(1);
  }

  @Test
  void ofTwoAtOnceOneWinsAndTheOtherIsTold() {
    Configuration first = cluster.map().configuration();
    CompletableFuture<Plan> one = cluster.control("n0").admin().apply(SOURCES);
    CompletableFuture<Plan> other =
        cluster.control("n1").admin().apply(YAML + "  b: {fields: {c: long}}");
    world.runUntil(() -> one.isDone() && other.isDone());

    CompletableFuture<Plan> loser = one.isCompletedExceptionally() ? one : other;
    assertThatThrownBy(() -> world.await(loser)).hasMessageContaining("applied meanwhile");
    Configuration winner = (one.isCompletedExceptionally() ? other : one).join().next();
    assertThat(cluster.map().configuration()).isEqualTo(TableHistory.notedIn(winner, first));
  }

  @Test
  void connectorsSpreadFailOverAndReturn() {
    world.await(cluster.any().admin().apply(SOURCES));
    cluster.settle();
    assertThat(cluster.map().connectors().values()).hasSize(3).doesNotHaveDuplicates();

    world.node("n2").crash();
    world.runUntil(
        () -> !cluster.map().connectors().containsValue(new NodeId("n2")), Duration.ofSeconds(3));
    assertThat(cluster.map().connectors()).hasSize(3);

    cluster.restart("n2");
    cluster.settle();
    assertThat(cluster.map().connectors().values()).doesNotHaveDuplicates();
  }
}
