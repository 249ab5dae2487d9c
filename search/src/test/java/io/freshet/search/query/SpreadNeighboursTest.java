package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each node has too many vectors to compare them all, and ranks only a few of them. */
class SpreadNeighboursTest {
  private static final int NODES = 6;
  private static final int ITEMS = 30_000;

  private final Random random = new Random(3);
  private final Map<String, float[]> vectors = new HashMap<>();

  @Test
  void pagesHoldTheNearestWithTheirExactScoresEvenIfOneNodeHasThemAll(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(3, folder, NODES, NODES, 1)) {
      IntStream.range(0, ITEMS).forEach(item -> vectors.put("i" + item, near(new float[32], 1)));
      float[] crowded = near(new float[32], 1);
      IntStream.range(0, 1000)
          .mapToObj(item -> "crowd" + item)
          .filter(id -> cluster.map().shardOf(ItemId.of(id)) == 2)
          .limit(10)
          .forEach(id -> vectors.put(id, near(crowded, 0.2f)));
      cluster.commit(
          vectors.keySet().stream()
              .map(id -> cluster.record(id, Map.of("embedding.vector", vectors.get(id))))
              .toList());

      assertThat(recalled(cluster, crowded)).isEqualTo(10);
      assertThat(
              IntStream.range(0, 40)
                  .mapToLong(_ -> recalled(cluster, near(new float[32], 1)))
                  .sum())
          .isGreaterThanOrEqualTo(380);
    }
  }

  /** Ids alone need no fetch, so their shards take the exact cosines themselves. */
  @Test
  void cosinesFromTheFetchGiveThePageOfCosinesFromTheShards(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(3, folder, NODES, NODES, 1)) {
      IntStream.range(0, 3000).forEach(item -> vectors.put("i" + item, near(new float[32], 1)));
      List<float[]> targets = new ArrayList<>();
      for (int copies : new int[] {3, 12, 16, 23, 24, 25, 200}) {
        float[] centre = near(new float[32], 1);
        targets.add(near(centre, 0.3f));
        // No code tells these apart, and some are equal.
        for (int copy = 0; copy < copies; copy++) {
          vectors.put(copies + "-" + copy, near(centre, copy % 4 == 0 ? 0 : 0.002f));
        }
      }
      IntStream.range(0, 40).forEach(_ -> targets.add(near(new float[32], 1)));
      cluster.commit(
          vectors.keySet().stream()
              .map(id ->
                  cluster.record(
                      id, Map.of("embedding.vector", vectors.get(id), "catalog.title", id)))
              .toList());

      for (float[] target : targets) {
        String request =
            "{'fields':%%s,'vector':{'field':'embedding.vector','values':%s}}"
                .formatted(Arrays.toString(target));
        JsonNode late = cluster.search(request.formatted("['catalog.title']"));
        JsonNode early = cluster.search(request.formatted("[]"));

        assertThat(ids(late)).hasSize(10).isEqualTo(ids(early));
        assertThat(late.findValues("score")).isEqualTo(early.findValues("score"));
        assertThat(late.findValues("vector")).isEmpty();
      }
    }
  }

  @Test
  void pagesOfWordsWithAVectorFitTogether(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(3, folder, 1, 1, 1, 64 << 20)) {
      cluster.commit(
          IntStream.range(0, ITEMS)
              .mapToObj(item ->
                  cluster.record(
                      "i" + item,
                      Map.of(
                          "embedding.vector",
                          near(new float[64], 1),
                          "catalog.title",
                          "word" + item % 50)))
              .toList());
      for (int query = 0; query < 10; query++) {
        String request =
            "{'q':'word7','fields':[],'vector':{'field':'embedding.vector','values':"
                + Arrays.toString(near(new float[64], 1))
                + "},'offset':%d,'limit':%d}";
        List<String> pages = new ArrayList<>();
        for (int offset = 0; offset < 400; offset += 100) {
          pages.addAll(TestCluster.ids(cluster.search(request.formatted(offset, 100))));
        }
        assertThat(pages).isEqualTo(TestCluster.ids(cluster.search(request.formatted(0, 400))));
      }
    }
  }

  /** A node's floor is then above all that it may show, or far below. */
  @Test
  void pagesAreFullWhenTheFilterRejectsOrFavoursTheNearVectors(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(3, folder, NODES, NODES, 1, 64 << 20)) {
      IntStream.range(0, ITEMS).forEach(item -> vectors.put("i" + item, near(new float[32], 1)));
      Predicate<String> isLive = id -> vectors.get(id)[0] > 1;
      cluster.commit(
          vectors.keySet().stream()
              .map(id ->
                  cluster.record(
                      id,
                      Map.of("embedding.vector", vectors.get(id), "counts.live", isLive.test(id))))
              .toList());

      long recalled = 0;
      for (int i = 0; i < 30; i++) {
        float[] target = near(new float[32], 1);
        target[0] = 8 * (i % 3 - 1);
        recalled += recalled(cluster, target, "{'counts.live':true}", isLive);
        // A filter becomes a bit set at the next change.
        cluster.commit(List.of());
      }

      assertThat(recalled).isGreaterThanOrEqualTo(285);
    }
  }

  @Test
  void anItemIsFoundInItsNewCategoryThoughItsVectorStaysWhereItWas(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(3, folder, 1, 1, 1, 16 << 20)) {
      Map<String, String> categories = new HashMap<>();
      for (int item = 0; item < ITEMS; item++) {
        vectors.put("i" + item, near(new float[32], 1));
        categories.put("i" + item, "c" + item % 20);
      }
      cluster.commit(
          vectors.keySet().stream()
              .map(id ->
                  cluster.record(
                      id,
                      Map.of(
                          "embedding.vector",
                          vectors.get(id),
                          "catalog.category",
                          categories.get(id))))
              .toList());

      long recalled = 0;
      for (int item = 0; item < 60; item++) {
        String id = "i" + item;
        categories.put(id, "c7");
        Cell catalog =
            cluster
                .record(id, Map.of("catalog.category", "c7"))
                .row()
                .cell(TestCluster.CONFIGURATION.groups().getFirst().id());
        ItemRecord old = cluster.records.get(ItemId.of(id));
        cluster.commit(
            List.of(new ItemRecord(old.id(), old.visibility(), old.row().with(catalog))));
        String filter = "{'catalog.category':['c7','c8']}";
        assertThat(
                ids(
                    cluster.search(
                        "{'limit':1,'filter':%s,'vector':{'field':'embedding.vector','values':%s}}"
                            .formatted(filter, Arrays.toString(vectors.get(id))))))
            .containsExactly(id);
        recalled +=
            recalled(
                cluster, vectors.get(id), filter, other -> categories.get(other).matches("c[78]"));
      }
      assertThat(recalled).isGreaterThanOrEqualTo(570);
    }
  }

  private long recalled(TestCluster cluster, float[] target) {
    return recalled(cluster, target, "{}", _ -> true);
  }

  private long recalled(
      TestCluster cluster, float[] target, String filter, Predicate<String> passes) {
    JsonNode page =
        cluster.search(
            "{'limit':10,'filter':%s,'vector':{'field':'embedding.vector','values':%s}}"
                .formatted(filter, Arrays.toString(target)));
    assertThat(ids(page)).hasSize(10).allMatch(passes);
    for (JsonNode hit : page.get("hits")) {
      assertThat(hit.get("score").floatValue())
          .isCloseTo(
              VectorUtil.cosine(vectors.get(hit.get("id").asString()), target), within(2e-6f));
    }
    List<String> shown = ids(page);
    return vectors.keySet().stream()
        .filter(passes)
        .map(id -> Map.entry(id, VectorUtil.cosine(vectors.get(id), target)))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(10)
        .filter(nearest -> shown.contains(nearest.getKey()))
        .count();
  }

  private float[] near(float[] centre, float spread) {
    float[] vector = centre.clone();
    for (int i = 0; i < vector.length; i++) {
      vector[i] += spread * (float) random.nextGaussian();
    }
    return vector;
  }
}
