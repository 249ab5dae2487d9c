package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private final StagingCluster cluster =
      new StagingCluster(1, "owner: catalog\ngroups: {catalog: {fields: {title: text}}}");

  /** One write to many items, so that it needs every shard's leader. */
  private List<WriteResult> writeToAllShards(Origin origin, long version) {
    List<Change.Put> puts =
        IntStream.range(0, 60)
            .mapToObj(item ->
                new Change.Put(ItemId.of("item-" + item), 0, Version.of(version), Fields.of("rye")))
            .toList();
    return cluster.world.await(cluster.staging().write(cluster.configuration(), origin, puts));
  }

  @BeforeEach
  void letEachNodeLeadItsShard() {
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(shard -> cluster.world.await(cluster.staging().status(shard)).leader()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aLeaderThatOnlyThisNodeCannotReachIsReachedThroughAFollower() {
    cluster.world.network().partition(List.of(cluster.node(0).id()), List.of(cluster.node(1).id()));

    for (long version = 1; version < 10; version++) {
      assertThat(writeToAllShards(Origin.live("test"), version))
          .noneMatch(result -> result.outcome().isFailure());
    }
    assertThat(cluster.world.await(cluster.staging().fence()).sequences()).hasSize(3);
  }

  @Test
  void onlyTheFirstCallWaitsAtACutLink() {
    cluster.world.network().partition(List.of(cluster.node(0).id()), List.of(cluster.node(1).id()));
    Duration cutAt = cluster.world.now();
    for (long version = 1; version <= 20; version++) {
      assertThat(writeToAllShards(Origin.bulk("job"), version))
          .noneMatch(result -> result.outcome().isFailure());
    }
    assertThat(cluster.world.now().minus(cutAt)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void bulkRowsDoNotWaitOutTheirTimeoutAtAFrozenLeader() {
    cluster.node(1).pause();
    Duration frozenAt = cluster.world.now();

    assertThat(writeToAllShards(Origin.bulk("job"), 1))
        .noneMatch(result -> result.outcome().isFailure());
    assertThat(cluster.world.now().minus(frozenAt)).isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void aWriteThatLandedIsNotCalledThrottledWhenItsRepeatIsRefused() {
    Change.Put put = new Change.Put(ItemId.of("slow"), 0, Version.of(1), Fields.of("rye"));
    NodeId leader =
        cluster.world.await(cluster.staging().status(cluster.map().shardOf(put.id()))).leader();
    IntStream.range(0, 3)
        .mapToObj(cluster::node)
        .filter(node -> !node.id().equals(leader))
        .forEach(node -> node.disk().hang());

    CompletableFuture<List<WriteResult>> answer =
        cluster.staging().write(cluster.configuration(), Origin.live("test"), List.of(put));
    cluster.world.runFor(Duration.ofSeconds(4));
    IntStream.range(0, 3).forEach(node -> cluster.node(node).disk().heal());

    assertThat(cluster.world.await(answer).getFirst().outcome()).isEqualTo(Outcome.UNAVAILABLE);
    assertThat(
            cluster
                .world
                .await(
                    cluster
                        .staging()
                        .write(cluster.configuration(), Origin.live("test"), List.of(put)))
                .getFirst()
                .outcome())
        .isEqualTo(Outcome.DUPLICATE);
  }
}
