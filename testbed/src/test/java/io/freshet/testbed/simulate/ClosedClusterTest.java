package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.Metadata;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.model.json.Json;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway that has not heard that the cluster is closed cannot act as if it were open. */
class ClosedClusterTest {
  private static final ItemId ITEM = ItemId.of("restored");

  private final Simulation simulation = new Simulation(new Trial(Scenario.FLOOD, 12, 1), _ -> {});
  private Node current;
  private Node stale;
  private Configuration loading;

  @BeforeEach
  void cutOneNodeOffFromTheControlGroup() {
    simulation.boot();
    simulation.traffic.stop();
    simulation.viewers.stop();
    simulation.awaitClients();
    SimulatedNode idle =
        simulation.cluster.machines().stream()
            .filter(machine -> nodeOn(machine).consensus().openGroups().isEmpty())
            .findFirst()
            .orElseThrow();
    stale = nodeOn(idle);
    current = nodeOn(simulation.cluster.machines().getFirst());
    simulation
        .world
        .network()
        .drop(message ->
            message.header().name().startsWith("control.")
                && (message.to().equals(idle.id()) || message.from().equals(idle.id())));
  }

  private void loadARow() {
    loading = configurationOn(current).inEpoch(7);
    simulation.world.await(current.control().admin().install(loading));
    assertThat(put(current, Origin.bulk("restore"), 1)).isEqualTo(Outcome.APPLIED);
    Fence head = simulation.world.await(current.staging().fence());
    simulation.world.await(current.queries().await(head, Clients.FRESHNESS));
    assertThat(configurationOn(stale).restoring()).isEqualTo(Restoring.NO);
  }

  @Test
  void shardsTakeOnlyTheBackupsRowsUntilTheyAreLoaded() {
    loadARow();
    assertThat(put(stale, Origin.live("test"), 2)).isEqualTo(Outcome.THROTTLED);
    assertThat(put(stale, Origin.bulk("import"), 2)).isEqualTo(Outcome.THROTTLED);
    assertThat(put(current, Origin.live("restore"), 2)).isEqualTo(Outcome.THROTTLED);

    simulation.world.await(
        current.control().admin().install(loading.restoring(Restoring.CATCHING_UP)));
    assertThat(put(current, Origin.live("test"), 2)).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void onlyANodeThatKnowsOfAGapCanQuery() {
    Gap gap = new Gap("events", configurationOn(current).owner(), "cause", "reason", 1, false);
    post(gap);
    assertThat(answered(current)).containsOnly(true);
    assertThat(answered(stale)).containsExactly(false, false, true, true, true);

    post(gap.withAccepted(true));
    assertThat(answered(stale)).containsOnly(true);
  }

  private void post(Gap gap) {
    simulation.world.await(
        current.control().metadata().put(Metadata.GAPS, Gap.encode(List.of(gap))));
    simulation.world.runFor(Duration.ofMillis(200));
  }

  @Test
  void onlyANodeThatKnowsOfTheRestoreCanRead() {
    loadARow();
    assertThat(answered(current)).containsOnly(true);
    assertThat(answered(stale)).containsOnly(false);
  }

  private List<Boolean> answered(Node node) {
    return List.of(
        succeeds(node.queries().get(ITEM, Fence.NONE)),
        succeeds(node.queries().search(Json.MAPPER.createObjectNode())),
        succeeds(node.staging().notices(0, 0, 10)),
        succeeds(node.staging().scan(0, 0, null, 10)),
        succeeds(node.shards().backups().export(0, 0, null, null)));
  }

  private boolean succeeds(CompletableFuture<?> read) {
    return simulation.world.await(read.handle((_, failure) -> failure == null));
  }

  private Outcome put(Node node, Origin origin, long number) {
    Version version = Version.of(number);
    Change put =
        new Change.Put(
            ITEM, Schema.QUALITY, version, Schema.value(ITEM, Schema.QUALITY, version, false));
    return simulation
        .world
        .await(node.staging().write(configurationOn(node), origin, List.of(put)))
        .getFirst()
        .outcome();
  }

  private Node nodeOn(SimulatedNode machine) {
    return requireNonNull(simulation.cluster.nodeOn(machine));
  }

  private static Configuration configurationOn(Node node) {
    return requireNonNull(requireNonNull(node.control().view().map()).configuration());
  }
}
