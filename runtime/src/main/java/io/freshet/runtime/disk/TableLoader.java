package io.freshet.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds writes to a store as one table, past the memtable. The table counts from the moment that the
 * store's manifest names it, so a crash leaves all of it or none. See journal/loaded-tables.md.
 */
final class TableLoader {
  /** RocksDB leaves a file of this name alone. */
  private static final String UNFINISHED = "unfinished-table";

  private final Path unfinished;
  private final RocksDB database;
  private final Options options;

  TableLoader(Path folder, RocksDB database, Options options) {
    this.unfinished = folder.resolve(UNFINISHED);
    this.database = database;
    this.options = options;
  }

  /** What a crash left may hold values that are to be erased. */
  static void removeUnfinished(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(UNFINISHED));
  }

  /** The writes are durable at once, so every earlier one must be already. */
  synchronized void load(GatheredWrites writes) throws IOException, RocksDBException {
    // An old file may be a second name of a table that is in use.
    Files.deleteIfExists(unfinished);
    try (EnvOptions file = new EnvOptions().setBytesPerSync(options.bytesPerSync());
        SstFileWriter table = new SstFileWriter(file, options);
        IngestExternalFileOptions byLink = new IngestExternalFileOptions().setMoveFiles(true)) {
      table.open(unfinished.toString());
      writes.writeTo(table);
      table.finish();
      database.ingestExternalFile(List.of(unfinished.toString()), byLink);
    } finally {
      Files.deleteIfExists(unfinished);
    }
  }
}
