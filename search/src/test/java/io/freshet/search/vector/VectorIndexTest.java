package io.freshet.search.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.upkeep.Buffers;
import io.freshet.search.index.upkeep.DiskRoom;
import io.freshet.search.index.upkeep.Lanes;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restarts, damage and the disk are tested with the rest of the index, in IndexRecoveryTest. */
class VectorIndexTest {
  private static final FieldRef FIELD = new FieldRef(3, 1);
  private static final int ITEMS = 20_000;
  private static final int WRITES_PER_UPKEEP = 500;

  private final Random random = new Random(5);
  private final Map<Integer, float[]> model = new HashMap<>();
  private final Columns columns = new Columns();
  private final Retired retired = new Retired(columns, Runnable::run);
  private VectorIndex index;
  private SectionSketches.Shelf shelf = SectionSketches.Shelf.NONE;

  /** Kinds of data that each break some simpler index. */
  enum Shape {
    UNSTRUCTURED,
    CLUSTERED,
    MORE_TOPICS_THAN_CLUSTERS,
    ALL_POSITIVE,
    SPARSE,
    THREE_DIMENSIONS,
    TWELVE_DIMENSIONS;

    float[] draw(Random random) {
      float[] vector =
          new float[this == THREE_DIMENSIONS ? 3 : this == TWELVE_DIMENSIONS ? 12 : 100];
      Random topic = new Random(random.nextInt(this == CLUSTERED ? 30 : 900));
      for (int i = 0; i < vector.length; i++) {
        vector[i] =
            switch (this) {
              case UNSTRUCTURED, THREE_DIMENSIONS, TWELVE_DIMENSIONS ->
                  (float) random.nextGaussian();
              case CLUSTERED -> (float) (topic.nextGaussian() + 0.2 * random.nextGaussian());
              case MORE_TOPICS_THAN_CLUSTERS ->
                  (float) (topic.nextGaussian() + 0.7 * random.nextGaussian());
              case ALL_POSITIVE -> 2 + random.nextFloat();
              case SPARSE -> i == 0 || random.nextInt(20) == 0 ? random.nextFloat() + 0.01f : 0;
            };
      }
      return vector;
    }
  }

