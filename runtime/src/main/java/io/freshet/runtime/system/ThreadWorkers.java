package io.freshet.runtime.system;

import com.google.common.util.concurrent.MoreExecutors;
import io.freshet.runtime.Loop;
import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.Workers;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Workers on real threads. A serial executor holds a thread only while it has tasks. */
final class ThreadWorkers implements Workers, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadWorkers.class);
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(20);

  private final Loop loop;
  private final ExecutorService blocking =
      Executors.newCachedThreadPool(ThreadPriority.WORK.threads("freshet-worker"));
  private final ExecutorService prompt =
      Executors.newCachedThreadPool(ThreadPriority.PROMPT.threads("freshet-prompt"));
  private final ExecutorService queries =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(), ThreadPriority.WORK.threads("freshet-query"));

  private final ExecutorService surplusQueries =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          ThreadPriority.SPARE.threads("freshet-surplus"));

  ThreadWorkers(Loop loop) {
    this.loop = loop;
  }

  @Override
  public Executor serial(String name) {
    return guarded(name, MoreExecutors.newSequentialExecutor(blocking));
  }

  @Override
  public Executor prompt(String name) {
    return guarded(name, MoreExecutors.newSequentialExecutor(prompt));
  }

  @Override
  public Executor queries() {
    return guarded("queries", queries);
  }

  @Override
  public Executor surplusQueries() {
    return guarded("queries", surplusQueries);
  }

  @Override
  public void close() {
    MoreExecutors.shutdownAndAwaitTermination(surplusQueries, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(queries, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(blocking, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(prompt, CLOSE_WAIT);
  }

  private Executor guarded(String name, Executor executor) {
    return task -> {
      try {
        executor.execute(() -> run(name, task));
      } catch (RejectedExecutionException closed) {
        LOG.trace("dropped a task for {}, because the workers are closed", name);
      }
    };
  }

  private void run(String name, Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      loop.fail(new IllegalStateException("the worker " + name + " failed: " + failure, failure));
    }
  }
}
