package io.freshet.client;

import io.freshet.client.rotation.Urgency;
import io.freshet.client.rotation.Waits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes in batches, and resends them until they have an answer. Changes to one item go in
 * the order of the calls.
 *
 * <p>Each item belongs to one lane, and a lane has one request under way. Whatever arrives
 * meanwhile makes up its next batch, so a lone change leaves at once. Lanes are ranges of the hash
 * that shards are ranges of, so a slow shard holds up only the lanes that overlap it.
 */
public final class ChangeWriter implements AutoCloseable {
  private static final int LANE_BITS = 4;
  private static final int LANES = 1 << LANE_BITS;
  private static final int MAX_BATCH_LINES = 1000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 200;

  /** One such batch may be a single item's trouble, so it takes two to show the cluster's. */
  private static final int FRUITLESS_BATCHES = 2;

  private static final WriteResult NOT_SENT =
      new WriteResult(
          WriteResult.Outcome.THROTTLED,
          null,
          null,
          null,
          "not sent, since the cluster took none of the changes before it");

  /** A change that waits for its answer. Without a change, it marks a flush's place in a lane. */
  private record Waiting(
      @Nullable Change change,
      CompletableFuture<WriteResult> result,
      long queuedAt,
      Failures ofCaller) {}

  /** Failed changes that are still to be reported. */
  private static final class Failures {
    private long count;
    private String first = "";

    synchronized void note(String failure) {
      first = count++ == 0 ? failure : first;
    }

    synchronized @Nullable String take() {
      String report = count == 0 ? null : count + " changes failed; the first: " + first;
      count = 0;
      return report;
    }
  }

  private final Gateways gateways;
  private final Request request;
  private final List<Lane> lanes;
  private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES, true);
  private final Tokens tokens = new Tokens();
  private final Failures failures = new Failures();

  /** A thread hears of its own changes' failures, even if another's flush has reported them. */
  @SuppressWarnings("ThreadLocalUsage") // each writer has its own
  private final ThreadLocal<Failures> ownFailures = ThreadLocal.withInitial(Failures::new);

  /** Null until the writer is closed. */
  private @Nullable List<CompletableFuture<WriteResult>> lastMarks;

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
      awaitRoom(weight(change));
    } catch (InterruptedException e) {
      throw FreshetException.interrupted();
    }
    try {
      return enqueue(lanes.get(IdHash.of(change.id()) >>> (Integer.SIZE - LANE_BITS)), change);
    } catch (IllegalStateException refused) {
      room.release(weight(change));
      throw refused;
    }
  }

  /**
   * Waits for the answers to all earlier changes, and gives a token that covers them.
   *
   * @throws FreshetException if any change has failed since the last flush, or one of this thread's
   *     since its own last
   */
  public @Nullable String flush() {
    awaitAnswers(mark());
    return tokens.merged();
  }

  /** Refuses further changes, flushes those that it has accepted, and ends the writer's threads. */
  @Override
  public void close() {
    try {
      awaitAnswers(markLast());
    } finally {
      lanes.forEach(lane -> lane.thread.interrupt());
    }
  }

  private void awaitAnswers(List<CompletableFuture<WriteResult>> marks) {
    marks.forEach(mark -> mark.exceptionally(_ -> null).join());
    String own = ownFailures.get().take();
    String any = failures.take();
    if (own != null || any != null) {
      throw new FreshetException("failed", Objects.requireNonNullElse(any, own), false);
    }
  }

  private List<CompletableFuture<WriteResult>> mark() {
    return lanes.stream().map(lane -> enqueue(lane, null)).toList();
  }

  /** One lock covers the marks and the refusal, so no accepted change lies behind them. */
  private synchronized List<CompletableFuture<WriteResult>> markLast() {
    if (lastMarks == null) {
      lastMarks = mark();
    }
    return lastMarks;
  }

  private synchronized CompletableFuture<WriteResult> enqueue(Lane lane, @Nullable Change change) {
    if (lastMarks != null) {
      throw new IllegalStateException("the writer is closed");
    }
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    lane.queue.add(new Waiting(change, result, System.nanoTime(), ownFailures.get()));
    return result;
  }

  private void awaitRoom(int bytes) throws InterruptedException {
    // Unlike the untimed form, this lets no caller pass those that wait.
    if (!room.tryAcquire(bytes, 0, TimeUnit.SECONDS)) {
      var _ =
          Waits.managed(() -> {
            room.acquire(bytes);
            return bytes;
          });
    }
  }

  private static int weight(Change change) {
    return Math.min(change.bytes() + OVERHEAD_BYTES, MAX_QUEUED_BYTES);
  }

  private void noteFailure(Waiting waiting, @Nullable String reason) {
    if (waiting.change() != null) {
      String failure = "item " + waiting.change().id() + ": " + reason;
      failures.note(failure);
      waiting.ofCaller().note(failure);
    }
  }

  /** Has a writer name of its own, so that its seqs reach each shard nearly in order. */
  private final class Lane {
    private final BlockingQueue<Waiting> queue = new LinkedBlockingQueue<>();
    private final Identity identity = new Identity();
    private final Patience patience = gateways.newPatience();
    private final Thread thread = Thread.ofVirtual().name("freshet-writer").start(this::run);
    private int fruitless;
    private long lastTriedAt;

    private void run() {
      try {
        while (true) {
          send(nextBatch());
        }
      } catch (InterruptedException e) {
        // The writer is closed, and the queue is empty.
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
            changes.isEmpty()
                ? List.of()
                : answers(changes, batch.get(changes.size() - 1).queuedAt());
        for (int i = 0; i < changes.size(); i++) {
          WriteResult result = results.get(i);
          tokens.add(result.token());
          if (result.outcome().isFailure()) {
            noteFailure(batch.get(i), result.outcome() + ", " + result.reason());
          }
          batch.get(i).result().complete(result);
        }
      } catch (RuntimeException e) {
        batch.forEach(waiting -> noteFailure(waiting, e.getMessage()));
        batch.forEach(waiting -> waiting.result().completeExceptionally(e));
      }
      room.release(changes.stream().mapToInt(ChangeWriter::weight).sum());
      // Ends the wait of a flush, whose mark is always last. A change has its result by now.
      batch.getLast().result().cancel(false);
    }

    /** Time in the queue counts as time without progress, so a long queue adds none to it. */
    private List<WriteResult> answers(List<Change> changes, long lastQueuedAt) {
      patience.renewFrom(lastQueuedAt);
      if (fruitless >= FRUITLESS_BATCHES && patience.wasUpAt(lastTriedAt)) {
        return Collections.nCopies(changes.size(), NOT_SENT);
      }
      List<WriteResult> results =
          identity.send(changes, lines -> gateways.write(request, Urgency.WRITE, lines, patience));
      lastTriedAt = System.nanoTime();
      fruitless =
          results.stream().allMatch(result -> result.outcome().asksForResend()) ? fruitless + 1 : 0;
      return results;
    }
  }
}
