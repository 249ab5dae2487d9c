package io.freshet.runtime.memory;

/**
 * Every part of the heap that something may fill. Those that requests fill are <em>pooled</em>:
 * each is sure of a quarter of its share, and takes the rest from {@link #POOL} while that lasts.
 * So all that can be held at once adds up to less than the heap. See journal/heap-shares.md.
 */
public enum HeapShare {
  /**
   * Overlays and segments' lists of items, of all search replicas. Columns have {@link ItemRoom}.
   */
  INDEX(0.3),
  /** The values of one item, which take up to twenty times as much while they are indexed. */
  ONE_ITEM(1.0 / 128),
  /** Rows and recent changes of all staging replicas. */
  ROW_CACHE(0.15),
  /** What searches have worked out about segments. */
  SEARCH_CACHE(0.08),
  /** Keyword tables and completions that running searches use. Past it they read the segments. */
  SEARCH_TABLES(0.1, Kind.ONLY_POOLED),
  /** The sort keys and facet values that running searches hold. */
  RANKINGS(1.0 / 16, Kind.POOLED),
  /** Applied Raft entries, kept for members that lag. */
  RAFT_LOG(1.0 / 16),
  /** Raft entries that await the disk, or their group's majority. */
  RAFT_PENDING(1.0 / 32),
  /** The writes that wait at the leaders of all shards. */
  WAITING_WRITES(5.0 / 128),
  /** One reply to an assembler's fetch. */
  FETCH_REPLY(1.0 / 128),
  /** The inputs of all derivations that are under way. */
  DERIVATION_INPUTS(1.0 / 32),
  /** RocksDB's block cache and write buffers. They are outside the heap, but sized by it. */
  STORES(0.1, Kind.OUTSIDE),

  /** Live changes that a gateway has not answered yet. */
  LIVE_WRITES(1.0 / 16, Kind.POOLED),
  BULK_WRITES(1.0 / 32, Kind.POOLED),
  /** The start of each live write, since takedowns come in small requests. */
  URGENT_WRITES(1.0 / 64, Kind.POOLED),
  /** The URLs and headers of all connections. */
  HEADS(1.0 / 32),
  /** The bodies of all other requests. */
  REQUESTS(1.0 / 64, Kind.POOLED),
  /** Open searches as they were parsed, which may be hundreds of times their bodies. */
  PARSED_SEARCHES(1.0 / 32, Kind.POOLED),
  /** The first hits and records of each reply, so that large pages cannot crowd out small ones. */
  SMALL_REPLIES(1.0 / 32, Kind.POOLED),
  LARGE_REPLIES(1.0 / 12, Kind.POOLED),
  /** Rendered bytes that clients have not read yet. They are outside the heap. */
  UNSENT(1.0 / 32, Kind.OUTSIDE),
  /** What the pooled shares hold, together, beyond what each is sure of. */
  POOL(1.0 / 8);

  private enum Kind {
    OWN,
    POOLED,
    ONLY_POOLED,
    OUTSIDE
  }

  private final double fraction;
  private final Kind kind;

  HeapShare(double fraction) {
    this(fraction, Kind.OWN);
  }

  HeapShare(double fraction, Kind kind) {
    this.fraction = fraction;
    this.kind = kind;
  }

  boolean isOnHeap() {
    return kind != Kind.OUTSIDE;
  }

  /** What it may hold whatever the others do. */
  long sureOf(long heapBytes) {
    return switch (kind) {
      case OWN, OUTSIDE -> of(heapBytes);
      case POOLED -> of(heapBytes) / 4;
      case ONLY_POOLED -> 0;
    };
  }

  /** The most that it may hold. */
  public long of(long heapBytes) {
    return (long) (heapBytes * fraction);
  }
}
