package io.freshet.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.simulation.Conditions;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataTest {
  private final TestCluster cluster = TestCluster.of(1, 3);
  private final World world = cluster.world;

  private static ByteString text(Object value) {
    return ByteString.copyFromUtf8(value.toString());
  }

  @Test
  void valuesAreListedByPrefixAndOutliveAPowerCut() {
    Metadata writer = cluster.control("n0").metadata();
    List.of("a", "b/1", "b/2", "b/3", "b/4", "c").forEach(key -> writer.put(key, text(key)));
    world.await(writer.delete("b/3"));
    cluster.running().forEach(cluster::restart);
    cluster.settle();

    Metadata reader = cluster.control("n2").metadata();
    assertThat(world.await(reader.count("b/"))).isEqualTo(3);
    assertThat(world.await(reader.list("b/", "", 2)))
        .map(Metadata.Entry::key)
        .containsExactly("b/1", "b/2");
    assertThat(world.await(reader.list("b/", "b/2", 9)))
        .map(Metadata.Entry::value)
        .containsExactly(text("b/4"));
    assertThat(world.await(reader.get("b/3"))).isEmpty();
  }

  @Test
  void compareAndSetCountsExactlyOverABadNetwork() {
    world
        .network()
        .setConditions(Conditions.HEALTHY.withLoss(0.03).withDuplication(0.3).withReordering(0.3));
    List<CompletableFuture<Void>> writers =
        cluster.running().stream()
            .map(name -> increment(cluster.control(name).metadata(), 30))
            .toList();
    writers.forEach(world::await);

    assertThat(world.await(cluster.any().metadata().get("n")).orElseThrow().value())
        .isEqualTo(text(90));
  }

  private static CompletableFuture<Void> increment(Metadata metadata, int times) {
    if (times == 0) {
      return completedFuture(null);
    }
    return metadata
        .get("n")
        .thenCompose(held ->
            metadata.compareAndSet(
                "n",
                held.map(Metadata.Entry::revision).orElse(0L),
                text(
                    held.map(entry -> Long.parseLong(entry.value().toStringUtf8())).orElse(0L)
                        + 1)))
        .thenCompose(won -> increment(metadata, won ? times - 1 : times));
  }

  @Test
  void aLeaderWithAFullDiskIsNotAskedInATightLoop() {
    cluster.running().forEach(name -> world.node(name).disk().fill());
    long before = world.steps();
    cluster.running().forEach(name -> cluster.control(name).metadata().put(name, text(1)));
    world.afterEachStep(() -> assertThat(world.steps() - before).isLessThan(50_000));
    world.runFor(Duration.ofSeconds(5));
  }

  @Test
  void disksThatAreTooFullForShardsStillTakeWrites() {
    for (String fullest : cluster.running()) {
      cluster
          .running()
          .forEach(
              name -> world.node(name).disk().leaveFree(name.equals(fullest) ? 1 << 20 : 10 << 20));
      world.runFor(Duration.ofSeconds(3));
      world.await(cluster.control(fullest).metadata().put(fullest, text(1)));
    }
  }

  @Test
  void aFullTableRefusesNewEntriesButNotUpdatesOrApiKeys() {
    Metadata metadata = cluster.any().metadata();
    ByteString large = ByteString.copyFrom(new byte[256 << 10]);
    assertThatThrownBy(() -> world.await(metadata.put("k", large.concat(text("x")))))
        .isInstanceOf(InvalidInputException.class);
    world.await(metadata.put("checkpoint", text(1)));

    assertThatThrownBy(() ->
            IntStream.range(0, 200).forEach(i -> world.await(metadata.put("letter" + i, large))))
        .hasMessageContaining("metadata is full");
    world.await(metadata.put("checkpoint", large));
    world.await(metadata.put("keys/v1/new", large));
  }
}
