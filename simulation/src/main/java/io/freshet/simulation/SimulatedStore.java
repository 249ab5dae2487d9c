package io.freshet.simulation;

import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An open store on a simulated disk. */
final class SimulatedStore implements KeyValueStore {
  private final List<Object> openSnapshots = new ArrayList<>();

  /** As much less than a real store's as a simulated heap is. */
  private static final long LEAST_BYTES_OF_A_TABLE = 64 << 10;

  private final MountedDisk disk;
  private final StoreContent content;
  private final Runnable onClose;
  private @Nullable StoreException failure;
  private boolean closed;

  SimulatedStore(MountedDisk disk, StoreContent content, Runnable onClose) {
    this.disk = disk;
    this.content = content;
    this.onClose = onClose;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    checkIntact();
    return content.get(key);
  }

  @Override
  public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
    try (Snapshot snapshot = snapshot()) {
      snapshot.scan(from, to, visitor);
    }
  }

  @Override
  public Batch newBatch(long expectedBytes) {
    List<Write> gathered = new ArrayList<>();
    return new Batch() {
      @Override
      public void add(List<Write> writes) {
        gathered.addAll(writes);
      }

      @Override
      public void write() {
        checkOpen();
        disk.beforeWriteToStore();
        content.write(List.copyOf(gathered));
      }

      @Override
      public void close() {
        gathered.clear();
      }
    };
  }

  /**
   * As in the real store, a table follows a sync and is durable at once. A crash may follow each.
   */
  @Override
  public Batch newBatchOfNewKeys(long expectedBytes) {
    Batch batch = newBatch(expectedBytes);
    if (expectedBytes < LEAST_BYTES_OF_A_TABLE) {
      return batch;
    }
    return new Batch() {
      @Override
      public void add(List<Write> writes) {
        batch.add(writes);
      }

      @Override
      public void write() {
        sync();
        batch.write();
        content.sync();
        disk.beforeWrite();
      }

      @Override
      public void close() {
        batch.close();
      }
    };
  }

  @Override
  public void sync() {
    checkOpen();
    disk.beforeWriteThatNeedsSpace();
    content.sync();
  }

  @Override
  public BooleanSupplier presentSnapshotsEnded() {
    List<Object> present = List.copyOf(openSnapshots);
    return () -> Collections.disjoint(openSnapshots, present);
  }

  @Override
  public Snapshot snapshot() {
    checkOpen();
    Object token = new Object();
    openSnapshots.add(token);
    return new Snapshot() {
      private StoreContent.@Nullable Frozen frozen = content.freeze();

      @Override
      public byte @Nullable [] get(byte[] key) {
        return entries().get(key);
      }

      @Override
      public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
        entries().scan(from, to, visitor);
      }

      @Override
      public void close() {
        if (frozen != null) {
          frozen.release();
          openSnapshots.remove(token);
          frozen = null;
        }
      }

      private StoreContent.Frozen entries() {
        checkIntact();
        if (frozen == null) {
          throw MountedDisk.failure("the snapshot is closed");
        }
        return frozen;
      }
    };
  }

  @Override
  public FileSet files() {
    sync();
    checkIntact();
    byte[] file = content.asFile();
    Object token = new Object();
    openSnapshots.add(token);
    return new FileSet() {
      @Override
      public SortedMap<String, Long> sizes() {
        return new TreeMap<>(Map.of(StoreContent.FILE, (long) file.length));
      }

      @Override
      public byte[] read(String name, long offset, int length) {
        checkIntact();
        if (!openSnapshots.contains(token)) {
          throw MountedDisk.failure("the files are closed");
        }
        return Arrays.copyOfRange(file, (int) offset, (int) offset + length);
      }

      @Override
      public void close() {
        openSnapshots.remove(token);
      }
    };
  }

  @Override
  public void check() {
    checkOpen();
    if (failure != null) {
      throw failure;
    }
    disk.checkStoresWork();
  }

  /** It keeps nothing that was replaced. */
  @Override
  public void compact(byte[] from, byte[] to) {}

  @Override
  public long scrub() {
    checkIntact();
    if (content.unreadable) {
      throw new StoreException("Input/output error", new IOException(), false);
    }
    return 0;
  }

  private void checkIntact() {
    checkOpen();
    if (content.damaged) {
      failure = new StoreException("block checksum mismatch", new IOException(), true);
      throw failure;
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      onClose.run();
    }
  }

  private void checkOpen() {
    disk.checkMounted();
    if (closed) {
      throw MountedDisk.failure("the store is closed");
    }
  }
}
