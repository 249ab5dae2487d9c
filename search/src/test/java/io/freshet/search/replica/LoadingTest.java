package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadingTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");

  private record OneMap(ClusterMap map) implements ClusterView {
    @Override
    public void watch(Consumer<ClusterMap> listener) {
      listener.accept(map);
    }
  }

  private final World world = new World(1);
  private final Environment env = world.node("a").environment();

  @Test
  void nodeLoadsUntilItsIndexIsOpenAndHasReachedTheCut(@TempDir Path folder) {
    List<NodeId> here = List.of(env.self());
    List<Placement> shards = List.of(new Placement(0, 0, here, here, here));
    ClusterMap map = new ClusterMap(1, "", new TreeMap<>(), shards, CONFIGURATION, new TreeMap<>());
    try (ShardIndexes indexes = new ShardIndexes(folder, 64 << 20)) {
      SearchReplicas replicas = new SearchReplicas(env, new OneMap(map), indexes, (_, _) -> {});
      assertThat(replicas.loading().isOpening()).isTrue();
      world.runFor(Duration.ofSeconds(1));
      assertThat(replicas.loading().isOpening()).isFalse();

      publish(1, 2);
      assertThat(replicas.loading().behind()).containsExactly(0);
      publish(2, 2);
      assertThat(replicas.loading().behind()).isEmpty();
      world.await(replicas.close());
    }
  }

  private void publish(long through, long cut) {
    Publication publication =
        Publication.newBuilder()
            .setIndex(CONFIGURATION.index())
            .setCut(cut)
            .setGeneration(
                Generation.newBuilder().setAfter(through - 1).setThrough(through).setAsOf(through))
            .build();
    world.await(
        env.rpc().call(env.self(), ReplicaMethods.PUBLISH, publication, Duration.ofSeconds(5)));
  }
}
