package io.freshet.search.index.column;

/** Every column at one moment. Any thread may read through it until it is released. */
public final class Snapshot {
  final long position;

  private final long number;
  private final int items;
  private volatile boolean released;

  Snapshot(long number, long position, int items) {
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
    released = true;
  }

  boolean isReleased() {
    return released;
  }
}
