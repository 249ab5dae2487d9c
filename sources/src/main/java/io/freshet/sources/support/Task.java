package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A thread that runs some work until it returns, and starts it again whenever it throws. */
public final class Task implements Running {
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(3);

  /** Work that ends soon after its thread is interrupted. */
  public interface Work {
    void run() throws Exception;
  }

  private final Thread thread;
  private volatile boolean closed;

  private Task(Thread.Builder builder, Activity activity, Work work) {
    thread = builder.unstarted(() -> keepRunning(activity, work));
    thread.start();
  }

  /** For work that mostly waits. */
  public static Task light(String name, Activity activity, Work work) {
    return new Task(Thread.ofVirtual().name(name), activity, work);
  }

  /** For work that may compute for long, which on a virtual thread would starve the others. */
  public static Task heavy(String name, Activity activity, Work work) {
    return new Task(Thread.ofPlatform().daemon().name(name), activity, work);
  }

  /** Runs work that blocks. */
  public static <T> CompletableFuture<T> inBackground(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        result.complete(work.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /** Waits for a future that has a deadline of its own, and throws what it failed with. */
  public static <T extends @Nullable Object> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new CompletionException(e);
    }
  }

  /** Runs a step that an interrupted thread cannot take, and keeps the interrupt for the caller. */
  public static void despiteInterrupt(Runnable step) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      step.run();
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void keepRunning(Activity activity, Work work) {
    Backoff backoff = new Backoff(Duration.ofMillis(100), LONGEST_PAUSE);
    while (!closed) {
      long started = System.nanoTime();
      try {
        work.run();
        return;
      } catch (Exception e) {
        if (closed) {
          return;
        }
        activity.problem(e);
      }
      if (System.nanoTime() - started > LONGEST_PAUSE.toNanos()) {
        backoff.reset();
      }
      try {
        backoff.sleep();
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /** Asks the work to end, without waiting for it. */
  public void interrupt() {
    closed = true;
    thread.interrupt();
  }

  @Override
  public void close() {
    interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_WAIT);
    if (thread.isAlive()) {
      Thread.startVirtualThread(this::insist);
    }
  }

  /** A library may have swallowed the interrupt, and closed work must not go on for ever. */
  private void insist() {
    while (thread.isAlive()) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, LONGEST_PAUSE);
    }
  }
}
