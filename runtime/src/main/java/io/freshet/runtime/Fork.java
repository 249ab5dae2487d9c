package io.freshet.runtime;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs once: on the worker that is given it, or on the thread that needs it first. So
 * nobody waits for work that has not begun, and the simulator's one thread never waits.
 */
public final class Fork implements Runnable {
  private final FutureTask<Boolean> task;

  public Fork(Runnable work) {
    task = new FutureTask<>(work, true);
  }

  @Override
  public void run() {
    task.run();
  }

  /** Returns when the work has ended and its writes are visible, with what it threw, if anything. */
  public @Nullable RuntimeException join() {
    task.run();
    try {
      Uninterruptibles.getUninterruptibly(task);
      return null;
    } catch (ExecutionException wrapped) {
      if (wrapped.getCause() instanceof RuntimeException failure) {
        return failure;
      }
      Throwables.throwIfUnchecked(Futures.cause(wrapped));
      throw new IllegalStateException(wrapped);
    }
  }
}
