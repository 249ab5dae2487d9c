package io.freshet.runtime;

/** Learns how much of their time queries wait for the disk, and for a core. Any thread may call. */
public interface DiskWaits {
  DiskWaits NONE = new DiskWaits() {};

  /** Runs one query's work on the calling thread. */
  default void watch(Runnable work) {
    work.run();
  }

  /** How many queries must be under way to keep one core busy. */
  default int queriesACore() {
    return 1;
  }

  /** How many times as long queries take as they would if they never waited for a core. */
  default double stretch() {
    return 1;
  }
}
