package io.freshet.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The staging replicas here take calls, and never answer. */
class GenerationSourceTest implements ClusterView {
  private final World world = new World(1);
  private final List<NodeId> asked = new ArrayList<>();
  private final Set<NodeId> dead = new HashSet<>();
  private final List<NodeId> replicas = List.of(replica("a"), replica("b"), replica("c"));
  private final GenerationSource source =
      new GenerationSource(world.node("assembler").environment(), this, 0, replicas.getFirst());

  @Test
  void aNewLeaderEndsTheWaitForTheFormer() {
    CompletableFuture<FetchReply> call = catchUp();
    source.prefer(replicas.get(1));
    source.giveUpOnSilentReplicas();

    assertThat(call).isCompletedExceptionally();
    assertThat(catchUp()).isNotDone();
    assertThat(asked).containsExactly(replicas.get(0), replicas.get(1));
  }

  @Test
  void aDeadFollowerIsNeitherAskedNorAwaited() {
    dead.add(replicas.get(1));
    world.runUntil(source.fetch(0, 1)::isDone);
    CompletableFuture<FetchReply> call = catchUp();
    assertThat(asked.getLast()).isEqualTo(replicas.get(2));

    dead.add(replicas.get(2));
    source.giveUpOnSilentReplicas();
    assertThat(call).isCompletedExceptionally();
  }

  @Test
  void aLeaderThatOnlyTheControlGroupMissesIsAwaited() {
    dead.add(replicas.getFirst());
    CompletableFuture<FetchReply> call = catchUp();
    source.giveUpOnSilentReplicas();

    assertThat(call).isNotDone();
  }

  private CompletableFuture<FetchReply> catchUp() {
    CompletableFuture<FetchReply> call = source.catchUp(FetchRequest.newBuilder());
    world.runFor(Duration.ofMillis(100));
    return call;
  }

  private NodeId replica(String name) {
    NodeId id = world.node(name).id();
    for (var method : List.of(StagingMethods.FETCH, StagingMethods.CATCH_UP)) {
      world
          .node(name)
          .environment()
          .rpc()
          .serve(
              method,
              (_, _) -> {
                asked.add(id);
                return new CompletableFuture<>();
              });
    }
    return id;
  }

  @Override
  public ClusterMap map() {
    TreeMap<NodeId, NodeInfo> nodes = new TreeMap<>();
    replicas.forEach(
        id -> nodes.put(id, new NodeInfo(id, Set.of(), "", "", !dead.contains(id), false)));
    return new ClusterMap(
        1,
        "",
        nodes,
        List.of(new Placement(0, 0, replicas, replicas, replicas)),
        null,
        new TreeMap<>());
  }

  @Override
  public void watch(Consumer<ClusterMap> listener) {
    throw new UnsupportedOperationException();
  }
}
