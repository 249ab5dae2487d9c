package io.freshet.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map on disk, without a log of its own. Keys order as unsigned bytes. Any thread may
 * call; calls block, and fail with {@link java.io.UncheckedIOException}, also once it is closed.
 *
 * <p>After a crash it holds exactly the batches up to some point at or after the last sync.
 */
public interface KeyValueStore extends AutoCloseable {
  /** Sets a key, or removes it if the value is null. */
  record Write(byte[] key, byte @Nullable [] value) {}

  /** Sees one entry of a scan, and returns whether to go on. */
  interface Visitor {
    boolean visit(byte[] key, byte[] value);
  }

  /** Writes that are gathered outside the heap. One thread uses it at a time. */
  interface Batch extends AutoCloseable {
    void add(List<Write> writes);

    /** As {@link KeyValueStore#write}. After a failure it may be tried again. */
    void write();

    /** It may be called twice. */
    @Override
    void close();
  }

  /** The store as it was at one moment. */
  interface Snapshot extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    void scan(byte[] from, byte @Nullable [] to, Visitor visitor);

    @Override
    void close();
  }

  /** The files of the store at one moment. A folder that holds them opens as that store. */
  interface FileSet extends AutoCloseable {
    /** By name. */
    SortedMap<String, Long> sizes();

    /** Reading a file's first bytes verifies all of it, so that no damage is passed on. */
    byte[] read(String name, long offset, int length);

    @Override
    void close();
  }

  byte @Nullable [] get(byte[] key);

  /**
   * As {@link #get} for each of some <em>rows</em>, whose keys start with 'r' and four bytes of a
   * hash. It costs less where the disk must be read.
   */
  default List<byte @Nullable []> getRows(List<byte[]> keys) {
    List<byte @Nullable []> rows = new ArrayList<>(keys.size());
    keys.forEach(key -> rows.add(get(key)));
    return rows;
  }

  /** Visits the keys in [from, to), in order, as they were at one moment. */
  void scan(byte[] from, byte @Nullable [] to, Visitor visitor);

  /** Applies the writes atomically. It is fastest when they are in key order. */
  default void write(List<Write> writes) {
    try (Batch batch = newBatch(0)) {
      batch.add(writes);
      batch.write();
    }
  }

  /** Does not block. */
  Batch newBatch(long expectedBytes);

  /** The same for a batch that mostly adds keys, as in a load. It differs only in what it costs. */
  default Batch newBatchOfNewKeys(long expectedBytes) {
    return newBatch(expectedBytes);
  }

  /** Makes every earlier batch survive a power cut. */
  void sync();

  /** Gives a test of whether every snapshot that is open now has been closed. It does not block. */
  BooleanSupplier presentSnapshotsEnded();

  /** About how much free disk {@link #purge} needs. */
  default long bytesToPurge() {
    return 0;
  }

  /** Frees the room of what was replaced or removed in [from, to). It may take minutes. */
  void compact(byte[] from, byte[] to);

  /**
   * Returns once no file holds anything that was replaced or removed before this call. It rewrites
   * the whole store, and first waits for the snapshots that are open.
   */
  default void purge() {
    sync();
    compact(new byte[0], new byte[] {-1});
  }

  Snapshot snapshot();

  /**
   * Syncs the store, and keeps its files readable. Until they are closed they count as a snapshot.
   */
  FileSet files();

  /**
   * Throws a {@link StoreException} if any call has since the store was opened, or if it would
   * refuse a write. Damage comes before other failures.
   */
  void check();

  /**
   * Verifies the checksums of the next part of its files, and gives that part's size. It gives 0 at
   * the end of a pass, and the next call begins another. One thread calls it at a time.
   */
  long scrub();

  @Override
  void close();
}
