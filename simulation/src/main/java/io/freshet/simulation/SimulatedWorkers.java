package io.freshet.simulation;

import io.freshet.runtime.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Workers whose tasks each wait a random while, and then run in one step. */
final class SimulatedWorkers implements Workers {
  private static final long MAX_QUERY_NANOS = 500_000;
  private static final Duration HUNG_PAUSE = Duration.ofMillis(50);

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
    return new Serial();
  }

  @Override
  public int cores() {
    return Processor.CORES;
  }

  @Override
  public double busyShare() {
    return loop.processor().busyShare();
  }

  @Override
  public int speed() {
    return loop.processor().speed();
  }

  @Override
  public Executor queries() {
    return new Queries();
  }

  /** The threads that take clients' requests, which never wait for searches. */
  Executor requests() {
    return new Pool();
  }

  class Pool implements Executor {
    @Override
    public void execute(Runnable task) {
      loop.runAt(loop.now() + random.nextLong(MAX_QUERY_NANOS), this, task);
    }
  }

  /** Its tasks wait for the processor. */
  final class Queries extends Pool {}

  /** Runs its tasks in order, each after the disk's latency. */
  final class Serial implements Executor {
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private long busyUntil;

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        scheduleNext();
      }
    }

    void spend(long nanos) {
      busyUntil = Math.max(busyUntil, loop.now()) + nanos;
    }

    private void scheduleNext() {
      loop.runAt(Math.max(busyUntil, loop.now()) + disk.drawLatencyNanos(), this, this::runNext);
    }

    private void runNext() {
      if (disk.isHung()) {
        spend(HUNG_PAUSE.toNanos());
        scheduleNext();
        return;
      }
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        scheduleNext();
      }
    }
  }
}
