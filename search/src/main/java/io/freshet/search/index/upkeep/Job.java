package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Work handed to a background thread. Whoever must wait for a job that has not begun does it
 * instead, so that one shard never waits behind another's queue.
 */
public final class Job<T> {
  private @Nullable IOSupplier<T> work;
  private @Nullable T result;
  private @Nullable Throwable failure;
  private volatile boolean done;
  private volatile boolean hurried;

  /**
   * All that the executor's queue holds, and empty once the job has begun. A job that was done out
   * of turn may stay queued for as long as a merge takes, and a drain's result holds its overlay.
   */
  private final AtomicReference<@Nullable Job<T>> queued = new AtomicReference<>(this);

  private @Nullable Runnable atEnd;

  private Job(IOSupplier<T> work, Runnable atEnd) {
    this.work = work;
    this.atEnd = atEnd;
  }

  public static <T> Job<T> start(Executor executor, IOSupplier<T> work) {
    return start(executor, work, () -> {});
  }

  /**
   * @param atEnd runs once, when the work has ended or is skipped
   */
  static <T> Job<T> start(Executor executor, IOSupplier<T> work, Runnable atEnd) {
    Job<T> job = new Job<>(work, atEnd);
    AtomicReference<@Nullable Job<T>> queued = job.queued;
    executor.execute(() -> {
      Job<T> due = queued.get();
      if (due != null) {
        due.run();
      }
    });
    return job;
  }

  public boolean isDone() {
    return done;
  }

  /** From now on it does not give way to other threads. */
  public void hurry() {
    hurried = true;
  }

  boolean isHurried() {
    return hurried;
  }

  /** The job's result, or what it threw. */
  public T await() throws IOException {
    hurry();
    return finish();
  }

  private synchronized T finish() throws IOException {
    run();
    if (result == null) {
      throw new IOException("background work on the index failed: " + failure, failure);
    }
    return result;
  }

  /** Skips the job unless it has begun. Then it waits, and gives the result if there is one. */
  public @Nullable T abandon() {
    hurry();
    synchronized (this) {
      work = null;
      end();
      return result;
    }
  }

  private synchronized void run() {
    IOSupplier<T> task = work;
    work = null;
    queued.set(null);
    try {
      if (task != null) {
        PoliteThread.begin(this);
        result = task.get();
      }
    } catch (IOException | RuntimeException | InternalError e) {
      // The last is a failed read of a mapped file, which must cost only the index.
      failure = e;
    } finally {
      PoliteThread.end();
      end();
      done = true;
    }
  }

  private void end() {
    if (atEnd != null) {
      atEnd.run();
      atEnd = null;
    }
  }
}
