package io.freshet.runtime.disk;

import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.ArrayList;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the kernel for the blocks of many rows at once. RocksDB would wait for the disk once for
 * each, and a wait costs far more CPU than a read. See journal/cold-rows.md.
 */
final class ColdRows implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ColdRows.class);

  /** After a start all tables are new, and must not take the disk from the indexes. */
  private static final long BYTES_READ_AT_A_TIME = 64 << 20;

  private record Table(RowBlocks blocks, PageCache.OpenFile file) {}

  private final Consumer<PageCache.OpenFile> closer;
  private final Map<Path, Table> known = new HashMap<>();
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  /** Those that have rows. */
  private volatile List<Table> tables = List.of();

  ColdRows(Consumer<PageCache.OpenFile> closer) {
    this.closer = closer;
  }

  /** Forgets the tables that have gone, and reads some new ones. One thread calls it at a time. */
  void follow(Collection<Path> live, Options options) {
    keepOnly(Set.copyOf(live));
    long bytes = 0;
    for (Path table : live) {
      if (bytes < BYTES_READ_AT_A_TIME && !known.containsKey(table)) {
        RowBlocks blocks = read(table, options);
        known.put(
            table,
            new Table(
                blocks, blocks.bytes() > 0 ? PageCache.open(table).withoutReadingAhead() : PageCache.OpenFile.NONE));
        bytes += blocks.bytes();
      }
    }
    publish();
  }

  private static RowBlocks read(Path table, Options options) {
    try {
      return RowBlocks.read(table, options);
    } catch (IOException | RocksDBException | RuntimeException e) {
      // A compaction may have removed it, and the store's own reads find any damage.
      LOG.debug("The rows of {} will be read one by one", table, e);
      return RowBlocks.NONE;
    }
  }

  /** Closing a deleted table frees its blocks, which is slow, so no reader may wait for that. */
  private void keepOnly(Set<Path> live) {
    Map<Path, Table> gone = Maps.filterKeys(known, table -> !live.contains(table));
    List<Table> toClose = List.copyOf(gone.values());
    gone.clear();
    publish();
    toClose.forEach(table -> closer.accept(table.file));
  }

  /** Once it returns, no request still uses a table that has been forgotten. */
  private void publish() {
    List<Table> withRows =
        known.values().stream().filter(table -> table.blocks.bytes() > 0).toList();
    inUse.writeLock().lock();
    try {
      tables = withRows;
    } finally {
      inUse.writeLock().unlock();
    }
  }

  boolean isEmpty() {
    return tables.isEmpty();
  }

  /**
   * Returns how many blocks it asked for. Any thread may call.
   */
  int request(int[] hashes) {
    inUse.readLock().lock();
    try {
      List<PageCache.Range> ranges = blocksOf(hashes);
      PageCache.fetch(ranges);
      return ranges.size();
    } finally {
      inUse.readLock().unlock();
    }
  }

  private List<PageCache.Range> blocksOf(int[] hashes) {
    List<PageCache.Range> ranges = new ArrayList<>();
    for (Table table : tables) {
      RowBlocks blocks = table.blocks;
      for (int hash : hashes) {
        if (blocks.mayHold(hash)) {
          int block = blocks.blockOf(hash);
          ranges.add(new PageCache.Range(table.file, blocks.offsetOf(block), blocks.offsetOf(block + 1)));
        }
      }
    }
    return ranges;
  }

  @Override
  public void close() {
    keepOnly(Set.of());
  }
}
