package io.freshet.search.index.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnsTest {
  private final Columns columns = new Columns();
  private final Column column = columns.column("a");

  @Test
  void aWatchHearsOfEachChangeOnceItIsSet() {
    columns.addItem();
    columns.addItem();
    column.set(0, -1);
    List<String> heard = new ArrayList<>();
    column.watch((item, before, after) -> heard.add(item + ": " + before + " to " + after));
    column.set(0, 5);
    column.set(0, 5);
    column.set(1, 7);
    column.watch(null);
    column.set(1, 8);
    assertThat(heard).containsExactly("0: -1 to 5", "1: 0 to 7");
  }

  @Test
  void aCheckpointHoldsItsSnapshotWhateverChangedSince() throws IOException {
    int items = 10_000;
    Random random = new Random(1);
    List<Column> saved = List.of(column, columns.column("b"), columns.column("blank"));
    long[][] expected = new long[saved.size()][items];
    for (int item = 0; item < items; item++) {
      columns.addItem();
      // Each page has another width.
      expected[0][item] = random.nextLong() >>> (item / 4096 * 27);
      expected[1][item] = 7;
      saved.get(0).set(item, expected[0][item]);
      saved.get(1).set(item, expected[1][item]);
    }
    IOSupplier<Columns> copy = throughCheckpoint(columns.snapshot());
    Column later = columns.column("later");
    for (int change = 0; change < 50_000; change++) {
      int item = random.nextBoolean() ? 0 : random.nextInt(columns.addItem());
      (change % 4 == 0 ? later : saved.get(change % 3)).set(item, change);
    }

    Columns read = copy.get();
    assertThat(read.items()).isEqualTo(items);
    assertThat(Stream.of("a", "b", "blank").map(name -> values(read, name)))
        .containsExactly(expected);
  }

  @Test
  void memoryFollowsTheValuesHeld() {
    int items = 200_000;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    long empty = columns.bytes();
    for (int item = 0; item < items; item += 4000) {
      column.set(item, 5);
    }
    assertThat(columns.bytes() - empty).isLessThan(50 * 50);
    IntStream.range(0, items).forEach(item -> column.set(item, -1 - item));
    assertThat(columns.bytes() - empty).isLessThan(9L * items);
    IntStream.range(0, items).filter(item -> item % 100 > 0).forEach(item -> column.set(item, 0));
    assertThat(columns.bytes() - empty).isLessThan(100L * (items / 100));
    IntStream.range(0, items).forEach(item -> column.set(item, 0));
    assertThat(columns.bytes()).isEqualTo(empty);
    assertThat(column.isEmpty()).isTrue();
  }

  /** A node's reserve is a fifth of what its items may take, and pages fill at the same pace. */
  @Test
  void oneMoreValueGrowsAPageByAnEighthAtMost() {
    int items = 12 * 4096;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    long empty = columns.bytes();
    Random random = new Random(4);
    for (int item = 0; item < items; item++) {
      long before = columns.bytes() - empty;
      column.set(item, random.nextLong());
      assertThat(columns.bytes() - empty - before).isLessThanOrEqualTo(48 + before / 8);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 200, 1 << 20})
  void oneEditGrowsAPageOfCloseValuesByLittle(int spread) {
    int items = 4096;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    long empty = columns.bytes();
    Random random = new Random(5);
    IntStream.range(0, items).forEach(item -> column.set(item, 1 + random.nextInt(spread)));
    for (int item = 0; item < items; item++) {
      long before = columns.bytes() - empty;
      column.set(item, random.nextLong());
      assertThat(columns.bytes() - empty - before).isLessThanOrEqualTo(48 + before / 4);
    }
    assertThat(columns.bytes() - empty).isLessThanOrEqualTo((long) Long.BYTES * items);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void outliersThatAreDeletedOrEditedBackGiveTheirHeapBack(long replacement) {
    IntStream.range(0, 4096).forEach(_ -> columns.addItem());
    IntStream.range(0, 4096).forEach(item -> column.set(item, 1));
    long before = columns.bytes();
    long[] far = new Random(7).longs(1000).toArray();
    IntStream.range(0, 1000).forEach(item -> column.set(item, far[item]));
    long taken = columns.bytes() - before;

    IntStream.range(0, 500).forEach(item -> column.set(item, replacement));

    assertThat(columns.bytes() - before).isLessThan(taken * 2 / 3);
    for (int item = 0; item < 4096; item++) {
      assertThat(column.get(item))
          .isEqualTo(item < 500 ? replacement : item < 1000 ? far[item] : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 200, 50_000, 1 << 20})
  void snapshotsAndCheckpointsHoldWhileOutliersComeAndGo(int spread) throws IOException {
    int items = 6000;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    Random random = new Random(6);
    long[] model = random.longs(items, 1000, 1000 + spread).toArray();
    IntStream.range(0, items).forEach(item -> column.set(item, model[item]));
    for (double share : new double[] {0.001, 0.01, 0.01, 0, 0.05, 0.002, 0.2, 0.6, 0}) {
      long[] before = model.clone();
      Snapshot snapshot = columns.snapshot();
      IOSupplier<Columns> copy = throughCheckpoint(snapshot);
      for (int change = 0; change < 3 * items; change++) {
        int item = random.nextInt(items);
        long usual = change % 9 == 0 ? 0 : 1000 + random.nextInt(spread);
        model[item] = random.nextDouble() < share ? random.nextLong() >> random.nextInt(64) : usual;
        column.set(item, model[item]);
      }
      assertThat(values(columns, "a")).isEqualTo(model);
      assertThat(IntStream.range(0, items).mapToLong(column.at(snapshot)::get).toArray())
          .isEqualTo(before);

      assertThat(values(copy.get(), "a")).isEqualTo(before);
      snapshot.release();
      columns.forgetReleased();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000, -40, Long.MIN_VALUE, Long.MAX_VALUE - 70, 1L << 32})
  void closeValuesTakeFewBitsAndAPageWidensForAnyOther(long from) {
    int items = 4096;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    long empty = columns.bytes();
    Random random = new Random(3);
    long[] model = new long[items];
    for (int bits = 0; bits < Long.SIZE; bits++) {
      long[] before = model.clone();
      Snapshot snapshot = columns.snapshot();
      for (int change = 0; change < items; change++) {
        int item = random.nextInt(items);
        model[item] = change % 9 == 0 ? 0 : from + (random.nextLong() & ((1L << bits) - 1));
        column.set(item, model[item]);
      }
      assertThat(values(columns, "a")).isEqualTo(model);
      assertThat(IntStream.range(0, items).mapToLong(column.at(snapshot)::get).toArray())
          .isEqualTo(before);
      if (bits == 5) {
        assertThat(columns.bytes() - empty).isLessThan(3L * items);
      }
      snapshot.release();
      columns.forgetReleased();
    }
  }

  @Test
  void snapshotsAndCheckpointsHoldWhilePagesFillAndEmpty() throws IOException {
    int items = 6000;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    Random random = new Random(2);
    long[] model = new long[items];
    for (double share : new double[] {0.001, 0.05, 0.2, 1, 0.3, 0.06, 0.002, 0, 0.1}) {
      long[] before = model.clone();
      Snapshot snapshot = columns.snapshot();
      IOSupplier<Columns> copy = throughCheckpoint(snapshot);
      for (int change = 0; change < 12 * items; change++) {
        int item = random.nextInt(items);
        model[item] = random.nextDouble() < share ? random.nextLong() >> random.nextInt(64) : 0;
        column.set(item, model[item]);
      }
      assertThat(values(columns, "a")).isEqualTo(model);
      assertThat(IntStream.range(0, items).mapToLong(column.at(snapshot)::get).toArray())
          .isEqualTo(before);

      assertThat(values(copy.get(), "a")).isEqualTo(before);
      snapshot.release();
      columns.forgetReleased();
    }
  }

  private IOSupplier<Columns> throughCheckpoint(Snapshot snapshot) {
    ByteWriter shape = new ByteWriter(0);
    ColumnFormat.writeShape(columns, shape);
    List<Integer> pages = IntStream.range(0, columns.pages()).boxed().toList();
    IOConsumer<DataOutput> saver = ColumnFormat.saver(columns, snapshot, pages, () -> {});
    return () -> {
      ByteBuffersDataOutput out = new ByteBuffersDataOutput();
      saver.accept(out);
      Columns read = new Columns();
      ColumnFormat.readShape(new ByteReader(shape.toByteArray()), read);
      ColumnFormat.read(out.toDataInput(), read, pages.size(), new BitSet());
      read.endRestoring();
      return read;
    };
  }

  private static long[] values(Columns from, String name) {
    return IntStream.range(0, from.items()).mapToLong(from.column(name)::get).toArray();
  }

  @Test
  void aReaderNeverBelievesAPageThatWasFreedAndUsedAgain() throws Exception {
    int items = 4096;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    Column other = columns.column("other");
    column.set(7, 42);
    Column.Reader view = column.at(columns.snapshot());
    AtomicBoolean isOver = new AtomicBoolean();
    try (ExecutorService reader = Executors.newSingleThreadExecutor()) {
      Future<?> reads =
          reader.submit(() -> {
            int[] same = IntStream.generate(() -> 7).limit(2000).toArray();
            long[] values = new long[same.length];
            while (!isOver.get()) {
              view.get(same, same.length, values);
              assertThat(Arrays.stream(values).allMatch(value -> value == 42)).isTrue();
            }
          });
      for (int round = 1; round < 2000; round++) {
        for (int item = 8; item < 60; item++) {
          column.set(item, round % 2L * -item);
          other.set(item - 1, round % 2L * item);
        }
      }
      isOver.set(true);
      reads.get();
    }
  }

  @Test
  void aSnapshotOutlastsItsColumns() {
    column.set(columns.addItem(), 42);
    Snapshot snapshot = columns.snapshot();
    columns.close();
    assertThat(column.at(snapshot).get(0)).isEqualTo(42);
    snapshot.release();
    assertThat(column.get(0)).as("its memory has been given back").isZero();
  }

  @Test
  void aReaderSeesItsSnapshotWhileTheSameItemsAreRewritten() throws Exception {
    int items = 64;
    IntStream.range(0, items).forEach(_ -> columns.addItem());
    int[] ordinals = IntStream.range(0, items).toArray();
    long round = 0;
    try (ExecutorService reader = Executors.newSingleThreadExecutor()) {
      for (int trial = 0; trial < 300; trial++) {
        Snapshot snapshot = columns.snapshot();
        long expected = round;
        Future<?> reads =
            reader.submit(() -> {
              long[] values = new long[items];
              for (int pass = 0; pass < 5; pass++) {
                column.at(snapshot).get(ordinals, values.length, values);
                assertThat(values).containsOnly(expected);
                assertThat(column.at(snapshot).get(pass)).isEqualTo(expected);
              }
              snapshot.release();
            });
        for (int left = 500; left > 0 && !reads.isDone(); left--) {
          round++;
          for (int ordinal : ordinals) {
            column.set(ordinal, round);
          }
          columns.forgetReleased();
        }
        reads.get();
      }
    }
  }

  @Test
  void theMostFieldsOfAConfigurationFitEvenAfterRenames() {
    int most = 3 * 6 * 64 * 256;
    IntStream.range(1, most).forEach(id -> columns.column("c" + id));
    Column far = columns.column("c" + (4 << 16));
    columns.addItem();
    column.set(0, 1);
    far.set(0, 2);
    Snapshot before = columns.snapshot();
    far.set(0, 3);
    column.set(0, 4);
    far.set(0, 5);

    assertThat(column.at(before).get(0)).isEqualTo(1);
    assertThat(far.at(before).get(0)).isEqualTo(2);
  }
}
