package io.freshet.runtime.disk;

import io.freshet.runtime.BackgroundThreads;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's stores within their shares of the page cache and of the disk. */
final class StoreUpkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreUpkeep.class);

  /**
   * Each round also drops what compactions have read ahead, so it must not come much more often.
   */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** Of a machine's memory, about this much is left for the page cache. */
  private static final double CACHE_SHARE = 0.4;

  /** What ranking reads of the same items, for each byte that they take in a store. */
  private static final double RANKING_PER_STORED_BYTE = 0.6;

  private final Collection<RocksStore> stores;
  private final long machineBytes;
  private final Thread thread = BackgroundThreads.named("store-upkeep").newThread(this::run);

  /**
   * @param stores those that are open at any time
   * @param machineBytes the memory of the machine, or of the container
   */
  StoreUpkeep(Collection<RocksStore> stores, long machineBytes) {
    this.stores = stores;
    this.machineBytes = machineBytes;
  }

  void start() {
    thread.start();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        makeRound();
      }
    } catch (InterruptedException closing) {
      LOG.debug("The stores are closed");
    }
  }

  /** The stores get the part of the page cache that ranking leaves. */
  void makeRound() {
    double storedBytes = stores.stream().mapToLong(store -> store.tables().bytes()).sum();
    double cachedBytes = CACHE_SHARE * machineBytes - RANKING_PER_STORED_BYTE * storedBytes;
    for (RocksStore store : stores) {
      try {
        if (cachedBytes < storedBytes) {
          store.tables().keepCached(cachedBytes / storedBytes);
        }
        store.tables().planCompactions();
      } catch (UncheckedIOException failure) {
        // The store has closed, or its own next check will meet the failure.
        LOG.debug("A store missed its upkeep", failure);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
