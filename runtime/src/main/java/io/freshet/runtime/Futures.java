package io.freshet.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins futures to the loop and the workers. */
public final class Futures {
  private Futures() {}

  /** The failure itself, without the wrappers that futures put around it. */
  public static Throwable cause(Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause;
  }

  /** A failed future that is cheap to pass on. The JDK's own wrapper would take a stack trace. */
  public static <T> CompletableFuture<T> refused(RuntimeException refusal) {
    return CompletableFuture.failedFuture(
        new CompletionException(null, refusal) {
          @Override
          public synchronized Throwable fillInStackTrace() {
            return this;
          }
        });
  }

  /** Runs work on a worker. Its result, or what it throws, completes the future on the loop. */
  public static <T extends @Nullable Object> CompletableFuture<T> supply(
      Loop loop, Executor worker, Supplier<T> work) {
    CompletableFuture<T> future = new CompletableFuture<>();
    worker.execute(() -> {
      try {
        T result = work.get();
        loop.execute(() -> future.complete(result));
      } catch (RuntimeException failure) {
        loop.execute(() -> future.completeExceptionally(failure));
      }
    });
    return future;
  }

  /** As {@link #supply}, for work without a result. */
  public static CompletableFuture<Void> run(Loop loop, Executor worker, Runnable work) {
    Supplier<Boolean> done =
        () -> {
          work.run();
          return true;
        };
    return supply(loop, worker, done).thenRun(() -> {});
  }

  /** Starts something on the loop, from any thread. What it throws stops the node. */
  public static <T extends @Nullable Object> CompletableFuture<T> onLoop(
      Loop loop, Supplier<CompletableFuture<T>> start) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.execute(() -> forward(start.get(), future));
    return future;
  }

  /** Completes {@code to} as {@code from} completes. */
  public static <T extends @Nullable Object> void forward(
      CompletableFuture<T> from, CompletableFuture<T> to) {
    from.whenComplete((result, failure) -> {
      if (failure == null) {
        to.complete(result);
      } else {
        to.completeExceptionally(cause(failure));
      }
    });
  }

  /** Gives {@code result}, whose cancellation now cancels the work that it stems from. */
  public static <T> CompletableFuture<T> cancelling(
      CompletableFuture<?> work, CompletableFuture<T> result) {
    result.whenComplete((_, failure) -> {
      if (failure instanceof CancellationException) {
        work.cancel(false);
      }
    });
    return result;
  }

  /** The results in order, once all are there. It fails, after all have ended, if any did. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes on the loop after a delay. Call it on the loop. */
  public static CompletableFuture<Void> delay(Loop loop, Duration delay) {
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    loop.schedule(delay, () -> future.complete(true));
    return future.thenRun(() -> {});
  }

  /** Ends a chain: any failure of it stops the node, but for that of a peer or of a store. */
  public static void guard(Loop loop, CompletableFuture<?> future) {
    future.whenComplete((_, failure) -> {
      if (failure != null
          && !(cause(failure) instanceof UnavailableException)
          && !(cause(failure) instanceof StoreException)) {
        loop.fail(cause(failure));
      }
    });
  }
}
