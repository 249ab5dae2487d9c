package io.freshet.search.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.VectorIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QuantizedVectorsTest {
  private static final FieldRef FIELD = new FieldRef(3, 1);

  @TempDir private Path folder;
  private final Random random = new Random(5);
  private final Map<Integer, float[]> model = new HashMap<>();

  /** Kinds of data that each break some simpler index. */
  enum Shape {
    UNSTRUCTURED,
    CLUSTERED,
    ALL_POSITIVE,
    SPARSE,
    THREE_DIMENSIONS;

    float[] draw(Random random) {
      float[] vector = new float[this == THREE_DIMENSIONS ? 3 : 100];
      Random topic = new Random(random.nextInt(30));
      for (int i = 0; i < vector.length; i++) {
        vector[i] =
            switch (this) {
              case UNSTRUCTURED, THREE_DIMENSIONS -> (float) random.nextGaussian();
              case CLUSTERED -> (float) (topic.nextGaussian() + 0.2 * random.nextGaussian());
              case ALL_POSITIVE -> 2 + random.nextFloat();
              case SPARSE -> i == 0 || random.nextInt(20) == 0 ? random.nextFloat() + 0.01f : 0;
            };
      }
      return vector;
    }
  }

  @ParameterizedTest
  @EnumSource
  void recallOfTwentyStaysHighUnderChurnAndFilters(Shape shape) throws IOException {
    try (QuantizedVectors index = QuantizedVectors.open(folder, null)) {
      churn(index, shape, 20_000, 60_000);
      VectorIndex.View view = index.openView();
      for (int oneIn : new int[] {1, 20}) {
        IntPredicate filter = ordinal -> ordinal % oneIn == 0;
        int recalled = 0;
        for (int query = 0; query < 20; query++) {
          float[] target = shape.draw(random);
          List<Integer> found = nearest(candidates(view, target, 20, filter), target);
          List<Integer> truth =
              nearest(model.keySet().stream().filter(filter::test).toList(), target);
          recalled += (int) found.stream().filter(truth::contains).count();
        }
        assertThat(recalled / 400.0).isGreaterThanOrEqualTo(0.95);
      }
    }
  }

  @Test
  void aViewKeepsExactlyItsVectorsThroughLaterWritesAndRewrites() throws IOException {
    try (QuantizedVectors index = QuantizedVectors.open(folder, null)) {
      Map<VectorIndex.View, Map<Integer, float[]>> views = new LinkedHashMap<>();
      for (int round = 0; round < 12; round++) {
        churn(index, Shape.UNSTRUCTURED, 3000, 1500);
        views.put(index.openView(), new HashMap<>(model));
      }
      for (Map.Entry<VectorIndex.View, Map<Integer, float[]>> view : views.entrySet()) {
        assertHolds(view.getKey(), view.getValue());
      }
    }
  }

  @Test
  void reopeningGivesTheCheckpointAndNothingLater() throws IOException {
    byte[] saved = null;
    Map<Integer, float[]> checkpointed = Map.of();
    for (int restart = 0; restart < 4; restart++) {
      try (QuantizedVectors index = QuantizedVectors.open(folder, saved)) {
        assertHolds(index.openView(), checkpointed);
        model.clear();
        model.putAll(checkpointed);
        churn(index, Shape.UNSTRUCTURED, 5000, 4000);
        VectorIndex.Checkpoint checkpoint = index.checkpoint();
        checkpointed = new HashMap<>(model);
        churn(index, Shape.UNSTRUCTURED, 5000, 3000);
        saved = checkpoint.save();
        checkpoint.committed();
        index.checkpoint().save();
      }
    }
  }

  @Test
  void churnLeavesTheDiskFlat() throws IOException {
    try (QuantizedVectors index = QuantizedVectors.open(folder, null)) {
      for (int round = 0; round < 10; round++) {
        churn(index, Shape.UNSTRUCTURED, 6000, 10_000);
        VectorIndex.Checkpoint checkpoint = index.checkpoint();
        checkpoint.save();
        checkpoint.committed();
        assertThat(folder.toFile().list()).hasSizeLessThanOrEqualTo(5);
      }
    }
  }

  @Test
  void aDamagedFileIsNoticed() throws IOException {
    byte[] saved;
    try (QuantizedVectors index = QuantizedVectors.open(folder, null)) {
      churn(index, Shape.UNSTRUCTURED, 50, 50);
      saved = index.checkpoint().save();
    }
    Path file = folder.toFile().listFiles()[0].toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> QuantizedVectors.open(folder, saved)).hasMessageContaining("checksum");
  }

  private record Only(IntPredicate amongAll) implements VectorScan.Sieve {
    @Override
    public IntPredicate among(int[] ordinals) {
      return amongAll;
    }
  }

  private void churn(QuantizedVectors index, Shape shape, int items, int writes) {
    for (int i = 0; i < writes; i++) {
      int ordinal = random.nextInt(items);
      float[] vector = random.nextInt(20) == 0 ? null : shape.draw(random);
      index.put(FIELD, ordinal, vector);
      model.compute(ordinal, (_, _) -> vector);
    }
  }

  /** The view lists each item once, and at the angle of the vector that it had then. */
  private void assertHolds(VectorIndex.View view, Map<Integer, float[]> expected)
      throws IOException {
    float[] target = Shape.UNSTRUCTURED.draw(random);
    VectorScan scan = new VectorScan(FIELD, target, 10_000);
    scan.add(0, view, new Only(_ -> true));
    List<VectorScan.Candidate> all = scan.bestFirst();
    assertThat(all.stream().map(VectorScan.Candidate::ordinal).sorted().toList())
        .isEqualTo(expected.keySet().stream().sorted().toList());
    for (VectorScan.Candidate held : all) {
      assertThat(held.highestCosine() - VectorUtil.cosine(expected.get(held.ordinal()), target))
          .isBetween(-0.002f, 0.01f);
    }
  }

  private static List<Integer> candidates(
      VectorIndex.View view, float[] target, int wanted, IntPredicate filter) throws IOException {
    VectorScan scan = new VectorScan(FIELD, target, wanted);
    scan.add(0, view, new Only(filter));
    return scan.bestFirst().stream().map(VectorScan.Candidate::ordinal).toList();
  }

  private List<Integer> nearest(List<Integer> ordinals, float[] target) {
    return ordinals.stream()
        .map(ordinal -> Map.entry(ordinal, -VectorUtil.cosine(model.get(ordinal), target)))
        .sorted(
            Map.Entry.<Integer, Float>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .limit(20)
        .map(Map.Entry::getKey)
        .toList();
  }
}
