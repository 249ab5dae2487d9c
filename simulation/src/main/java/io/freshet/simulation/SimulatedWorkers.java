package io.freshet.simulation;

import io.freshet.runtime.Workers;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Workers whose tasks each wait a random while, and then run in one step. */
final class SimulatedWorkers implements Workers {
  private static final long MAX_QUERY_NANOS = 500_000;

  private final SimulatedLoop loop;
  private final SimulatedDisk disk;
  private final RandomGenerator random;

  SimulatedWorkers(SimulatedLoop loop, SimulatedDisk disk, RandomGenerator random) {
    this.loop = loop;
    this.disk = disk;
    this.random = random;
  }

  @Override
  public Executor serial(String name) {
    return new Executor() {
      private long busyUntil;

      @Override
      public void execute(Runnable task) {
        busyUntil = Math.max(busyUntil, loop.now()) + disk.drawLatencyNanos();
        loop.runAt(busyUntil, this, task);
      }
    };
  }

  @Override
  public Executor queries() {
    return new Executor() {
      @Override
      public void execute(Runnable task) {
        loop.runAt(loop.now() + random.nextLong(MAX_QUERY_NANOS), this, task);
      }
    };
  }
}
