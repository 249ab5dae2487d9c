package io.freshet.runtime.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.runtime.BackgroundThreads;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.system.MachineShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/** A node's stores, and the settings and memory that they share. */
final class RocksStores implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;

  /** A read may ask dozens of loaded tables, so each must be wrong less often. */
  private static final int BLOOM_BITS_PER_LOADED_KEY = 14;

  /** In bytes written a second. It takes about a tenth of a core. */
  private static final long PACE_BESIDE_SEARCHES = 10 * MIB;

  private static final long UNPACED = MIB * MIB;

  private final Set<RocksStore> open = ConcurrentHashMap.newKeySet();
  private final Cache cache;
  private final RateLimiter pace;

  private final WriteBufferManager writeBuffers;
  private final BloomFilter filter;
  private final Options options;
  private final BloomFilter loadedFilter;
  private final Options loadedOptions;
  private final StoreUpkeep upkeep;
  private boolean closed;

  RocksStores(long memoryBytes) throws IOException {
    loadLibrary();
    startCompactionThread();
    cache = new LRUCache(memoryBytes);
    pace = new RateLimiter(UNPACED);
    writeBuffers = new WriteBufferManager(memoryBytes / 2, cache);
    filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tablesWith(filter))
            .setWriteBufferManager(writeBuffers)
            .setRateLimiter(pace)
            .setWriteBufferSize(64 * MIB)
            .setMaxWriteBufferNumber(3)
            .setMemtablePrefixBloomSizeRatio(0.01)
            .setMemtableWholeKeyFiltering(true)
            // A store has one writer, and a lone writer's sorted batch reuses its place in the
            // list.
            .setAllowConcurrentMemtableWrite(false)
            .setCompactionStyle(CompactionStyle.LEVEL)
            .setLevel0FileNumCompactionTrigger(CompactionPlan.USUAL.flushes())
            .setLevel0SlowdownWritesTrigger(CompactionPlan.USUAL.tablesThatSlowWrites())
            // About what those flushes hold. The largest shard then has two more levels.
            .setMaxBytesForLevelBase(Math.clamp(4 * memoryBytes, 256 * MIB, 1024 * MIB))
            .setCompactionReadaheadSize(MIB / 2)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setTargetFileSizeBase(32 * MIB)
            .setMaxBackgroundJobs(2)
            .setMaxFileOpeningThreads(1)
            // Small steady writes keep a compaction from holding up the log's fsync.
            .setBytesPerSync(MIB)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(MIB)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    loadedFilter = new BloomFilter(BLOOM_BITS_PER_LOADED_KEY);
    loadedOptions = new Options(options).setTableFormatConfig(tablesWith(loadedFilter));
    upkeep = new StoreUpkeep(open, MachineShare.memoryBytes());
    upkeep.start();
  }

  /** A low priority is not enough where a machine is slowed as a whole once it is busy. */
  void giveWayToSearches(boolean givesWay) {
    boolean paces =
        givesWay
            && open.stream().anyMatch(store -> store.tables().isAfterALoad())
            && open.stream().allMatch(store -> store.tables().canWait());
    synchronized (pace) {
      if (pace.isOwningHandle() && paces != isPaced()) {
        pace.setBytesPerSecond(paces ? PACE_BESIDE_SEARCHES : UNPACED);
      }
    }
  }

  boolean isPaced() {
    return pace.getBytesPerSecond() < UNPACED;
  }

  private BlockBasedTableConfig tablesWith(BloomFilter keys) {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setFilterPolicy(keys)
        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
  }

  /**
   * It takes its priority from the thread that starts it. Flushes free memory, so they keep the
   * normal one.
   */
  private static void startCompactionThread() {
    Thread starter =
        BackgroundThreads.named("rocksdb-starter")
            .newThread(() -> Env.getDefault().setBackgroundThreads(1, Priority.LOW));
    starter.start();
    Uninterruptibles.joinUninterruptibly(starter);
  }

  /** Left to itself, RocksDB leaves a copy of its library behind each time a node is killed. */
  private static void loadLibrary() throws IOException {
    Path scratch = Files.createTempDirectory("freshet-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
      RocksDB.loadLibrary();
    } finally {
      FileDisk.removeAll(scratch);
    }
  }

  /** See {@link io.freshet.runtime.Disk#peek}. */
  synchronized byte @Nullable [] peek(Path folder, byte[] key) {
    if (Files.notExists(folder.resolve("CURRENT"))) {
      String why = folder + " has no file CURRENT";
      throw new StoreException(why, new IOException(why), true);
    }
    return Io.<byte @Nullable []>call(
        "read the store",
        folder,
        () -> {
          try (RocksDB database = RocksDB.openReadOnly(usableOptions(), folder.toString())) {
            return database.get(key);
          }
        });
  }

  private Options usableOptions() throws IOException {
    if (closed) {
      throw new IOException("the disk is closed");
    }
    return options;
  }

  /** It deletes the tables that the store's manifest does not name. */
  synchronized RocksStore open(Path folder) {
    RocksDB database =
        Io.call(
            "open the store",
            folder,
            () -> {
              Options usable = usableOptions();
              TableLoader.removeUnfinished(folder);
              return RocksDB.open(usable, folder.toString());
            });
    RocksStore store =
        new RocksStore(
            folder,
            database,
            options,
            new TableLoader(folder, database, loadedOptions),
            open::remove);
    open.add(store);
    return store;
  }

  @Override
  public synchronized void close() {
    closed = true;
    upkeep.close();
    open.forEach(RocksStore::close);
    options.close();
    filter.close();
    loadedOptions.close();
    loadedFilter.close();
    writeBuffers.close();
    cache.close();
    synchronized (pace) {
      pace.close();
    }
  }
}
