package io.freshet.runtime.disk;

import com.google.common.collect.Lists;
import io.freshet.runtime.system.MachineShare;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/** The table files of one store, as {@link StoreUpkeep}'s thread sees them. */
final class Tables {
  /** A load that has added no table for so long has ended. */
  private static final Duration LOAD_MEMORY = Duration.ofSeconds(40);

  /** The compaction of a load's tables sets off those of the lower levels. */
  private static final Duration AFTERMATH = Duration.ofMinutes(5);

  /** Short keys and rows come before large values, and are read far more often. */
  private static final Comparator<LiveFileMetaData> BY_FIRST_KEY =
      Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned);

  /** A read asks every table that waits, which costs what waiting saves for so many keys. */
  private static final int LOADED_KEYS_PER_READ = 20;

  final ColdRows coldRows = new ColdRows(PageCache.OpenFile::close);

  private final Options options;
  private final LongAdder reads = new LongAdder();
  private final Path folder;
  private final RocksDB database;
  private final NativeGuard guard;
  private CompactionPlan plan = CompactionPlan.BEFORE_OPENING;
  private CompactionPlan inForce = CompactionPlan.USUAL;
  private volatile long loadsUntilNanos = System.nanoTime();
  private volatile long behindUntilNanos = System.nanoTime();
  private volatile boolean canWait = true;

  Tables(Path folder, RocksDB database, Options options, NativeGuard guard) {
    this.options = options;
    this.folder = folder;
    this.database = database;
    this.guard = guard;
  }

  long bytes() {
    return files().stream().mapToLong(File::length).sum();
  }

  /**
   * Takes all but a share of them out of the page cache, also those still being written. It first
   * learns where their rows lie.
   */
  void keepCached(double share) {
    List<LiveFileMetaData> live = use("list the tables of", database::getLiveFilesMetaData);
    List<Path> paths = Lists.transform(live, table -> Path.of(table.path() + table.fileName()));
    use(
        "read the tables of",
        () -> {
          coldRows.follow(paths, options);
          return true;
        });
    double room = share * bytes();
    Set<String> kept = new HashSet<>();
    for (LiveFileMetaData table : live.stream().sorted(BY_FIRST_KEY).toList()) {
      room -= table.size();
      if (room >= 0) {
        kept.add(new File(table.fileName()).getName());
      }
    }
    files().stream()
        .filter(file -> !kept.contains(file.getName()))
        .forEach(file -> PageCache.release(file.toPath(), file.length()));
  }

  /** Any thread may call. */
  void noteReads(int keys) {
    reads.add(keys);
  }

  /** Any thread may call. */
  void noteLoaded(int keys) {
    boolean isWorthWaiting = reads.sumThenReset() * LOADED_KEYS_PER_READ <= keys;
    loadsUntilNanos = System.nanoTime() + (isWorthWaiting ? LOAD_MEMORY.toNanos() : 0);
  }

  /** Whether a load's tables are still to be compacted. Any thread may call. */
  boolean isAfterALoad() {
    return behindUntilNanos - System.nanoTime() > 0;
  }

  /** Whether writes would go on if flushes and compactions were slow. Any thread may call. */
  boolean canWait() {
    return canWait;
  }

  synchronized void planCompactions() {
    long newTables =
        Long.parseLong(
            use("count the tables of", () -> database.getProperty("rocksdb.num-files-at-level0")));
    CompactionPlan.Facts now =
        new CompactionPlan.Facts(
            loadsUntilNanos - System.nanoTime() > 0,
            newTables,
            bytes(),
            MachineShare.freeDiskBytes(folder));
    plan = plan.next(now);
    canWait =
        plan.canWait(now)
            && Long.parseLong(
                    use("ask", () -> database.getProperty("rocksdb.num-immutable-mem-table")))
                < 2;
    if (plan.isBehind(now)) {
      behindUntilNanos = System.nanoTime() + AFTERMATH.toNanos();
    }
    if (!plan.equals(inForce)) {
      inForce =
          use(
              "tune",
              () -> {
                database.setOptions(plan.asOptions());
                return plan;
              });
    }
  }

  private List<File> files() {
    File[] files = folder.toFile().listFiles((_, name) -> name.endsWith(".sst"));
    return files == null ? List.of() : List.of(files);
  }

  private <T> T use(String verb, Io.Call<T> work) {
    return Io.call(verb, folder, () -> guard.use(work));
  }
}
