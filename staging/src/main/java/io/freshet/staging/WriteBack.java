package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a shard's changes to its store on a worker, one atomic batch at a time, in order. */
final class WriteBack {
  private static final Logger LOG = LoggerFactory.getLogger(WriteBack.class);
  private static final Duration RETRY = Duration.ofSeconds(1);

  /**
   * Everything changed up to one moment.
   *
   * @param batch is read on the worker
   * @param bytes about its size
   * @param stored runs on the loop, once the store has the batch
   */
  record Changes(Iterable<KeyValueStore.Write> batch, long bytes, Runnable stored) {}

  private final Loop loop;
  private final Executor worker;
  private final KeyValueStore store;
  private final Supplier<Changes> source;
  private @Nullable CompletableFuture<Void> running;
  private @Nullable CompletableFuture<Void> next;
  private boolean closed;

  WriteBack(Loop loop, Executor worker, KeyValueStore store, Supplier<Changes> source) {
    this.loop = loop;
    this.worker = worker;
    this.store = store;
    this.source = source;
  }

  /**
   * Completes once everything applied before this call is in the store, or fails if the store
   * refuses.
   */
  CompletableFuture<Void> request() {
    if (closed) {
      return failedFuture(new UnavailableException("the replica is closed"));
    }
    if (next == null) {
      next = new CompletableFuture<>();
    }
    CompletableFuture<Void> requested = next;
    startNext();
    return requested;
  }

  /**
   * Completes once the worker has left the store. What was not written back is still in the log.
   */
  CompletableFuture<Void> close() {
    closed = true;
    failWaiting(new UnavailableException("the replica is closed"));
    CompletableFuture<Void> left = new CompletableFuture<>();
    worker.execute(() -> loop.execute(() -> left.complete(null)));
    return left;
  }

  private void startNext() {
    if (running == null && next != null) {
      running = next;
      next = null;
      write(source.get());
    }
  }

  private void write(Changes changes) {
    worker.execute(() -> {
      try {
        store.write(changes.batch(), changes.bytes());
        loop.execute(() -> finish(changes));
      } catch (UncheckedIOException e) {
        loop.execute(() -> retry(changes, e));
      }
    });
  }

  private void finish(Changes changes) {
    CompletableFuture<Void> done = requireNonNull(running);
    changes.stored().run();
    running = null;
    startNext();
    done.complete(null);
  }

  /** The batch stays first in line, because each later one builds on it. */
  private void retry(Changes changes, UncheckedIOException cause) {
    if (!requireNonNull(running).isDone()) {
      LOG.warn("A shard cannot write to its store, and keeps trying: {}", cause.getMessage());
    }
    failWaiting(cause);
    loop.schedule(
        RETRY,
        () -> {
          if (!closed) {
            write(changes);
          }
        });
  }

  private void failWaiting(RuntimeException cause) {
    List<CompletableFuture<Void>> waiting =
        Stream.of(running, next).filter(Objects::nonNull).toList();
    next = null;
    waiting.forEach(future -> future.completeExceptionally(cause));
  }
}
