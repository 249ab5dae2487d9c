package io.freshet.runtime.disk;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Compresses the tables of a store that no compaction has touched for a while. Flushes and
 * compactions write without compression, which would make them eight times as costly, and a row's
 * read three times. So what keeps changing stays fast, and the rest becomes small. One thread
 * calls.
 */
final class ColdTables {
  /** Longer than a busy shard takes between two write-backs. */
  static final Duration COLD_AFTER = Duration.ofMinutes(15);

  /** In a store that keeps changing, a younger table is likely to be rewritten before long. */
  static final Duration COLD_IN_A_BUSY_STORE = Duration.ofHours(2);

  static final Duration COLD_ON_A_FILLING_DISK = Duration.ofMinutes(5);
  static final long TABLE_BYTES = 32 << 20;

  /** A compaction that fills the disk stops the store's writes. */
  static final long FREE_BYTES_NEEDED = 1L << 30;

  /** A store is busy while this share of its bytes is too young to be cold. */
  private static final double BUSY_SHARE = 0.02;

  /** A disk is filling once it has less room than so many times the store. */
  private static final int ROOMY_TIMES = 3;

  /** It would be mostly its dictionary. */
  private static final long LEAST_BYTES_WORTH_IT = 1 << 20;

  /** A table's properties list the compressions of its blocks, by their numbers in hex. */
  private static final String ZSTD_IN_A_NAME = "07;";

  private final RocksDB database;

  /** By name, when each table was first seen. */
  private final Map<String, Long> seenAt = new HashMap<>();

  private final Set<String> compressed = new HashSet<>();

  ColdTables(RocksDB database) {
    this.database = database;
  }

  /** Compresses one table if one is cold, and says whether it did. */
  boolean compressOne(long nowNanos, long freeBytes) throws RocksDBException {
    List<LiveFileMetaData> tables = database.getLiveFilesMetaData();
    boolean isFirst = seenAt.isEmpty();
    seenAt.keySet().retainAll(namesOf(tables));
    compressed.retainAll(seenAt.keySet());
    namesOf(tables).forEach(name -> seenAt.putIfAbsent(name, nowNanos));
    if (isFirst && !tables.isEmpty()) {
      database
          .getPropertiesOfAllTables()
          .forEach((path, table) -> {
            if (table.getCompressionName().contains(ZSTD_IN_A_NAME)) {
              compressed.add(nameOf(path));
            }
          });
    }
    Duration coldAfter = coldAfter(tables, nowNanos, freeBytes);
    List<LiveFileMetaData> cold =
        tables.stream()
            .filter(table -> !table.beingCompacted() && !compressed.contains(nameOf(table)))
            .filter(table -> isOlder(table, coldAfter, nowNanos))
            .toList();
    // The tables of level 0 overlap, so they go together, into the level below.
    List<LiveFileMetaData> flushed = tables.stream().filter(table -> table.level() == 0).toList();
    if (cold.containsAll(flushed) && isWorthIt(flushed)) {
      int below =
          tables.stream()
              .mapToInt(LiveFileMetaData::level)
              .filter(level -> level > 0)
              .min()
              .orElse(database.numberLevels() - 1);
      return compress(flushed, below);
    }
    LiveFileMetaData deepest =
        cold.stream()
            .filter(table -> table.level() > 0 && isWorthIt(List.of(table)))
            .max(Comparator.comparingInt(LiveFileMetaData::level))
            .orElse(null);
    return deepest != null && compress(List.of(deepest), deepest.level());
  }

  private Duration coldAfter(List<LiveFileMetaData> tables, long nowNanos, long freeBytes) {
    if (freeBytes < ROOMY_TIMES * bytesOf(tables)) {
      return COLD_ON_A_FILLING_DISK;
    }
    List<LiveFileMetaData> young =
        tables.stream()
            .filter(table -> !compressed.contains(nameOf(table)))
            .filter(table -> !isOlder(table, COLD_AFTER, nowNanos))
            .toList();
    return bytesOf(young) > BUSY_SHARE * bytesOf(tables) ? COLD_IN_A_BUSY_STORE : COLD_AFTER;
  }

  private boolean isOlder(LiveFileMetaData table, Duration age, long nowNanos) {
    return nowNanos - seenAt.getOrDefault(nameOf(table), nowNanos) >= age.toNanos();
  }

  private static long bytesOf(List<LiveFileMetaData> tables) {
    return tables.stream().mapToLong(LiveFileMetaData::size).sum();
  }

  private static boolean isWorthIt(List<LiveFileMetaData> tables) {
    return bytesOf(tables) >= LEAST_BYTES_WORTH_IT;
  }

  private boolean compress(List<LiveFileMetaData> tables, int level) throws RocksDBException {
    try (CompactionOptions options =
        new CompactionOptions()
            .setCompression(CompressionType.ZSTD_COMPRESSION)
            .setOutputFileSizeLimit(TABLE_BYTES)) {
      for (String path :
          database.compactFiles(options, List.copyOf(namesOf(tables)), level, -1, null)) {
        compressed.add(nameOf(path));
        seenAt.put(nameOf(path), 0L);
      }
      return true;
    } catch (RocksDBException failure) {
      // A compaction has taken the table meanwhile, or the store is closing.
      if (Io.hasCode(failure, Status.Code.Corruption) || Io.hasCode(failure, Status.Code.IOError)) {
        throw failure;
      }
      return false;
    }
  }

  private static Set<String> namesOf(List<LiveFileMetaData> tables) {
    return tables.stream().map(ColdTables::nameOf).collect(Collectors.toSet());
  }

  private static String nameOf(LiveFileMetaData table) {
    return nameOf(table.fileName());
  }

  private static String nameOf(String path) {
    return Path.of(path).getFileName().toString();
  }
}
