package io.freshet.search.index.upkeep;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a node's free disk among the merges of its indexes. A merge can wait, so none may take
 * what the log needs for takedowns. Any thread may call.
 */
public final class DiskRoom {
  private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);

  /** The log stops at two thirds of this. */
  public static final long KEPT_FREE_BYTES = 192 << 20;

  private static final Duration AFTER_A_SHORTAGE = Duration.ofSeconds(30);

  /** Java gives only the system's text for these. */
  private static final List<String> SHORTAGES =
      List.of(
          "No space left on device", "Disk quota exceeded", "Too many open files", "Map failed");

  private final LongSupplier freeBytes;
  private final LongSupplier nanoTime;
  private long reservedBytes;
  private long closedUntilNanos;

  public DiskRoom(LongSupplier freeBytes, LongSupplier nanoTime) {
    this.freeBytes = freeBytes;
    this.nanoTime = nanoTime;
    closedUntilNanos = nanoTime.getAsLong();
  }

  /** Whether the machine lacked room or file handles, and nothing is damaged. */
  public static boolean isShortage(Throwable failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    return causes.stream().noneMatch(CorruptIndexException.class::isInstance)
        && causes.stream()
            .filter(IOException.class::isInstance)
            .anyMatch(
                cause -> SHORTAGES.stream().anyMatch(String.valueOf(cause.getMessage())::contains));
  }

  /** How much one more piece of work may write. */
  public long spareBytes() {
    return spareOf(freeBytes.getAsLong());
  }

  private synchronized long spareOf(long free) {
    return nanoTime.getAsLong() - closedUntilNanos < 0
        ? -1
        : free - KEPT_FREE_BYTES - reservedBytes;
  }

  /** Whether files that were given up should be freed as soon as they can be. */
  public boolean isShort() {
    return spareBytes() < KEPT_FREE_BYTES;
  }

  /**
   * Whether a log may copy what is live in one more file. That frees more than it takes, but only
   * later. So it may use a little of what merges must leave, once its earlier files are freed.
   */
  public boolean allowsCleaning(boolean hasFilesToFree) {
    return spareBytes() >= (hasFilesToFree ? 0 : -KEPT_FREE_BYTES / 4);
  }

  /** Starts a merge that writes at most so much; null if there is no room for it. */
  public <T> @Nullable Job<T> tryToStart(Executor lane, long bytes, IOSupplier<T> merge) {
    return reserve(bytes, freeBytes.getAsLong())
        ? Job.start(lane, merge, () -> release(bytes))
        : null;
  }

  private synchronized boolean reserve(long bytes, long free) {
    boolean fits = bytes <= spareOf(free);
    reservedBytes += fits ? bytes : 0;
    return fits;
  }

  private synchronized void release(long bytes) {
    reservedBytes -= bytes;
  }

  /**
   * Waits for a merge, and says whether it met a shortage all the same. Its sources then stay as
   * they are, and no merge starts for a while.
   */
  public boolean putsOff(Job<?> merge) throws IOException {
    try {
      merge.await();
      return false;
    } catch (IOException e) {
      if (!isShortage(e)) {
        throw e;
      }
      LOG.warn("A merge of index files is put off: {}", Throwables.getRootCause(e).toString());
      synchronized (this) {
        closedUntilNanos = nanoTime.getAsLong() + AFTER_A_SHORTAGE.toNanos();
      }
      return true;
    }
  }
}
