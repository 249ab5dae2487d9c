package io.freshet.search.index.column;

import java.util.concurrent.atomic.AtomicBoolean;

/** Every column at one moment. Any thread may read through it until it is released. */
public final class Snapshot {
  final long position;

  private final long number;
  private final int items;
  private final ItemMemory memory;
  private final AtomicBoolean released = new AtomicBoolean();

  Snapshot(ItemMemory memory, long number, long position, int items) {
    memory.retain();
    this.memory = memory;
    this.number = number;
    this.position = position;
    this.items = items;
  }

  /** Snapshots are numbered in the order in which they were taken. */
  public long number() {
    return number;
  }

  /** Only ordinals below this may be read. */
  public int items() {
    return items;
  }

  /** Any thread may call. The writer frees what the snapshot held at its next chance. */
  public void release() {
    if (!released.getAndSet(true)) {
      memory.release();
    }
  }

  boolean isReleased() {
    return released.get();
  }
}
