package io.freshet.search.index.records;

import io.freshet.search.index.upkeep.MappedFiles;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/**
 * Notices when a shard's records no longer fit in the page cache. While they do not, whoever will
 * read several pages asks the kernel for all of them first, and so waits for the disk once and not
 * for each. While they do, asking would only cost a system call. Any thread may call.
 */
final class ColdReads {
  /** No read of memory takes so long, and hardly any read of a disk is faster. */
  private static final Duration SLOW = Duration.ofNanos(40_000);

  private static final int REQUESTS_AFTER_A_SLOW_READ = 1024;

  /** Threads race for it, which does no harm. */
  private int requestsLeft;

  boolean areLikely() {
    return requestsLeft > 0;
  }

  /** Some short reads, which began at this time, have ended. */
  void noteReadSince(long startNanos) {
    if (System.nanoTime() - startNanos > SLOW.toNanos()) {
      requestsLeft = REQUESTS_AFTER_A_SLOW_READ;
    }
  }

  /** Has the kernel start to read a part of a file. */
  void request(MemorySegment file, int offset, int length) {
    requestsLeft--;
    MappedFiles.willNeed(file, offset, length);
  }
}
