package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import io.freshet.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica that is given the pages of a scan, while its peer is current. */
class LeftBehindTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");
  private static final long HELD = 10;

  record OneMap(ClusterMap map) implements ClusterView {
    @Override
    public void watch(Consumer<ClusterMap> listener) {
      listener.accept(map);
    }
  }

  private final World world = new World(1);
  private final Environment slow = world.node("slow").environment();
  private final Environment peer = world.node("peer").environment();

  @ParameterizedTest
  @CsvSource({"2000000, 1, 2000000", "900000, 1, 10", "2000000, 0, 10"})
  void itStartsOverFromFilesOnlyIfItIsFarBehindAMovingCut(
      long cut, long moved, long expected, @TempDir Path folder) {
    List<NodeId> both = List.of(slow.self(), peer.self());
    TreeMap<NodeId, NodeInfo> nodes = new TreeMap<>();
    both.forEach(id -> nodes.put(id, new NodeInfo(id, Set.of(), "", "", true, false)));
    List<Placement> shards = List.of(new Placement(0, 0, both, both, both));
    ClusterView view =
        new OneMap(new ClusterMap(1, "", nodes, shards, CONFIGURATION, new TreeMap<>()));
    try (ShardIndexes own = new ShardIndexes(folder.resolve("slow"), 64 << 20);
        ShardIndexes others = new ShardIndexes(folder.resolve("peer"), 64 << 20)) {
      SearchReplicas behind = new SearchReplicas(slow, view, own, (_, _) -> {});
      SearchReplicas current = new SearchReplicas(peer, view, others, (_, _) -> {});
      publish(peer, cut, Generation.newBuilder().setThrough(cut).setAsOf(cut));
      long incarnation =
          publish(slow, 0, Generation.newBuilder().setThrough(HELD).setAsOf(HELD)).getIncarnation();
      Generation.Builder page =
          Generation.newBuilder()
              .setAfter(HELD)
              .setThrough(HELD)
              .setAsOf(cut)
              .setIncarnation(incarnation);

      publish(slow, cut - moved, page);
      publish(slow, cut, page);
      world.runFor(Duration.ofSeconds(10));

      assertThat(publish(slow, cut, page).getOldest()).isEqualTo(expected);
      world.await(behind.close());
      world.await(current.close());
    }
  }

  private ReplicaState publish(Environment to, long cut, Generation.Builder generation) {
    Publication publication =
        Publication.newBuilder()
            .setIndex(CONFIGURATION.index())
            .setCut(cut)
            .setGeneration(generation)
            .build();
    return world.await(
        to.rpc().call(to.self(), ReplicaMethods.PUBLISH, publication, Duration.ofSeconds(5)));
  }
}
