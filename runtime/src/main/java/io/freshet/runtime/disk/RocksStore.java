package io.freshet.runtime.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedInts;
import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A store in RocksDB, without its write-ahead log. Memtables hold whole batches and are flushed in
 * order, so a crash leaves the batches up to some point.
 */
final class RocksStore implements KeyValueStore {
  /** The newest tables, with the whole level below them. */
  private static final long LARGEST_COMPACTION_BYTES = 2L << 30;

  private static final long LEAST_BYTES_OF_A_TABLE = 16 << 20;

  /**
   * So much would fill a memtable and be flushed alone, so its table brings no compaction closer.
   */
  private static final long LEAST_BYTES_OF_A_TABLE_OF_ANY_KEYS = 64 << 20;

  private final Path folder;
  private final RocksDB database;
  private final Consumer<RocksStore> onClose;
  private final TableScrub scrub;
  private final Tables tables;
  private final TableLoader loader;
  private final AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();
  private final NativeGuard guard = new NativeGuard();
  private final WriteOptions withoutLog = new WriteOptions().setDisableWAL(true);

  /** The shard caches the row itself, and the rest of its block is seldom wanted. */
  private final ReadOptions uncached = new ReadOptions().setFillCache(false);

  private final CompactRangeOptions onRequest =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private final CompactRangeOptions ofEveryTable =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  RocksStore(
      Path folder,
      RocksDB database,
      Options options,
      TableLoader loader,
      Consumer<RocksStore> onClose) {
    this.loader = loader;
    this.scrub = new TableScrub(database, options);
    this.tables = new Tables(folder, database, options, guard);
    this.folder = folder;
    this.database = database;
    this.onClose = onClose;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    tables.noteReads(1);
    return this.<byte @Nullable []>use("read", () -> database.get(key));
  }

  @Override
  public List<byte @Nullable []> getRows(List<byte[]> keys) {
    if (keys.isEmpty() || tables.coldRows.isEmpty()) {
      return KeyValueStore.super.getRows(keys);
    }
    tables.noteReads(keys.size());
    if (keys.size() > 1) {
      // In the order in which RocksDB will read them.
      int[] hashes = keys.stream().mapToInt(RowBlocks::hashOf).toArray();
      UnsignedInts.sort(hashes);
      tables.coldRows.request(hashes);
    }
    return use("read", () -> readAll(keys));
  }

  /** The call for many keys gives null for one that it failed to read, so those are asked again. */
  private List<byte @Nullable []> readAll(List<byte[]> keys) throws RocksDBException {
    List<byte @Nullable []> rows = new ArrayList<>(database.multiGetAsList(uncached, keys));
    for (int i = 0; i < rows.size(); i++) {
      if (rows.get(i) == null) {
        rows.set(i, database.get(uncached, keys.get(i)));
      }
    }
    return rows;
  }

