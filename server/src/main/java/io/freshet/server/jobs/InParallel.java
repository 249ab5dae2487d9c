package io.freshet.server.jobs;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs work that blocks on other threads. None of them outlives the call. */
public final class InParallel {
  private static final Duration TICK = Duration.ofMillis(100);

  /** Looks after work from the caller's thread, and stops it by throwing. */
  public interface Watcher {
    void tick() throws IOException, InterruptedException;
  }

  private InParallel() {}

  /** The results in the tasks' order. The first failure stops the other tasks. */
  public static <T> List<T> run(int atOnce, List<Callable<T>> tasks)
      throws IOException, InterruptedException {
    return runWatched(atOnce, tasks, () -> {});
  }

  public static <T> T watched(Callable<T> work, Watcher watcher)
      throws IOException, InterruptedException {
    return runWatched(1, List.of(work), watcher).getFirst();
  }

  private static <T> List<T> runWatched(int atOnce, List<Callable<T>> tasks, Watcher watcher)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(atOnce, Thread.ofVirtual().factory());
    try {
      ExecutorCompletionService<T> ended = new ExecutorCompletionService<>(threads);
      List<Future<T>> results = tasks.stream().map(ended::submit).toList();
      for (int left = results.size(); left > 0; ) {
        Future<T> next = ended.poll(TICK.toMillis(), TimeUnit.MILLISECONDS);
        if (next == null) {
          watcher.tick();
        } else {
          next.get();
          left--;
        }
      }
      return results.stream().map(Future::resultNow).toList();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      throw new IOException(cause.getMessage(), cause);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }
}
