package io.freshet.runtime.disk;

import com.google.common.collect.Lists;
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

  /** Short keys and rows come before large values, and are read far more often. */
  private static final Comparator<LiveFileMetaData> BY_FIRST_KEY =
      Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned);

  /** A read asks every table that waits, which costs what waiting saves for so many keys. */
  private static final int LOADED_KEYS_PER_READ = 20;

  final ColdRows coldRows = new ColdRows();

  private final Options options;
  private final LongAdder reads = new LongAdder();
  private final Path folder;
  private final RocksDB database;
  private final NativeGuard guard;
  private CompactionPlan plan = CompactionPlan.BEFORE_OPENING;
  private CompactionPlan inForce = CompactionPlan.USUAL;
  private volatile long loadsUntilNanos = System.nanoTime();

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

  synchronized void planCompactions() {
    long newTables =
        Long.parseLong(
            use("count the tables of", () -> database.getProperty("rocksdb.num-files-at-level0")));
    plan =
        plan.next(
            new CompactionPlan.Facts(
                loadsUntilNanos - System.nanoTime() > 0,
                newTables,
                bytes(),
                folder.toFile().getUsableSpace()));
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
