package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.freshet.runtime.KeyValueStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class ColdTablesTest {
  private static final int KEYS = 20_000;
  private static final long COLD = ColdTables.COLD_AFTER.toNanos();

  @TempDir Path folder;

  @Test
  void tablesAreCompressedOnceWhenTheyHaveBeenLeftAlone() throws IOException {
    try (RocksStores stores = new RocksStores(64 << 20)) {
      RocksStore store = stores.open(folder);
      try (KeyValueStore.Batch batch = store.newBatch(0)) {
        for (int key = 0; key < KEYS; key++) {
          batch.add(List.of(new KeyValueStore.Write(Ints.toByteArray(key), value(key))));
        }
        batch.write();
      }
      store.sync();
      long plain = tableBytes();
      assertThat(store.compressColdTable(0)).isFalse();
      assertThat(store.compressColdTable(COLD - 1)).isFalse();
      assertThat(store.compressColdTable(COLD)).isTrue();
      assertThat(store.compressColdTable(3 * COLD)).isFalse();
      store.close();

      store = stores.open(folder);
      assertThat(tableBytes()).isBetween(1L << 20, plain * 2 / 3);
      assertThat(store.compressColdTable(0)).isFalse();
      assertThat(store.compressColdTable(COLD)).isFalse();
      for (int key = 0; key < KEYS; key++) {
        assertThat(store.get(Ints.toByteArray(key))).isEqualTo(value(key));
      }
      assertThat(store.scrub()).isPositive();
    }
  }

  @Test
  void aBusyStoreIsCompressedOnlyOnAFillingDiskOrWhereItsTablesLast()
      throws IOException, RocksDBException {
    long ample = Long.MAX_VALUE;
    long lasting = ColdTables.COLD_IN_A_BUSY_STORE.toNanos();
    new RocksStores(1 << 20).close(); // It loads the library.
    try (Options options =
            new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION);
        RocksDB database = RocksDB.open(options, folder.toString())) {
      ColdTables roomy = new ColdTables(database);
      ColdTables filling = new ColdTables(database);
      addTable(database, 0);
      addTable(database, 1);
      assertThat(roomy.compressOne(0, ample)).isFalse();
      assertThat(filling.compressOne(0, 0)).isFalse();

      addTable(database, 2);
      assertThat(roomy.compressOne(lasting - 1, ample)).isFalse();
      assertThat(roomy.compressOne(lasting, ample)).isTrue();
      assertThat(filling.compressOne(ColdTables.COLD_ON_A_FILLING_DISK.toNanos(), 0)).isTrue();
    }
  }

  /** Below level 0, with keys of its own. */
  private static void addTable(RocksDB database, int number) throws RocksDBException {
    for (int key = number * KEYS; key < (number + 1) * KEYS; key++) {
      database.put(Ints.toByteArray(key), value(key));
    }
    database.compactRange(Ints.toByteArray(number * KEYS), Ints.toByteArray((number + 1) * KEYS));
  }

  private static byte[] value(int key) {
    StringBuilder value = new StringBuilder();
    new Random(key).ints(20).forEach(number -> value.append("the number ").append(number));
    return value.toString().getBytes(UTF_8);
  }

  private long tableBytes() {
    return Stream.of(folder.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .mapToLong(File::length)
        .sum();
  }
}
