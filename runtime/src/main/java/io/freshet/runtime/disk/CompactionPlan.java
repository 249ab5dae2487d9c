package io.freshet.runtime.disk;

import org.rocksdb.MutableColumnFamilyOptions;

/**
 * When a store's new tables are compacted. Keys are hashes, so each such compaction rewrites the
 * whole next level. A load replaces nothing, so its tables wait, and are rewritten only once. See
 * journal/loaded-tables.md.
 *
 * @param flushes how many new tables start a compaction
 * @param waits whether none starts for now
 * @param hasLoadedTables whether a load has left so many tables that writes must not wait for them
 */
record CompactionPlan(int flushes, boolean waits, boolean hasLoadedTables) {
  private static final int FLUSHES = 12;

  /** Flushed tables take room beside what they replace, and twice while they are compacted. */
  private static final int FLUSHES_ON_A_FILLING_DISK = 4;

  private static final long ROOMY_FREE_BYTES = 5L << 30;
  private static final long LEAST_FREE_BYTES_TO_WAIT = 7L << 29;

  /** A read may ask each one's filter. Half of them hold only the key that ends a checkpoint. */
  private static final int MOST_TABLES_THAT_WAIT = 144;

  static final CompactionPlan USUAL = new CompactionPlan(FLUSHES, false, false);

  /** An earlier process may have been loading. */
  static final CompactionPlan BEFORE_OPENING = new CompactionPlan(FLUSHES, false, true);

  /** What a plan follows from. */
  record Facts(boolean isLoading, long newTables, long storedBytes, long freeBytes) {}

  CompactionPlan next(Facts now) {
    return new CompactionPlan(
        now.freeBytes > ROOMY_FREE_BYTES ? FLUSHES : FLUSHES_ON_A_FILLING_DISK,
        now.isLoading
            && now.newTables < MOST_TABLES_THAT_WAIT
            && now.freeBytes - now.storedBytes > ROOMY_FREE_BYTES,
        (now.isLoading && now.freeBytes > ROOMY_FREE_BYTES)
            || (hasLoadedTables && now.newTables > FLUSHES));
  }

  /**
   * Whether compactions may be slow, with the disk and the count of tables far from their limits.
   */
  boolean canWait(Facts now) {
    return now.freeBytes > LEAST_FREE_BYTES_TO_WAIT
        && now.newTables < tablesThatSlowWrites() - FLUSHES / 2;
  }

  boolean isBehind(Facts now) {
    return hasLoadedTables && now.newTables > 2 * FLUSHES;
  }

  int tablesThatSlowWrites() {
    return 2 * (hasLoadedTables ? MOST_TABLES_THAT_WAIT : FLUSHES);
  }

  MutableColumnFamilyOptions asOptions() {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(flushes)
        .setDisableAutoCompactions(waits)
        .setLevel0SlowdownWritesTrigger(tablesThatSlowWrites())
        .setLevel0StopWritesTrigger(tablesThatSlowWrites() + FLUSHES)
        .build();
  }
}
