package io.freshet.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Works on a few shards or files at once. */
final class InParallel {
  private static final int THREADS = 8;

  private InParallel() {}

  /** The results in the tasks' order. A failure stops the other tasks. */
  static <T> List<T> run(List<Callable<T>> tasks) throws IOException {
    ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : tasks.stream().map(threads::submit).toList()) {
        results.add(Uninterruptibles.getUninterruptibly(result));
      }
      return results;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause.getMessage(), cause);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }
}
