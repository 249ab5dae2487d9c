package io.freshet.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A node's one thread, with its clocks. A task that throws stops the node. */
public interface Loop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Keeps the task from running. Call it on the loop. */
    void cancel();
  }

  /** Queues a task, from any thread. Tasks run in order, and never inside this call. */
  @Override
  void execute(Runnable task);

  /** Whether the caller is on the loop. */
  boolean isCurrent();

  /** Runs a task once, after a delay. Call it on the loop. */
  Timer schedule(Duration delay, Runnable task);

  /** Runs a task again and again, about a {@code period} apart. Call it on the loop. */
  Timer repeat(Duration period, Runnable task);

  /** A monotonic clock, for any thread. */
  long nanoTime();

  /** The time of day, for any thread. It may jump either way. */
  long wallMillis();

  /** For use on the loop only. */
  RandomGenerator random();

  /** Stops the node because an invariant broke. Use it where a future would swallow the throw. */
  void fail(Throwable cause);
}
