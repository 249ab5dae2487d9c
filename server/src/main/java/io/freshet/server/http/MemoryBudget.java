package io.freshet.server.http;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that a node holds for requests that it has not answered yet. */
public final class MemoryBudget {
  /** Each kind of request has a part of the budget to itself, so none can crowd another out. */
  public enum Pool {
    BULK(2),
    LIVE(4),
    /** The start of each live write, since takedowns come in small requests. */
    URGENT(1),
    /** Queries and administration. */
    OTHER(1);

    private final int eighths;

    Pool(int eighths) {
      this.eighths = eighths;
    }
  }

  private final long limitBytes;
  private final Map<Pool, AtomicLong> used = new EnumMap<>(Pool.class);

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    for (Pool pool : Pool.values()) {
      used.put(pool, new AtomicLong());
    }
  }

  /**
   * Takes bytes if they fit. A request that is alone in its pool always fits, so none is refused
   * for ever.
   *
   * @param held what the same request has taken from the pool already
   */
  boolean tryTake(Pool pool, long bytes, long held) {
    long before = add(pool, bytes);
    if (before == held || before + bytes <= limitBytes / 8 * pool.eighths) {
      return true;
    }
    giveBack(pool, bytes);
    return false;
  }

  void giveBack(Pool pool, long bytes) {
    add(pool, -bytes);
  }

  long usedBytes() {
    return used.values().stream().mapToLong(AtomicLong::get).sum();
  }

  private long add(Pool pool, long bytes) {
    return Objects.requireNonNull(used.get(pool)).getAndAdd(bytes);
  }
}
