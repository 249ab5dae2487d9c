package io.freshet.staging.shard;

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
   * @param first the start of the batch
   * @param nextPiece on the loop, gives what makes the next writes on the worker, or null at the
   *     end
   * @param bytes about the batch's size
   * @param isLoad whether most of its rows are new
   * @param stored runs on the loop, once the store has the batch
   */
  record Changes(
      List<KeyValueStore.Write> first,
      Supplier<@Nullable Supplier<Stream<KeyValueStore.Write>>> nextPiece,
      long bytes,
      boolean isLoad,
      Runnable stored) {}

  private final Loop loop;
  private final Executor worker;
  private final KeyValueStore store;
  private final Supplier<Changes> source;
  private @Nullable CompletableFuture<Void> running;
  private @Nullable CompletableFuture<Void> next;
  private KeyValueStore.@Nullable Batch batch;
  private boolean failing;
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
    KeyValueStore.Batch unfinished = batch;
    worker.execute(() -> {
      if (unfinished != null) {
        unfinished.close();
      }
      loop.execute(() -> left.complete(null));
    });
    return left;
  }

  /** Whether the store refused the last write. */
  boolean isFailing() {
    return failing;
  }

  private void startNext() {
    if (running == null && next != null) {
      running = next;
      next = null;
      Changes changes = source.get();
      batch =
          changes.isLoad()
              ? store.newBatchOfNewKeys(changes.bytes())
              : store.newBatch(changes.bytes());
      add(changes, changes.first()::stream);
    }
  }

  /**
   * The loop and the worker take turns, so only one piece is on the heap at a time, and of its
   * large values only one.
   */
  private void add(Changes changes, Supplier<Stream<KeyValueStore.Write>> piece) {
    KeyValueStore.Batch filling = requireNonNull(batch);
    worker.execute(() -> {
      piece.get().forEach(write -> filling.add(List.of(write)));
      loop.execute(() -> goOn(changes));
    });
  }

  private void goOn(Changes changes) {
    if (!closed) {
      Supplier<Stream<KeyValueStore.Write>> piece = changes.nextPiece().get();
      if (piece == null) {
        write(changes);
      } else {
        add(changes, piece);
      }
    }
  }

  private void write(Changes changes) {
    KeyValueStore.Batch whole = requireNonNull(batch);
    worker.execute(() -> {
      try {
        whole.write();
        whole.close();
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
    batch = null;
    failing = false;
    startNext();
    done.complete(null);
  }

  /** The batch stays first in line, because each later one builds on it. */
  private void retry(Changes changes, UncheckedIOException cause) {
    if (!failing) {
      LOG.warn("A shard cannot write to its store, and keeps trying: {}", cause.getMessage());
    }
    failing = true;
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
