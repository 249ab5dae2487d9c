package io.freshet.testbed.load;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Virtual threads that end together. Closing waits for all, and throws the first one's failure. */
public final class Tasks implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Semaphore room;

  public Tasks() {
    this(Integer.MAX_VALUE);
  }

  /**
   * @param limit how many may run at once
   */
  public Tasks(int limit) {
    room = new Semaphore(limit);
  }

  /** Sleeps until a reading of {@link System#nanoTime}. */
  public static void sleepUntil(long nanoTime) {
    for (long left = nanoTime - System.nanoTime(); left > 0; left = nanoTime - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  public static void sleep(Duration time) {
    sleepUntil(System.nanoTime() + time.toNanos());
  }

  /** Waits until another task may start. For the one thread that starts them. */
  public void awaitRoom() {
    room.acquireUninterruptibly();
    room.release();
  }

  /** Starts a task once there is room. Throws if an earlier one has failed. */
  public void start(Runnable task) {
    throwIfFailed();
    room.acquireUninterruptibly();
    threads.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      } finally {
        room.release();
      }
    });
  }

  public boolean hasFailed() {
    return failure.get() != null;
  }

  private void throwIfFailed() {
    // Thrown once only, since try-with-resources cannot let a failure suppress itself.
    Throwable first = failure.getAndSet(null);
    if (first != null) {
      Throwables.throwIfUnchecked(first);
    }
  }

  @Override
  public void close() {
    threads.close();
    throwIfFailed();
  }
}
