package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.upkeep.Buffers;
import io.freshet.search.index.upkeep.DiskRoom;
import io.freshet.search.index.upkeep.Lanes;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnFilesTest {
  private final Columns columns = new Columns();
  private final Retired retired = new Retired(columns, Runnable::run);
  private ColumnFiles files;
  @TempDir Path folder;

  @BeforeEach
  void open() throws IOException {
    files = filesOf(columns);
    files.open(null);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachCheckpointOpensAsItWasTaken(long seed) throws IOException {
    Random random = new Random(seed);
    for (int round = 0; round < 40; round++) {
      change(random, round, 1 << random.nextInt(15));
      long[][] expected = values(columns);
      ByteWriter description = new ByteWriter(0);
      ColumnFiles.Saving saving = files.checkpoint(description);
      change(random, round, 100);
      finish(saving);

      Columns read = new Columns();
      filesOf(read).open(new ByteReader(description.toByteArray()));
      assertThat(values(read)).isDeepEqualTo(expected);
    }
  }

  @Test
  void aCheckpointCostsWhatChangedAndTheDiskHoldsNoSecondCopy() throws IOException {
    Random random = new Random(4);
    int items = 500_000;
    IntStream.range(0, items)
        .forEach(_ -> columns.column("0").set(columns.addItem(), random.nextLong()));
    finish(files.checkpoint(new ByteWriter(0)));
    File saved = folder.resolve("columns").toFile();
    long whole = (long) Long.BYTES * items;
    for (int checkpoint = 1; checkpoint < 100; checkpoint++) {
      List<File> before = List.of(saved.listFiles());
      random.ints(4000, 0, items).forEach(item -> columns.column("0").set(item, random.nextLong()));
      finish(files.checkpoint(new ByteWriter(0)));

      assertThat(
              Stream.of(saved.listFiles())
                  .filter(file -> !before.contains(file))
                  .mapToLong(File::length)
                  .sum())
          .isBetween(1L, whole / 20);
      assertThat(Stream.of(saved.listFiles()).mapToLong(File::length).sum())
          .isLessThan(whole * 7 / 4);
    }
  }

  private void change(Random random, int round, int cells) {
    IntStream.rangeClosed(0, random.nextInt(1500)).forEach(_ -> columns.addItem());
    for (int left = cells; left > 0; left--) {
      long value = left % 5 == 0 ? 0 : random.nextLong() >> random.nextInt(64);
      columns
          .column("" + random.nextInt(1 + round / 10))
          .set(random.nextInt(columns.items()), value);
    }
  }

  private void finish(ColumnFiles.Saving saving) throws IOException {
    saving.write().run();
    saving.snapshot().release();
    columns.forgetReleased();
    retired.removeBefore(saving.snapshot().number());
  }

  private static long[][] values(Columns of) {
    return Stream.of("0", "1", "2", "3")
        .filter(of::has)
        .map(name -> IntStream.range(0, of.items()).mapToLong(of.column(name)::get).toArray())
        .toArray(long[][]::new);
  }

  private ColumnFiles filesOf(Columns of) {
    Lanes lanes =
        new Lanes(Runnable::run, Runnable::run, Runnable::run, Runnable::run, Runnable::run);
    return new ColumnFiles(
        new Workspace(
            folder,
            of,
            lanes,
            new DiskRoom(() -> Long.MAX_VALUE, () -> 0),
            retired,
            new Buffers(() -> 4096),
            () -> 0,
            () -> Long.MAX_VALUE));
  }
}
