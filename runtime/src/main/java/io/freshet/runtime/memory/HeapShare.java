package io.freshet.runtime.memory;

/**
 * Every part of the heap that something may fill. The index and the caches stay full; the other
 * parts are bounds on bursts.
 */
public enum HeapShare {
  /**
   * Overlays and segments' lists of items, of all search replicas. Columns have {@link ItemRoom}.
   */
  INDEX(0.35),
  /** The values of one item, which take up to twenty times as much while they are indexed. */
  ONE_ITEM(1.0 / 128),
  /** Rows and recent changes of all staging replicas. */
  ROW_CACHE(0.2),
  /** What searches have worked out about segments. */
  SEARCH_CACHE(0.08),
  /** Keyword tables and completions that running searches use. Past it they read the segments. */
  SEARCH_TABLES(0.2),
  /** The sort keys and facet values that running searches hold. */
  RANKINGS(1.0 / 16),
  /** Applied Raft entries, kept for members that lag. */
  RAFT_LOG(1.0 / 8),
  /** Raft entries that await the disk, or their group's majority. */
  RAFT_PENDING(1.0 / 16),
  /** One kind of write that waits at one shard's leader. */
  ADMISSION_LANE(1.0 / 128),
  /** One reply to an assembler's fetch. */
  FETCH_REPLY(1.0 / 128),
  /** The inputs of all derivations that are under way. */
  DERIVATION_INPUTS(1.0 / 16),
  /** RocksDB's block cache and write buffers. They are outside the heap, but sized by it. */
  STORES(0.1),

  /** Live changes that a gateway has not answered yet. */
  LIVE_WRITES(1.0 / 16),
  BULK_WRITES(1.0 / 32),
  /** The start of each live write, since takedowns come in small requests. */
  URGENT_WRITES(1.0 / 64),
  /** The URLs and headers of all connections. */
  HEADS(1.0 / 16),
  /** The bodies of all other requests. */
  REQUESTS(1.0 / 64),
  /** Open searches as they were parsed, which may be hundreds of times their bodies. */
  PARSED_SEARCHES(1.0 / 32),
  /** The first hits and records of each reply, so that large pages cannot crowd out small ones. */
  SMALL_REPLIES(1.0 / 32),
  LARGE_REPLIES(1.0 / 12),
  /** Rendered bytes that clients have not read yet. They are outside the heap. */
  UNSENT(1.0 / 32);

  private final double fraction;

  HeapShare(double fraction) {
    this.fraction = fraction;
  }

  public long of(long heapBytes) {
    return (long) (heapBytes * fraction);
  }
}
