package io.freshet.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;

class ColdRowsTest {
  private static final int ITEMS = 5000;

  @TempDir Path folder;
  private final RocksStores stores = new RocksStores(32 << 20);

  ColdRowsTest() throws IOException {}

  @AfterEach
  void close() {
    stores.close();
  }

  /** It fails if a new release of RocksDB lays its tables out differently. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachRowIsInTheBlockThatIsAskedForAndFewOthersAreAskedFor(boolean isLoaded) throws Exception {
    write(stores.open(folder), IntStream.range(0, ITEMS), 1, isLoaded);
    byte[] content = Files.readAllBytes(onlyTable());
    try (Options options = new Options()) {
      RowBlocks blocks = RowBlocks.read(onlyTable(), options);
      for (int item = 0; item < ITEMS; item++) {
        assertThat(blocks.mayHold(hash(item))).isTrue();
        int block = blocks.blockOf(hash(item));
        byte[] read =
            Arrays.copyOfRange(
                content, (int) blocks.offsetOf(block), (int) blocks.offsetOf(block + 1));
        assertThat(read.length).isLessThan(5000);
        assertThat(Bytes.indexOf(read, row(item, 1))).isNotNegative();
      }
      assertThat(IntStream.range(-ITEMS, 0).filter(item -> blocks.mayHold(hash(item))).count())
          .isLessThan(ITEMS / 100);
    }
  }

  @Test
  void rowsAreTheNewestWhicheverTablesAreKnown() {
    RocksStore store = stores.open(folder);
    Random random = new Random(1);
    List<Integer> items = random.ints(700, -100, ITEMS).boxed().toList();
    List<byte[]> keys = Lists.transform(items, item -> key('r', item));
    for (int version = 1; version < 8; version++) {
      write(store, random.ints(1000, 0, ITEMS), version, version % 3 == 0);
      store.write(List.of(new Write(keys.get(version), null)));
      if (version % 2 == 1) {
        store.tables().keepCached(0);
      } else if (version == 4) {
        store.purge();
      }
      assertThat(store.getRows(keys)).containsExactlyElementsOf(Lists.transform(keys, store::get));
    }
    assertThat(store.tables().coldRows.request(keys.stream().mapToInt(RowBlocks::hashOf).toArray()))
        .isGreaterThan(400);
  }

  @Test
  void readsDoNotWaitWhileCompactedTablesAreFreed() throws IOException {
    write(stores.open(folder), IntStream.range(0, ITEMS), 1, /* isLoaded= */ false);
    AtomicReference<ColdRows> rows = new AtomicReference<>();
    List<Integer> askedMeanwhile = new ArrayList<>();
    rows.set(
        new ColdRows(file -> {
          askedMeanwhile.add(
              CompletableFuture.supplyAsync(() -> rows.get().request(new int[] {hash(1)}))
                  .orTimeout(30, TimeUnit.SECONDS)
                  .join());
          file.close();
        }));
    try (Options options = new Options()) {
      rows.get().follow(List.of(onlyTable()), options);
      rows.get().follow(List.of(), options);
    }
    assertThat(askedMeanwhile).containsExactly(0);
  }

  @Test
  void damagedRowIsNotTakenForAMissingOne() throws IOException {
    RocksStore store = stores.open(folder);
    write(store, IntStream.range(0, ITEMS), 1, /* isLoaded= */ false);
    store.tables().keepCached(0);
    try (RandomAccessFile file = new RandomAccessFile(onlyTable().toFile(), "rw")) {
      file.seek(500_000);
      file.write(new byte[100]);
    }
    List<byte[]> keys = IntStream.range(0, ITEMS).mapToObj(item -> key('r', item)).toList();
    assertThatThrownBy(() -> store.getRows(keys)).isInstanceOf(UncheckedIOException.class);
  }

  /** With keys before and after the rows. */
  private static void write(KeyValueStore store, IntStream items, int version, boolean isLoaded) {
    try (KeyValueStore.Batch batch = store.newBatchOfNewKeys(isLoaded ? 1L << 30 : 0)) {
      items.forEach(item ->
          batch.add(
              List.of(
                  new Write(key('d', item), new byte[8]),
                  new Write(key('r', item), row(item, version)),
                  new Write(key('v', item), new byte[100]))));
      batch.write();
    }
    store.sync();
  }

  private Path onlyTable() throws IOException {
    List<Path> tables =
        MoreFiles.listFiles(folder).stream().filter(f -> f.toString().endsWith(".sst")).toList();
    assertThat(tables).hasSize(1);
    return tables.getFirst();
  }

  private static byte[] key(char kind, int item) {
    return ByteBuffer.allocate(9).put((byte) kind).putInt(hash(item)).putInt(item).array();
  }

  private static int hash(int item) {
    return new SplittableRandom(item).nextInt();
  }

  private static byte[] row(int item, int version) {
    Random random = new Random(100L * item + version);
    byte[] row = new byte[random.nextInt(20, 400)];
    random.nextBytes(row);
    return row;
  }
}
