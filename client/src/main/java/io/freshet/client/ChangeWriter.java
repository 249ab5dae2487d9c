package io.freshet.client;

import io.freshet.client.rotation.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes in batches, and resends them until they have an answer. Changes to one item go in
 * the order of the calls.
 *
 * <p>Each item belongs to one of a few lanes, and a lane has one request under way. Whatever
 * arrives meanwhile makes up its next batch, so a lone change leaves at once.
 */
public final class ChangeWriter implements AutoCloseable {
  private static final int LANES = 4;
  private static final int MAX_BATCH_LINES = 1000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 200;

  /** A change that waits for its answer. Without a change, it marks a flush's place in a lane. */
  private record Waiting(@Nullable Change change, CompletableFuture<WriteResult> result) {}

  private final Gateways gateways;
  private final Request request;
  private final List<Lane> lanes;
  private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES, true);
  private final Tokens tokens = new Tokens();
  private final AtomicLong failures = new AtomicLong();
  private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();
  private boolean closed;

  ChangeWriter(Gateways gateways, String source) {
    this.gateways = gateways;
    request = Request.of("POST", "/v1/changes").with("source", source);
    lanes = Stream.generate(Lane::new).limit(LANES).toList();
  }

  /**
   * Queues a change. It blocks while 16 MiB are unanswered, which is how a busy cluster slows its
   * sources. The future completes on one of the writer's threads, so do not block there.
   */
  public CompletableFuture<WriteResult> write(Change change) {
    try {
      room.acquire(weight(change));
    } catch (InterruptedException e) {
      throw FreshetException.interrupted();
    }
    return enqueue(lanes.get(Math.floorMod(change.id().hashCode(), LANES)), change);
  }

  /**
   * Waits for the answers to all earlier changes, and gives a token that covers them.
   *
   * @throws FreshetException if any change has failed since the last flush
   */
  public @Nullable String flush() {
    awaitAnswers();
    long failed = failures.getAndSet(0);
    if (failed > 0) {
      throw new FreshetException(
          "failed", failed + " changes failed; the first: " + firstFailure.getAndSet(null), false);
    }
    return tokens.merged();
  }

  /** Flushes, and ends the writer's threads. */
  @Override
  public void close() {
    try {
      if (!isClosed()) {
        flush();
      }
    } finally {
      markClosed();
      lanes.forEach(lane -> lane.thread.interrupt());
    }
  }

  private void awaitAnswers() {
    List<CompletableFuture<WriteResult>> marks =
        lanes.stream().map(lane -> enqueue(lane, null)).toList();
    marks.forEach(mark -> mark.exceptionally(_ -> null).join());
  }

  private synchronized CompletableFuture<WriteResult> enqueue(Lane lane, @Nullable Change change) {
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    lane.queue.add(new Waiting(change, result));
    return result;
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private synchronized void markClosed() {
    closed = true;
  }

  private static int weight(Change change) {
    return Math.min(change.bytes() + OVERHEAD_BYTES, MAX_QUEUED_BYTES);
  }

  private void noteFailure(Change change, @Nullable String reason) {
    firstFailure.compareAndSet(null, "item " + change.id() + ": " + reason);
    failures.incrementAndGet();
  }

  /** Has a writer name of its own, so that its seqs reach each shard nearly in order. */
  private final class Lane {
    private final BlockingQueue<Waiting> queue = new LinkedBlockingQueue<>();
    private final String name = UUID.randomUUID().toString();
    private final Thread thread = Thread.ofVirtual().name("freshet-writer").start(this::run);
    private long seq;

    private void run() {
      try {
        while (true) {
          send(nextBatch());
        }
      } catch (InterruptedException e) {
        queue.forEach(late ->
            late.result().completeExceptionally(new IllegalStateException("the writer is closed")));
      }
    }

    private List<Waiting> nextBatch() throws InterruptedException {
      List<Waiting> batch = new ArrayList<>();
      int bytes = 0;
      for (Waiting next = queue.take(); next != null; next = queue.poll()) {
        batch.add(next);
        if (next.change() == null
            || batch.size() == MAX_BATCH_LINES
            || (bytes += next.change().bytes()) >= MAX_BATCH_BYTES) {
          break;
        }
      }
      return batch;
    }

    private void send(List<Waiting> batch) {
      List<Change> changes = batch.stream().map(Waiting::change).filter(Objects::nonNull).toList();
      try {
        List<WriteResult> results =
            gateways.write(
                request,
                Urgency.WRITE,
                changes.stream().map(change -> change.toLine(name, () -> ++seq)).toList());
        for (int i = 0; i < changes.size(); i++) {
          WriteResult result = results.get(i);
          tokens.add(result.token());
          if (result.outcome().isFailure()) {
            noteFailure(changes.get(i), result.outcome() + ", " + result.reason());
          }
          batch.get(i).result().complete(result);
        }
      } catch (RuntimeException e) {
        changes.forEach(change -> noteFailure(change, e.getMessage()));
        batch.forEach(waiting -> waiting.result().completeExceptionally(e));
      }
      room.release(changes.stream().mapToInt(ChangeWriter::weight).sum());
      // Ends the wait of a flush, whose mark is always last. A change has its result by now.
      batch.getLast().result().cancel(false);
    }
  }
}
