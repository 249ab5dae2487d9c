package io.freshet.runtime.disk;

import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Keeps native memory from being freed while in use, or used once freed; either ends the JVM. */
final class NativeGuard {
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private volatile boolean closing;
  private boolean freed;

  <T extends @Nullable Object> T use(Io.Call<T> work) throws IOException, RocksDBException {
    lock.readLock().lock();
    try {
      checkOpen();
      return work.call();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Long work calls this as it goes, so that a close need not wait for all of it. */
  void checkOpen() throws IOException {
    if (closing) {
      throw new IOException("it is closed");
    }
  }

  /** Waits for the users to leave, and then frees, once. */
  void close(Runnable free) {
    closing = true;
    lock.writeLock().lock();
    try {
      if (!freed) {
        freed = true;
        free.run();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
