package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Work handed to a background thread. Whoever must wait for a job that has not begun does it
 * instead, so that one shard never waits behind another's queue.
 */
public final class Job<T> {
  private @Nullable IOSupplier<T> work;
  private @Nullable T result;
  private @Nullable Exception failure;
  private volatile boolean done;
  private volatile boolean hurried;

  private Job(IOSupplier<T> work) {
    this.work = work;
  }

  public static <T> Job<T> start(Executor executor, IOSupplier<T> work) {
    Job<T> job = new Job<>(work);
    executor.execute(job::run);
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
      return result;
    }
  }

  private synchronized void run() {
    IOSupplier<T> task = work;
    work = null;
    try {
      if (task != null) {
        PoliteThread.begin(this);
        result = task.get();
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    } finally {
      PoliteThread.end();
      done = true;
    }
  }
}
