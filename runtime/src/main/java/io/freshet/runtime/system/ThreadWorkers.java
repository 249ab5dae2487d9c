package io.freshet.runtime.system;

import com.google.common.util.concurrent.MoreExecutors;
import io.freshet.runtime.DiskWaits;
import io.freshet.runtime.Loop;
import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.Workers;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Workers on real threads. A serial executor holds a thread only while it has tasks. */
final class ThreadWorkers implements Workers, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadWorkers.class);
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(20);

  private final Loop loop;
  private final Speedometer speedometer = new Speedometer();
  private final CpuShare cpuShare = new CpuShare();
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final ExecutorService blocking = Executors.newCachedThreadPool(threads("worker"));
  private final ExecutorService prompt =
      Executors.newCachedThreadPool(with(ThreadPriority.BRISK, threads("prompt")));
  private final ExecutorService flooding =
      Executors.newCachedThreadPool(with(ThreadPriority.USUAL, threads("flood")));
  private final DiskWaits diskWaits = new SampledDiskWaits();
  private final ExecutorService queries = queryPool();

  ThreadWorkers(Loop loop) {
    this.loop = loop;
    Executor sampler = serial("speedometer");
    loop.execute(() -> loop.repeat(Speedometer.PERIOD, () -> sampler.execute(speedometer::sample)));
    loop.execute(() -> loop.repeat(CpuShare.PERIOD, () -> sampler.execute(cpuShare::sample)));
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
  public <T> T hurry(Supplier<T> work) {
    boolean raised = ThreadPriority.BRISK.take();
    try {
      return work.get();
    } finally {
      if (raised) {
        var _ = ThreadPriority.USUAL.take();
      }
    }
  }

  @Override
  public Executor queries() {
    return guarded("queries", queries);
  }

  @Override
  public Executor floodingQueries() {
    return guarded("queries", flooding);
  }

  @Override
  public DiskWaits diskWaits() {
    return diskWaits;
  }

  @Override
  public int cores() {
    return cores;
  }

  @Override
  public double busyShare() {
    return cpuShare.busyShare();
  }

  @Override
  public int speed() {
    return speedometer.speed();
  }

  @Override
  public long coresId() {
    return cpuShare.coresId();
  }

  @Override
  public double cpuShare() {
    return cpuShare.share();
  }

  @Override
  public void close() {
    MoreExecutors.shutdownAndAwaitTermination(queries, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(flooding, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(prompt, CLOSE_WAIT);
    MoreExecutors.shutdownAndAwaitTermination(blocking, CLOSE_WAIT);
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

  private static ThreadFactory with(ThreadPriority priority, ThreadFactory threads) {
    return work ->
        threads.newThread(() -> {
          var _ = priority.take();
          work.run();
        });
  }

  /**
   * It wakes just the thread that worked last, whose stack and arrays are still in the cache. Its
   * callers limit how many tasks run at once. A thread stays, so that it keeps its priority.
   */
  private static ExecutorService queryPool() {
    return new ThreadPoolExecutor(
        0, Integer.MAX_VALUE, 1, TimeUnit.DAYS, new SynchronousQueue<>(), threads("query"));
  }

  private static ThreadFactory threads(String kind) {
    return Thread.ofPlatform().name("freshet-" + kind + "-", 1).daemon().factory();
  }
}
