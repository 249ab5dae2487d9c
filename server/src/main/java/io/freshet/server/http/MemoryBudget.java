package io.freshet.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that a node holds for requests that it has not answered yet. */
public final class MemoryBudget {
  /** How much of the budget a request may fill, so that urgent ones always find room. */
  public enum Priority {
    BULK(4),
    LIVE(7),
    URGENT(8);

    private final int eighths;

    Priority(int eighths) {
      this.eighths = eighths;
    }
  }

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Takes bytes if they fit. A request that is alone always fits, so none is refused for ever.
   *
   * @param held what the same request has taken already
   */
  boolean tryTake(long bytes, long held, Priority priority) {
    long before = usedBytes.getAndAdd(bytes);
    if (before == held || before + bytes <= limitBytes / 8 * priority.eighths) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  void giveBack(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  long usedBytes() {
    return usedBytes.get();
  }
}