  private Path folder;
  private int leastLogBytes = 200_000;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    this.folder = folder;
    Lanes lanes =
        new Lanes(Runnable::run, Runnable::run, Runnable::run, Runnable::run, Runnable::run);
    index =
        new VectorIndex(
            new Workspace(
                folder,
                columns,
                lanes,
                new DiskRoom(() -> Long.MAX_VALUE, () -> 0),
                retired,
                new Buffers(() -> leastLogBytes),
                () -> 0,
                () -> Long.MAX_VALUE));
    index.open(null);
    IntStream.range(0, ITEMS).forEach(_ -> columns.addItem());
  }

  @AfterEach
  void close() throws IOException {
    IOUtils.close(index, retired);
  }

  @ParameterizedTest
  @EnumSource
  void recallOfTwentyStaysHighUnderChurnAndFilters(Shape shape) throws IOException {
    churn(shape, ITEMS, 60_000);
    assertThat(index.rewrites()).isPositive();
    for (int oneIn : new int[] {1, 20, 300}) {
      assertThat(recall(shape, ordinal -> ordinal % oneIn == 0)).isGreaterThanOrEqualTo(0.95);
    }
    Map<Object, SectionSketches> copies = new HashMap<>();
    shelf = (key, copy) -> copies.computeIfAbsent(key, _ -> copy.get());
    for (int oneIn : new int[] {1, 3}) {
      assertThat(recall(shape, ordinal -> ordinal % oneIn == 0)).isGreaterThanOrEqualTo(0.95);
    }
    assertThat(shape != Shape.UNSTRUCTURED || !copies.isEmpty()).isTrue();
  }

  @Test
  void vectorsUnlikeThoseThatTheClustersCameFromAreFound() throws IOException {
    churn(Shape.CLUSTERED, ITEMS, 40_000);
    churn(Shape.MORE_TOPICS_THAN_CLUSTERS, ITEMS, 8000);
    for (Shape target : List.of(Shape.MORE_TOPICS_THAN_CLUSTERS, Shape.UNSTRUCTURED)) {
      assertThat(recall(target, _ -> true)).isGreaterThanOrEqualTo(0.95);
    }
  }

  @Test
  void aFilterThatRejectsEveryNearVectorStillGetsItsNearest() throws IOException {
    churn(Shape.CLUSTERED, ITEMS, 40_000);
    for (int query = 0; query < 10; query++) {
      float[] target = Shape.CLUSTERED.draw(random);
      IntPredicate far =
          ordinal ->
              model.containsKey(ordinal) && VectorUtil.cosine(model.get(ordinal), target) < 0.5;
      assertThat(recalled(target, far)).isGreaterThanOrEqualTo(17);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CLUSTERED", "UNSTRUCTURED"})
  void aSearchOfShortReachFindsWhatIsAboveItsFloor(Shape shape) throws IOException {
    churn(shape, ITEMS, 30_000);
    int above = 0;
    int recalled = 0;
    for (int query = 0; query < 90; query++) {
      int oneIn = new int[] {1, 5, 20}[query % 3];
      IntPredicate filter = ordinal -> ordinal % oneIn == 0;
      float[] target = shape.draw(random);
      VectorScan scan = new VectorScan(FIELD, target, 20, Boosting.NONE);
      scan.add(0, index.view(columns.snapshot()), SlotSections.ALL, new Only(ITEMS, filter));
      scan.stayWithin(_ -> 4 * oneIn);
      List<Integer> found = scan.bestFirst().stream().map(VectorScan.Candidate::ordinal).toList();
      assertThat(found).doesNotHaveDuplicates().allMatch(filter::test);
      assertThat(scan.floor()).isFinite();
      for (int near : nearest(model.keySet().stream().filter(filter::test), target)) {
        if (VectorUtil.cosine(model.get(near), target) > scan.floor()) {
          above++;
          recalled += found.contains(near) ? 1 : 0;
        }
      }
    }
    assertThat(above).isBetween(180, 1200);
    assertThat((double) recalled / above).isGreaterThanOrEqualTo(0.95);
  }

  @Test
  void aViewKeepsExactlyItsVectorsWhileTheLogIsSorted() throws IOException {
    churn(Shape.CLUSTERED, ITEMS, 40_000);
    Map<VectorIndex.View, Map<Integer, float[]>> views = new LinkedHashMap<>();
    for (int round = 0; round < 8; round++) {
      churn(Shape.UNSTRUCTURED, ITEMS, 1300);
      views.put(index.view(columns.snapshot()), new HashMap<>(model));
    }
    assertThat(views.keySet())
        .anyMatch(view -> view.kinds.values().iterator().next().store().sorted() != null);
    for (Map.Entry<VectorIndex.View, Map<Integer, float[]>> view : views.entrySet()) {
      assertHolds(view.getKey(), view.getValue());
    }
  }

  @Test
  void aViewKeepsExactlyItsVectorsThroughLaterWritesAndMerges() throws IOException {
    Map<VectorIndex.View, Map<Integer, float[]>> views = new LinkedHashMap<>();
    for (int round = 0; round < 12; round++) {
      churn(round % 3 == 2 ? Shape.TWELVE_DIMENSIONS : Shape.UNSTRUCTURED, 6000, 1700);
      views.put(index.view(columns.snapshot()), new HashMap<>(model));
    }
    for (Map.Entry<VectorIndex.View, Map<Integer, float[]>> view : views.entrySet()) {
      assertHolds(view.getKey(), view.getValue());
    }
  }

  @Test
  void manyVectorsAreMergedInPartsOfABoundedSize() throws IOException {
    leastLogBytes = 4000;
    Map<VectorIndex.View, Map<Integer, float[]>> views = new LinkedHashMap<>();
    for (int round = 0; round < 6; round++) {
      churn(Shape.CLUSTERED, ITEMS, 7100);
      views.put(index.view(columns.snapshot()), new HashMap<>(model));
    }
    for (Map.Entry<VectorIndex.View, Map<Integer, float[]>> view : views.entrySet()) {
      assertHolds(view.getKey(), view.getValue());
    }
    for (int minute = 0; minute < 60; minute++) {
      index.upkeep(Duration.ofMinutes(minute).toNanos());
    }
    List<Run> runs = index.view(columns.snapshot()).kinds.values().iterator().next().store().runs();
    assertThat(runs).hasSizeBetween(7, 14).allMatch(run -> run.size() < 2500);
    assertThat(runs.stream().map(Run::clusters).distinct()).hasSize(1);
    assertThat(runs.stream().mapToInt(run -> run.current).sum()).isEqualTo(model.size());
    for (int oneIn : new int[] {1, 20, 300}) {
      assertThat(recall(Shape.CLUSTERED, item -> item % oneIn == 0)).isGreaterThanOrEqualTo(0.95);
    }
  }

  @Test
  void aSearchOfSomeSectionsReadsLittleAndMissesNoItemThatItsViewHasThere() throws IOException {
    Column masks = columns.column("category");
    Map<VectorIndex.View, List<Integer>> views = new LinkedHashMap<>();
    long wanted = 1L << 3 | 1L << 62;
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < (round == 0 ? 10 * ITEMS : 300); i++) {
        int ordinal = random.nextInt(ITEMS);
        masks.set(ordinal, 1L << random.nextInt(64) | (i % 50 == 0 ? 1L << 3 : 0));
        index.noteChanged(masks, ordinal);
      }
      churn(Shape.UNSTRUCTURED, ITEMS, round == 0 ? 30_000 : 200);
      index.upkeep(Duration.ofMinutes(round + 1).toNanos());
      index.upkeep(Duration.ofMinutes(round + 1).toNanos());
      index.divideBy(masks);
      views.put(
          index.view(columns.snapshot()),
          model.keySet().stream()
              .filter(item -> (masks.get(item) & wanted) != 0)
              .sorted()
              .toList());
    }

    for (Map.Entry<VectorIndex.View, List<Integer>> view : views.entrySet()) {
      VectorScan scan =
          new VectorScan(FIELD, Shape.UNSTRUCTURED.draw(random), ITEMS, Boosting.NONE);
      scan.add(0, view.getKey(), wanted, new Only(ITEMS, _ -> true));
      assertThat(scan.bestFirst().stream().map(VectorScan.Candidate::ordinal))
          .hasSizeLessThan(ITEMS / 4)
          .containsAll(view.getValue());
    }
  }

  /** Sketches misjudge a vector that lies near one axis of the codes' rotation. */
  @Test
  void scanThatMissesNoneFindsTheSameHoweverManyAreWanted() throws IOException {
    int dimensions = 512;
    float[] topic = new float[dimensions];
    IntStream.range(0, dimensions).forEach(i -> topic[i] = random.nextBoolean() ? 5 : -5);
    List<float[]> axes = IntStream.range(0, 20).mapToObj(n -> axis(n, dimensions)).toList();
    for (int item = 0; item < 12_000; item++) {
      float[] noise = new float[dimensions];
      IntStream.range(0, dimensions).forEach(i -> noise[i] = random.nextInt(-9, 10));
      index.put(
          FIELD,
          item,
          item % 600 == 1
              ? moved(noise, axes.get(item / 600), 160)
              : moved(noise, topic, item % 15 == 0 ? 1.3f * item / 12_000 : 0));
      if (item % WRITES_PER_UPKEEP == 0) {
        index.upkeep(0);
      }
    }
    VectorIndex.View view = index.view(columns.snapshot());
    for (float[] axis : axes) {
      List<List<Integer>> found = new ArrayList<>();
      for (int wanted : new int[] {100, ITEMS}) {
        VectorScan scan = new VectorScan(FIELD, moved(topic, axis, 113), wanted, Boosting.NONE);
        scan.missNone();
        scan.add(0, view, SlotSections.ALL, new Only(ITEMS, _ -> true));
        found.add(scan.bestFirst().stream().limit(100).map(VectorScan.Candidate::ordinal).toList());
      }
      assertThat(found.getFirst()).hasSameElementsAs(found.getLast());
    }
  }

  private static float[] moved(float[] vector, float[] direction, float distance) {
    float[] moved = vector.clone();
    IntStream.range(0, moved.length).forEach(i -> moved[i] += distance * direction[i]);
    return moved;
  }

  /** The vector of length 1 that the rotation turns into this axis. */
  private static float[] axis(int number, int dimensions) {
    Random ofCodes = new Random(0x5EED);
    int[] signs =
        IntStream.range(0, 2 * dimensions).map(_ -> ofCodes.nextBoolean() ? 1 : -1).toArray();
    float[] values = new float[dimensions];
    values[number] = 1f / dimensions;
    for (int round = 1; round >= 0; round--) {
      float[] turned = new float[dimensions];
      for (int i = 0; i < dimensions; i++) {
        for (int j = 0; j < dimensions; j++) {
          turned[i] +=
              signs[round * dimensions + i]
                  * (Integer.bitCount(i & j) % 2 == 0 ? values[j] : -values[j]);
        }
      }
      values = turned;
    }
    return values;
  }

  @Test
  void copiesOfSectionsGiveWhatTheRunsGiveWhileItemsChangeSections() throws IOException {
    Column masks = columns.column("category");
    IntStream.range(0, ITEMS).forEach(item -> masks.set(item, 1L << item % 16));
    churn(Shape.UNSTRUCTURED, ITEMS, 30_000);
    Map<Object, SectionSketches> copies = new HashMap<>();
    for (int round = 0; round < 20; round++) {
      long wanted = 1L | 1L << round % 3;
      float[] target = model.get(Iterables.get(model.keySet(), 7 * round));
      for (int near : nearest(model.keySet().stream(), target).stream().limit(5).toList()) {
        masks.set(near, 1L << round % 3);
        index.noteChanged(masks, near);
      }
      index.upkeep(Duration.ofMinutes(round + 1).toNanos());
      index.divideBy(masks);
      List<Set<Integer>> found = new ArrayList<>();
      for (SectionSketches.Shelf shelf :
          List.of(
              SectionSketches.Shelf.NONE,
              (key, copy) -> copies.computeIfAbsent(key, _ -> copy.get()))) {
        VectorScan scan = new VectorScan(FIELD, target, 20, Boosting.NONE);
        scan.keepCopiesOn(shelf);
        scan.missNone();
        scan.add(0, index.view(columns.snapshot()), wanted, new Only(ITEMS, _ -> true));
        List<Integer> best =
            scan.bestFirst().stream().limit(20).map(VectorScan.Candidate::ordinal).toList();
        assertThat(best).hasSize(20).doesNotHaveDuplicates();
        found.add(Set.copyOf(best));
      }
      assertThat(found.getLast()).isEqualTo(found.getFirst());
    }
    assertThat(copies).isNotEmpty();
  }

  @Test
  void aFloorFromOtherSectionsHidesNothingAboveIt() throws IOException {
    Column masks = columns.column("category");
    IntStream.range(0, ITEMS).forEach(item -> masks.set(item, 1L << item % 60));
    churn(Shape.CLUSTERED, ITEMS, 30_000);
    index.upkeep(Duration.ofMinutes(1).toNanos());
    index.upkeep(Duration.ofMinutes(2).toNanos());
    index.divideBy(masks);
    int above = 0;
    int recalled = 0;
    for (int section = 0; section < 60; section++) {
      long wanted = 1L << section;
      IntPredicate filter = item -> masks.get(item) == wanted;
      float[] target = Shape.CLUSTERED.draw(random);
      VectorScan scan = new VectorScan(FIELD, target, 20, Boosting.NONE);
      scan.add(0, index.view(columns.snapshot()), wanted, new Only(ITEMS, filter));
      // The section's own slots cannot give a floor.
      scan.stayWithin(slots -> slots < ITEMS / 4 ? slots + 1 : 80);
      List<Integer> found = scan.bestFirst().stream().map(VectorScan.Candidate::ordinal).toList();
      for (int near : nearest(model.keySet().stream().filter(filter::test), target)) {
        if (Float.isFinite(scan.floor())
            && VectorUtil.cosine(model.get(near), target) > scan.floor()) {
          above++;
          recalled += found.contains(near) ? 1 : 0;
        }
      }
    }
    assertThat(above).isGreaterThan(30);
    assertThat((double) recalled / above).isGreaterThanOrEqualTo(0.95);
  }

  @Test
  void removingEveryVectorLeavesNoRunAndLaterOnesAreFound() throws IOException {
    int ofEmpty = index.checkpoint().length;
    churn(Shape.UNSTRUCTURED, 3000, 6000);
    assertThat(index.checkpoint()).hasSizeGreaterThan(ofEmpty);
    model.keySet().forEach(ordinal -> index.put(FIELD, ordinal, null));
    model.clear();
    index.upkeep(0);
    index.upkeep(0);
    assertThat(index.checkpoint()).hasSize(ofEmpty);
    churn(Shape.UNSTRUCTURED, 3000, 700);
    assertHolds(index.view(columns.snapshot()), model);
  }

  @Test
  void aMergeGivesDamageNoNewChecksum() throws IOException {
    churn(Shape.CLUSTERED, ITEMS, 40_000);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path run : files.filter(file -> file.toString().endsWith(".run")).toList()) {
        try (FileChannel file = FileChannel.open(run, StandardOpenOption.WRITE)) {
          file.write(ByteBuffer.allocate(64), file.size() / 2);
        }
      }
    }
    assertThatThrownBy(() -> churn(Shape.CLUSTERED, ITEMS, 40_000))
        .hasMessageContaining("checksum failed");
  }

  /** The clusters follow the makers, and say nothing of the subjects. */
  @Test
  void neighboursByWhatTheClustersDoNotCaptureAreFound() throws IOException {
    int makers = 100;
    List<float[]> factors = Stream.generate(() -> noise(1)).limit(makers + 400L).toList();
    for (int ordinal = 0; ordinal < 16_000; ordinal++) {
      float[] vector = noise(0.3f);
      float[] subject = factors.get(makers + random.nextInt(400));
      for (int i = 0; i < vector.length; i++) {
        vector[i] += factors.get(ordinal % makers)[i] + 0.7f * subject[i];
      }
      index.put(FIELD, ordinal, vector);
      model.put(ordinal, vector);
      if (ordinal % WRITES_PER_UPKEEP == 0) {
        index.upkeep(0);
      }
    }
    int fromOtherMakers = 0;
    int bySubjectAlone = 0;
    for (int query = 0; query < 20; query++) {
      int maker = query;
      fromOtherMakers += recalled(model.get(query), ordinal -> ordinal % makers != maker);
      bySubjectAlone += recalled(factors.get(makers + query), _ -> true);
    }
    assertThat(List.of(fromOtherMakers, bySubjectAlone)).allMatch(recalled -> recalled >= 380);
  }

  private float[] noise(float size) {
    float[] vector = new float[256];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = size * (float) random.nextGaussian();
    }
    return vector;
  }

  private void churn(Shape shape, int items, int writes) throws IOException {
    for (int i = 1; i <= writes; i++) {
      int ordinal = random.nextInt(items);
      float[] vector = random.nextInt(20) == 0 ? null : shape.draw(random);
      index.put(FIELD, ordinal, vector);
      model.compute(ordinal, (_, _) -> vector);
      if (i % WRITES_PER_UPKEEP == 0) {
        index.upkeep(0);
      }
    }
  }

  /** The view lists each item once, and at the angle of the vector that it had then. */
  private void assertHolds(VectorIndex.View view, Map<Integer, float[]> held) throws IOException {
    float[] target = Shape.UNSTRUCTURED.draw(random);
    VectorScan scan = new VectorScan(FIELD, target, ITEMS, Boosting.NONE);
    scan.add(0, view, SlotSections.ALL, new Only(ITEMS, _ -> true));
    List<VectorScan.Candidate> all = scan.bestFirst();
    assertThat(all.stream().map(VectorScan.Candidate::ordinal).sorted().toList())
        .isEqualTo(
            held.keySet().stream()
                .filter(item -> held.get(item).length == target.length)
                .sorted()
                .toList());
    for (VectorScan.Candidate found : all) {
      assertThat(found.highestScore() - VectorUtil.cosine(held.get(found.ordinal()), target))
          .isBetween(-0.002f, 0.01f);
    }
  }

  private double recall(Shape targets, IntPredicate filter) throws IOException {
    int recalled = 0;
    for (int query = 0; query < 20; query++) {
      recalled += recalled(targets.draw(random), filter);
    }
    return recalled / 400.0;
  }

  private int recalled(float[] target, IntPredicate filter) throws IOException {
    VectorScan scan = new VectorScan(FIELD, target, 20, Boosting.NONE);
    scan.add(0, index.view(columns.snapshot()), SlotSections.ALL, new Only(ITEMS, filter));
    scan.keepCopiesOn(shelf);
    List<Integer> found =
        nearest(scan.bestFirst().stream().map(VectorScan.Candidate::ordinal), target);
    List<Integer> truth = nearest(model.keySet().stream().filter(filter::test), target);
    return (int) found.stream().filter(truth::contains).count();
  }

  private List<Integer> nearest(Stream<Integer> ordinals, float[] target) {
    return ordinals
        .map(ordinal -> Map.entry(ordinal, -VectorUtil.cosine(model.get(ordinal), target)))
        .sorted(
            Map.Entry.<Integer, Float>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .limit(20)
        .map(Map.Entry::getKey)
        .toList();
  }
}
