package io.freshet.runtime;

import java.time.Duration;

/**
 * Notices when a node has stood still for so long that its clients may have turned to another. Make
 * and close it on the loop. Any thread may ask it.
 */
public final class Pauses implements AutoCloseable {
  public static final Duration SHORTEST = Duration.ofSeconds(1);

  private final Loop loop;
  private final Loop.Timer timer;
  private long tickedAt;
  private long wokeAt;
  private boolean hasPaused;

  public Pauses(Loop loop) {
    this.loop = loop;
    tickedAt = loop.nanoTime();
    timer = loop.repeat(SHORTEST.dividedBy(10), this::tick);
  }

  /** A pause counts even before the loop has run again, since other threads may wake first. */
  public synchronized boolean happenedSince(long nanos) {
    return isOverdue(loop.nanoTime()) || (hasPaused && wokeAt - nanos >= 0);
  }

  private synchronized void tick() {
    long now = loop.nanoTime();
    if (isOverdue(now)) {
      hasPaused = true;
      wokeAt = now;
    }
    tickedAt = now;
  }

  private boolean isOverdue(long now) {
    return now - tickedAt > SHORTEST.toNanos();
  }

  @Override
  public void close() {
    timer.cancel();
  }
}
