package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RehearsalTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(7, folder, 1, 1, 1);
    cluster.commit(IntStream.range(0, 20).mapToObj(this::item).toList());
  }

  private ItemRecord item(int number) {
    return cluster.record(
        "i" + number,
        Map.of(
            "catalog.title",
            "green \"tea\" -cup no. " + number,
            "catalog.note",
            "not indexed",
            "tags.tags",
            List.of("hot", "drink"),
            "counts.views",
            (long) number,
            "counts.quality",
            0.5,
            "embedding.vector",
            new float[] {1, number}));
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void madeUpSearchesAreValidAndOfEveryKind() {
    SampleSearches searches =
        new SampleSearches(
            TestCluster.CONFIGURATION, List.copyOf(cluster.records.values()), new Random(1));
    Set<String> keys = new TreeSet<>();
    for (int i = 0; i < 100; i++) {
      JsonNode search = searches.next();
      assertThat(cluster.search(cluster.gateway(), search).has("hits")).isTrue();
      keys.addAll(search.propertyNames());
    }
    assertThat(keys).containsExactly("boost", "filter", "q", "sort", "vector");
  }

  @Test
  void itWaitsForALargeIndexAndThenEnds() {
    TestCluster.Node node = cluster.nodes.getFirst();
    AtomicLong items = new AtomicLong(199_999);
    new Rehearsal(node.process.environment().loop(), node.server, node.queries, items::get).start();
    cluster.world.runFor(Duration.ofMinutes(1));
    assertThat(node.server.searches()).isZero();
    IntStream.range(0, 100).forEach(_ -> cluster.search("{}"));
    cluster.world.runFor(Duration.ofMinutes(1));

    items.incrementAndGet();
    cluster.world.runFor(Duration.ofMinutes(5));
    assertThat(node.server.searches()).isBetween(5080L, 5101L);
  }
}
