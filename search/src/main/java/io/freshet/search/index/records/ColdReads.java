package io.freshet.search.index.records;

import io.freshet.runtime.disk.DirectReads;
import io.freshet.search.index.upkeep.MappedFiles;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Notices when a shard's records no longer fit in the page cache. While they do not, whoever will
 * read several pages asks the kernel for all of them first, and so waits for the disk once and not
 * for each. While they do, asking would only cost a system call. Any thread may call: a lost update
 * of a count does no harm.
 */
final class ColdReads {
  /** Hardly any read of a disk is faster. */
  private static final Duration SLOW = Duration.ofNanos(60_000);

  /** A busy machine makes reads slow too, so some pages are first looked up in the cache. */
  private static final int PROBES = 16;

  private static final Duration BETWEEN_PROBES = Duration.ofMillis(100);
  private static final int REQUESTS_AFTER_A_MISS = 16_384;

  /** An entry that is wanted again within about so many others is worth a page of the cache. */
  private static final int REMEMBERED = 1 << 13;

  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private final BooleanSupplier isCacheFull;
  private final int[] lately = new int[REMEMBERED];
  private int probesLeft;
  private long probedAtNanos = System.nanoTime();
  private int requestsLeft;

  ColdReads(BooleanSupplier isCacheFull) {
    this.isCacheFull = isCacheFull;
  }

  /** Whether ranking's files leave hardly any of the page cache. */
  boolean isCacheFull() {
    return isCacheFull.getAsBoolean();
  }

  /** Adds an entry to this thread's {@link UncachedEntries}, unless it is better read in place. */
  boolean requestUncached(LogFile file, int offset, int length) {
    if (!file.isOnlyOnDisk() || length > DirectReads.LONGEST_RANGE) {
      return false;
    }
    UncachedEntries entries = UncachedEntries.ofThisThread();
    if (!entries.has(file, offset)) {
      int mark = Long.hashCode((file.id << Integer.SIZE | offset) * SPREAD);
      if (lately[mark & (REMEMBERED - 1)] == mark) {
        return false;
      }
      lately[mark & (REMEMBERED - 1)] = mark;
      entries.request(file, offset, length);
    }
    return true;
  }

  boolean areLikely() {
    return requestsLeft > 0 || probesLeft > 0 || isCacheFull();
  }

  /** Some short reads, which began at this time, have ended. */
  void noteReadSince(long startNanos) {
    long now = System.nanoTime();
    if (now - startNanos > SLOW.toNanos() && now - probedAtNanos > BETWEEN_PROBES.toNanos()) {
      probedAtNanos = now;
      probesLeft = PROBES;
    }
  }

  /** Has the kernel start to read a part of a file, if it is likely to have to. */
  void request(MemorySegment file, int offset, int length) {
    if (!file.isMapped()) {
      return;
    }
    if (probesLeft > 0) {
      probesLeft--;
      if (!file.asSlice(offset, length).isLoaded()) {
        requestsLeft = REQUESTS_AFTER_A_MISS;
      }
    }
    if (requestsLeft > 0) {
      requestsLeft--;
      MappedFiles.willNeed(file, offset, length);
    }
  }
}
