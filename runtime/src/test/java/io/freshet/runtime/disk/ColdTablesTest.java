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
