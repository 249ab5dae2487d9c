package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LoadedTablesTest {
  private static final long LARGE = 1L << 30;

  @TempDir Path folder;
  @TempDir Path afterCrash;
  private final RocksStores stores = new RocksStores(32 << 20);

  LoadedTablesTest() throws IOException {}

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void tablesAndOrdinaryBatchesInAnyOrderLeaveTheLastWriteOfEachKey() {
    Random random = new Random(38);
    RocksStore store = stores.open(folder);
    Map<String, String> expected = new TreeMap<>();
    for (int round = 0; round < 20; round++) {
      List<Write> writes = new ArrayList<>();
      for (int left = round % 7 * random.nextInt(300); left > 0; left--) {
        byte[] key = new byte[random.nextInt(1, 8)];
        for (int at = 0; at < key.length; at++) {
          key[at] = (byte) random.nextInt(-1, 2);
        }
        byte[] value = new byte[random.nextInt(left % 500 == 0 ? 3 << 20 : 20)];
        random.nextBytes(value);
        boolean removes = random.nextInt(5) == 0;
        writes.add(new Write(key, removes ? null : value));
        expected.compute(text(key), (_, _) -> removes ? null : text(value));
      }
      if (round % 3 == 0) {
        store.write(writes);
      } else {
        load(store, writes);
      }
      assertThat(contents(store)).isEqualTo(expected);
    }
    while (store.scrub() > 0) {}
    store.check();
    store.close();
    RocksStore opened = stores.open(folder);
    expected.forEach((key, value) -> assertThat(opened.get(bytes(key))).isEqualTo(bytes(value)));
  }

  @Test
  void filesOpenAsTheStoreWasWhateverItHasDoneSince() throws IOException {
    RocksStore store = stores.open(folder);
    store.write(put("a", "first"));
    load(store, put("m", "loaded"));
    store.write(put("a", "not synced"));
    Map<String, String> expected = contents(store);
    try (KeyValueStore.FileSet files = store.files()) {
      BooleanSupplier haveEnded = store.presentSnapshotsEnded();
      store.write(put("m", "later"));
      store.sync();
      store.compact(new byte[0], new byte[] {-1});
      assertThat(files.sizes().keySet()).anyMatch(name -> Files.notExists(folder.resolve(name)));
      assertThat(haveEnded.getAsBoolean()).isFalse();
      for (Map.Entry<String, Long> file : files.sizes().entrySet()) {
        Files.write(
            afterCrash.resolve(file.getKey()),
            files.read(file.getKey(), 0, file.getValue().intValue()));
      }
    }
    assertThat(contents(stores.open(afterCrash))).isEqualTo(expected);
  }

  @Test
  void damagedTableIsNotPassedOnAndFailsItsStore() throws IOException {
    RocksStore store = stores.open(folder);
    load(store, put("m", "loaded"));
    try (KeyValueStore.FileSet files = store.files()) {
      String table = files.sizes().firstKey();
      byte[] content = Files.readAllBytes(folder.resolve(table));
      content[3] ^= 1;
      Files.write(folder.resolve(table), content);

      assertThatThrownBy(() -> files.read(table, 0, 1)).isInstanceOf(StoreException.class);
    }
    assertThatThrownBy(store::check).hasMessageContaining("checksum");
  }

  @Test
  void crashThatKeepsATableKeepsEveryEarlierBatchAndNoUnfinishedTable() throws IOException {
    RocksStore store = stores.open(folder);
    store.write(put("a", "before"));
    load(store, put("m", "loaded"));
    store.write(put("z", "not synced"));
    for (Path file : MoreFiles.listFiles(folder)) {
      Files.copy(file, afterCrash.resolve(file.getFileName()));
    }
    Path unfinished = Files.writeString(afterCrash.resolve("unfinished-table"), "half");

    assertThat(contents(stores.open(afterCrash))).isEqualTo(Map.of("a", "before", "m", "loaded"));
    assertThat(unfinished).doesNotExist();
  }

  @Test
  void batchThatWouldFillAMemtableIsATableThoughItReplacesKeys() throws IOException {
    RocksStore store = stores.open(folder);
    load(store, put("m", "loaded"));
    try (KeyValueStore.Batch batch = store.newBatch(64 << 20)) {
      batch.add(put("m", "changed"));
      batch.write();
    }
    assertThat(tableFiles()).hasSize(2);
    assertThat(contents(store)).isEqualTo(Map.of("m", "changed"));
  }

  @Test
  void olderSnapshotDoesNotSeeATable() {
    RocksStore store = stores.open(folder);
    try (KeyValueStore.Snapshot older = store.snapshot()) {
      load(store, put("m", "loaded"));
      assertThat(older.get(bytes("m"))).isNull();
    }
  }

  @Test
  void tableThatCouldNotBeWrittenIsWrittenAtTheNextTry() throws IOException {
    RocksStore store = stores.open(folder);
    Path obstacle = Files.createDirectories(folder.resolve("unfinished-table/obstacle"));
    try (KeyValueStore.Batch batch = store.newBatchOfNewKeys(LARGE)) {
      batch.add(put("m", "loaded"));
      assertThatThrownBy(batch::write).isInstanceOf(UncheckedIOException.class);
      assertThat(contents(store)).isEmpty();
      Files.delete(obstacle);
      batch.write();
    }
    assertThat(contents(store)).isEqualTo(Map.of("m", "loaded"));
  }

  @Test
  @Timeout(120)
  void tablesOfALoadWaitWithoutStoppingWritesOrAPurge() throws IOException {
    RocksStore store = stores.open(folder);
    for (int table = 0; table < 40; table++) {
      load(store, put("m", "secret"));
      store.tables().planCompactions();
    }
    store.write(put("m", "other"));
    assertThat(tableFiles()).hasSize(40);

    store.purge();
    for (Path file : tableFiles()) {
      assertThat(text(Files.readAllBytes(file))).doesNotContain("secret");
    }
  }

  @Test
  @Timeout(30) // After 40 s no table would wait anyway.
  void tablesDoNotWaitWhileTheStoreIsReadForEachKey() throws Exception {
    RocksStore store = stores.open(folder);
    for (int table = 0; table < 20; table++) {
      assertThat(store.get(bytes("new"))).isNull();
      load(store, put("m", "loaded"));
      store.tables().planCompactions();
    }
    while (tableFiles().size() >= 20) {
      Thread.sleep(500);
      // The inputs of a compaction that ends during a load are deleted only by the next flush.
      store.write(put("z", "flushed"));
      store.sync();
    }
  }

  @Test
  void compactionsAreSlowOnlyAfterALoadAndWhileWritesAndTheDiskAreSafe() {
    CompactionPlan after = next(next(CompactionPlan.USUAL, true, 100, 20), false, 100, 20);
    assertThat(after.isBehind(facts(100, 20))).isTrue();
    assertThat(after.canWait(facts(100, 20))).isTrue();
    assertThat(after.canWait(facts(100, 3))).isFalse();
    assertThat(after.canWait(facts(after.tablesThatSlowWrites() - 1, 20))).isFalse();
    assertThat(CompactionPlan.USUAL.isBehind(facts(30, 20))).isFalse();

    stores.open(folder).tables().planCompactions();
    stores.giveWayToSearches(true);
    assertThat(stores.isPaced()).isFalse();
  }

  private static CompactionPlan.Facts facts(int tables, long freeGib) {
    return new CompactionPlan.Facts(false, tables, 4L << 30, freeGib << 30);
  }

  @Test
  void tablesStopWaitingWhenTheLoadEndsOrTheyAreTooManyOrTheDiskFills() {
    CompactionPlan loading = next(CompactionPlan.USUAL, true, 100, 20);
    assertThat(loading.waits()).isTrue();

    for (CompactionPlan after :
        List.of(
            next(loading, false, 100, 20),
            next(loading, true, 200, 20),
            next(loading, true, 100, 8),
            next(CompactionPlan.BEFORE_OPENING, false, 100, 20))) {
      assertThat(after.waits()).isFalse();
      assertThat(after.tablesThatSlowWrites()).isGreaterThan(200);
      assertThat(next(after, false, 3, 20)).isEqualTo(CompactionPlan.USUAL);
    }
  }

  private static CompactionPlan next(CompactionPlan plan, boolean loads, int tables, long freeGib) {
    return plan.next(new CompactionPlan.Facts(loads, tables, 4L << 30, freeGib << 30));
  }

  private List<Path> tableFiles() throws IOException {
    return MoreFiles.listFiles(folder).stream().filter(f -> f.toString().endsWith(".sst")).toList();
  }

  private static void load(KeyValueStore store, List<Write> writes) {
    try (KeyValueStore.Batch batch = store.newBatchOfNewKeys(LARGE)) {
      batch.add(writes);
      batch.write();
    }
  }

  private static Map<String, String> contents(KeyValueStore store) {
    Map<String, String> all = new TreeMap<>();
    store.scan(new byte[0], null, (key, value) -> all.put(text(key), text(value)) == null);
    return all;
  }

  private static List<Write> put(String key, String value) {
    return List.of(new Write(bytes(key), bytes(value)));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