  @Override
  public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
    use("scan", () -> iterate(null, from, to, visitor));
  }

  @Override
  public Batch newBatch(long expectedBytes) {
    return expectedBytes < LEAST_BYTES_OF_A_TABLE_OF_ANY_KEYS
        ? new RocksBatch(new WriteBatch(Ints.saturatedCast(expectedBytes)))
        : new TableBatch(_ -> {});
  }

  @Override
  public Batch newBatchOfNewKeys(long expectedBytes) {
    return expectedBytes < LEAST_BYTES_OF_A_TABLE
        ? newBatch(expectedBytes)
        : new TableBatch(tables::noteLoaded);
  }

  @Override
  public void sync() {
    use(
        "sync",
        () -> {
          try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
            database.flush(flush);
          }
          return true;
        });
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    use(
        "compact",
        () -> {
          database.compactRange(null, from, to, onRequest);
          return true;
        });
  }

  @Override
  public BooleanSupplier presentSnapshotsEnded() {
    List<RocksSnapshot> present = List.copyOf(snapshots);
    return () -> Collections.disjoint(snapshots, present);
  }

  @Override
  public long bytesToPurge() {
    long stored =
        use("measure", this::tableFiles).stream().mapToLong(table -> table.toFile().length()).sum();
    return Math.min(stored, LARGEST_COMPACTION_BYTES);
  }

  @Override
  public void purge() {
    await(presentSnapshotsEnded());
    sync();
    List<Path> before = use("purge", this::tableFiles);
    use(
        "purge",
        () -> {
          database.compactRange(null, null, null, ofEveryTable);
          return true;
        });
    // An iterator keeps the tables that it began with. One that is still live was flushed
    // meanwhile.
    await(() -> {
      deleteUnusedTables();
      List<String> live =
          Lists.transform(database.getLiveFilesMetaData(), LiveFileMetaData::fileName);
      return before.stream()
          .allMatch(table -> !Files.exists(table) || live.contains("/" + table.getFileName()));
    });
  }

  /** RocksDB leaves a table whose last user was a get until its next flush or compaction. */
  private void deleteUnusedTables() {
    use(
        "purge",
        () -> {
          database.disableFileDeletions();
          database.enableFileDeletions();
          return true;
        });
  }

  private List<Path> tableFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".sst")).toList();
    }
  }

  private void await(BooleanSupplier condition) {
    while (!use("purge", condition::getAsBoolean)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  @Override
  public Snapshot snapshot() {
    return use(
        "take a snapshot of",
        () -> {
          RocksSnapshot snapshot = new RocksSnapshot(requireNonNull(database.getSnapshot()));
          snapshots.add(snapshot);
          return snapshot;
        });
  }

  @Override
  public FileSet files() {
    sync();
    Snapshot marker = snapshot();
    LiveFiles live;
    try {
      live = use("list the files of", () -> new LiveFiles(folder, database));
    } catch (RuntimeException e) {
      marker.close();
      throw e;
    }
    return new FileSet() {
      @Override
      public SortedMap<String, Long> sizes() {
        return live.sizes();
      }

      @Override
      public byte[] read(String name, long offset, int length) {
        return use(
            "read the files of",
            () -> {
              if (offset == 0) {
                scrub.verify(name);
              }
              return live.read(name, offset, length);
            });
      }

      @Override
      public void close() {
        marker.close();
        Io.run("close the files of", folder, live::close);
      }
    };
  }

  @Override
  public void check() {
    StoreException earlier = failure.get();
    if (earlier != null) {
      throw earlier;
    }
    use("write to", this::writeNothing);
  }

  /** After an error in a flush or a compaction, RocksDB refuses every write, even an empty one. */
  private boolean writeNothing() throws RocksDBException {
    try (WriteOptions atOnce = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
        WriteBatch nothing = new WriteBatch()) {
      database.write(atOnce, nothing);
    } catch (RocksDBException refused) {
      // That code says only that writes are being slowed.
      if (!Io.hasCode(refused, Status.Code.Incomplete)) {
        throw refused;
      }
    }
    return true;
  }

  @Override
  public long scrub() {
    return use("verify", scrub::next);
  }

  Tables tables() {
    return tables;
  }

  @Override
  public synchronized void close() {
    if (onRequest.isOwningHandle()) {
      // At its low priority a compaction could keep a close waiting for a long time.
      onRequest.setCanceled(true);
      ofEveryTable.setCanceled(true);
    }
    guard.close(() -> {
      snapshots.forEach(RocksSnapshot::close);
      database.close();
      withoutLog.close();
      uncached.close();
      tables.coldRows.close();
      onRequest.close();
      ofEveryTable.close();
      onClose.accept(this);
    });
  }

  private <T extends @Nullable Object> T use(String verb, Io.Call<T> work) {
    try {
      return Io.<T>call(verb, folder, () -> guard.<T>use(work));
    } catch (StoreException e) {
      failure.updateAndGet(
          first -> first == null || (e.isDamage() && !first.isDamage()) ? e : first);
      throw e;
    }
  }

  /**
   * Says whether the range was visited to its end. Long scans use snapshots, and leave the block
   * cache alone.
   */
  private boolean iterate(
      org.rocksdb.@Nullable Snapshot moment, byte[] from, byte @Nullable [] to, Visitor visitor)
      throws IOException, RocksDBException {
    try (Slice bound = to == null ? null : new Slice(to);
        ReadOptions options = new ReadOptions().setSnapshot(moment).setFillCache(moment == null)) {
      if (bound != null) {
        options.setIterateUpperBound(bound);
      }
      try (RocksIterator entries = database.newIterator(options)) {
        for (entries.seek(from); entries.isValid(); entries.next()) {
          guard.checkOpen();
          if (!visitor.visit(entries.key(), entries.value())) {
            return false;
          }
        }
        entries.status();
        return true;
      }
    }
  }

  private final class RocksBatch implements Batch {
    private final WriteBatch gathered;

    RocksBatch(WriteBatch gathered) {
      this.gathered = gathered;
    }

    @Override
    public void add(List<Write> writes) {
      Io.run(
          "gather writes for",
          folder,
          () -> {
            for (Write write : writes) {
              byte[] value = write.value();
              if (value == null) {
                gathered.delete(write.key());
              } else {
                gathered.put(write.key(), value);
              }
            }
          });
    }

    @Override
    public void write() {
      use(
          "write to",
          () -> {
            database.write(withoutLog, gathered);
            return true;
          });
    }

    @Override
    public void close() {
      gathered.close();
    }
  }

  private final class TableBatch implements Batch {
    private final GatheredWrites gathered = new GatheredWrites();
    private final IntConsumer onKeys;

    TableBatch(IntConsumer onKeys) {
      this.onKeys = onKeys;
    }

    @Override
    public void add(List<Write> writes) {
      writes.forEach(gathered::add);
    }

    @Override
    public void write() {
      if (gathered.count() > 0) {
        sync();
        onKeys.accept(gathered.count());
        use(
            "write to",
            () -> {
              loader.load(gathered);
              return true;
            });
      }
    }

    @Override
    public void close() {
      gathered.close();
    }
  }

  private final class RocksSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot moment;
    private final ReadOptions options;
    private final NativeGuard own = new NativeGuard();

    RocksSnapshot(org.rocksdb.Snapshot moment) {
      this.moment = moment;
      this.options = new ReadOptions().setSnapshot(moment);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return RocksStore.this.<byte @Nullable []>use(
          "read a snapshot of", () -> own.<byte @Nullable []>use(() -> database.get(options, key)));
    }

    @Override
    public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
      use("scan a snapshot of", () -> own.use(() -> iterate(moment, from, to, visitor)));
    }

    // It stays listed until it is freed, so the store's close waits for a close under way here.
    @Override
    public void close() {
      own.close(() -> {
        options.close();
        database.releaseSnapshot(moment);
        snapshots.remove(this);
      });
    }
  }
}
