package io.freshet.runtime.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Reads the tables of a store one by one, so that damage is found where nothing else reads. */
final class TableScrub {
  private final RocksDB database;
  private final Options options;

  /** What is left of the pass under way. */
  private final Deque<LiveFileMetaData> tables = new ArrayDeque<>();

  private boolean passing;

  TableScrub(RocksDB database, Options options) {
    this.database = database;
    this.options = options;
  }

  /** See {@link io.freshet.runtime.KeyValueStore#scrub}. */
  long next() throws RocksDBException {
    if (!passing) {
      tables.addAll(database.getLiveFilesMetaData());
    }
    LiveFileMetaData table = tables.poll();
    passing = table != null;
    if (table == null) {
      return 0;
    }
    verify(table);
    return table.size();
  }

  /**
   * Verifies the file of this name, if it is one of the store's tables now. Any thread may call.
   */
  void verify(String name) throws RocksDBException {
    for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
      if (table.fileName().equals("/" + name)) {
        verify(table);
      }
    }
  }

  private void verify(LiveFileMetaData table) throws RocksDBException {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.path() + table.fileName());
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      // A compaction may have deleted it, and has then verified what it read.
      if (database.getLiveFilesMetaData().stream()
          .anyMatch(live -> live.fileName().equals(table.fileName()))) {
        throw failure;
      }
    }
  }
}
