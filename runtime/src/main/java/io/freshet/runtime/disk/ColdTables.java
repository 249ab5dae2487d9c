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
  static final Duration COLD_AFTER = Duration.ofMinutes(5);
  static final long TABLE_BYTES = 32 << 20;

  /** A compaction that fills the disk stops the store's writes. */
  static final long FREE_BYTES_NEEDED = 1L << 30;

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
  boolean compressOne(long nowNanos) throws RocksDBException {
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
    List<LiveFileMetaData> cold =
        tables.stream()
            .filter(table -> !table.beingCompacted() && !compressed.contains(nameOf(table)))
            .filter(
                t -> nowNanos - seenAt.getOrDefault(nameOf(t), nowNanos) >= COLD_AFTER.toNanos())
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

  private static boolean isWorthIt(List<LiveFileMetaData> tables) {
    return tables.stream().mapToLong(LiveFileMetaData::size).sum() >= LEAST_BYTES_WORTH_IT;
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
