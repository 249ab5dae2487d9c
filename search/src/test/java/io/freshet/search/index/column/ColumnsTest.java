package io.freshet.search.index.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private final Columns columns = new Columns();
  private final Column column = columns.column("a");

  @Test
  void changesBetweenSnapshotsAreAllListedOrUnknown() {
    columns.addItem();
    columns.addItem();
    Snapshot first = columns.snapshot();
    int listed = 0;
    for (int changes = 1; changes <= 10_000; changes++) {
      column.set(changes % 2, changes);
      if (changes % 64 <= 1) {
        int[] changed = column.changedBetween(first, columns.snapshot());
        if (changed != null) {
          assertThat(changed)
              .isEqualTo(IntStream.rangeClosed(1, changes).map(n -> n % 2).toArray());
          listed = changes;
        }
      }
    }
    assertThat(listed).isBetween(1000, 9000);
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
                column.at(snapshot).get(ordinals, values, 0);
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
}
