package io.freshet.runtime.disk;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;

/** The table files of one store, as {@link StoreUpkeep}'s thread sees them. */
final class Tables {
  /** Keys are hashes, so each compaction of flushed tables rewrites the whole next level. */
  static final int FLUSHES_PER_COMPACTION = 12;

  /** Flushed tables take room beside what they replace, and twice while they are compacted. */
  private static final int FLUSHES_ON_A_FILLING_DISK = 4;

  private static final long ROOMY_FREE_BYTES = 5L << 30;

  /** Short keys and rows come before large values, and are read far more often. */
  private static final Comparator<LiveFileMetaData> BY_FIRST_KEY =
      Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned);

  private final Path folder;
  private final RocksDB database;
  private final NativeGuard guard;
  private int flushesPerCompaction = FLUSHES_PER_COMPACTION;

  Tables(Path folder, RocksDB database, NativeGuard guard) {
    this.folder = folder;
    this.database = database;
    this.guard = guard;
  }

  long bytes() {
    return files().stream().mapToLong(File::length).sum();
  }

  /** Takes all but a share of them out of the page cache, also those still being written. */
  void keepCached(double share) {
    List<LiveFileMetaData> live = use("list the tables of", database::getLiveFilesMetaData);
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

  void compactAsTheDiskRequires() {
    boolean isRoomy = folder.toFile().getUsableSpace() > ROOMY_FREE_BYTES;
    int wanted = isRoomy ? FLUSHES_PER_COMPACTION : FLUSHES_ON_A_FILLING_DISK;
    if (wanted != flushesPerCompaction) {
      flushesPerCompaction =
          use(
              "tune",
              () -> {
                database.setOptions(
                    MutableColumnFamilyOptions.builder()
                        .setLevel0FileNumCompactionTrigger(wanted)
                        .build());
                return wanted;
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
