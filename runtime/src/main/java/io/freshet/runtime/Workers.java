package io.freshet.runtime;

import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Threads for work that must not hold up the loop. A task that throws stops the node. */
public interface Workers {
  /** A new executor that runs its tasks one at a time, in order. They may block on the disk. */
  Executor serial(String name);

  /**
   * The same for short tasks that every change waits for. They get a core as soon as searches do,
   * where the system allows it.
   */
  default Executor prompt(String name) {
    return serial(name);
  }

  /** Does some of a worker's task with a larger share of busy cores, where the system allows it. */
  default <T> T hurry(Supplier<T> work) {
    return work.get();
  }

  /** The shared pool for queries. Each task gets a thread at once, so callers must limit them. */
  Executor queries();

  /** For a flood of costly queries. Its threads give way to those of {@link #queries}. */
  default Executor floodingQueries() {
    return queries();
  }

  default DiskWaits diskWaits() {
    return DiskWaits.NONE;
  }

  int cores();

  /** The share of the cores that was busy in the last seconds, from 0 to 1; 0 if unknown. */
  default double busyShare() {
    return 0;
  }

  /** How fast one core is, in a unit that all nodes share; 0 if that is not known. */
  default int speed() {
    return 0;
  }

  /** The same for nodes that share their cores with each other; 0 if that is not known. */
  default long coresId() {
    return 0;
  }

  /** How much of its cores the machine's host and other programs have lately left it, up to 1. */
  default double cpuShare() {
    return 1;
  }
}
