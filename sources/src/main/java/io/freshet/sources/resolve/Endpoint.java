package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.failsafe.CircuitBreaker;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A server that is asked about single items. It gathers the questions into batches by priority,
 * keeps to a budget and a number of open requests, spares a failing server with a circuit breaker,
 * and sends nothing during a pause that the server has asked for.
 *
 * @param <Q> a question about one item
 * @param <R> its answer
 */
public final class Endpoint<Q, R> implements Running {
  private static final int MAX_QUEUED = 50_000;
  private static final Duration LINGER = Duration.ofMillis(1);

  /** Who goes first. Retries come last, so that stuck debts cannot spend the budget of new ones. */
  public enum Priority {
    FIRST_TRY,
    QUICK,
    RETRY
  }

  /** The most questions in one request, and the most requests open at once. */
  public record Limits(int batchSize, int concurrency) {}

  /** Makes one request, within a timeout of its own. */
  public interface Transport<Q, R> {
    /** An answer for each question, in order. One that throws fails only its own question. */
    List<Supplier<R>> call(List<Q> questions) throws Exception;

    default void close() {}
  }

  /** The server refused a request, perhaps over one question. Its halves are then asked apart. */
  public static final class RefusedException extends Exception {
    public RefusedException(String message) {
      super(message, null, false, false);
    }
  }

  /** The server has asked to be left alone for a while. */
  static final class PauseException extends IOException {
    private final Duration pause;

    PauseException(int status, Duration pause) {
      super("HTTP status " + status + ", with a Retry-After of " + pause.toSeconds() + " s");
      this.pause = pause;
    }
  }

  /** A question waited for its turn for as long as it was allowed to. */
  static final class ExpiredException extends UnavailableException {
    ExpiredException(String message) {
      super(message);
    }
  }

  private record Ask<Q, R>(
      Q question, Priority priority, long expiresAt, CompletableFuture<R> answer) {}

  private final String name;
  private final Transport<Q, R> transport;
  private final Limits limits;
  private final Budget.Account budget;
  private final Pause pause;
  private final Semaphore openRequests;
  private final CircuitBreaker<Object> breaker =
      CircuitBreaker.builder().withFailureThreshold(12).withDelay(Duration.ofMillis(500)).build();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition asked = lock.newCondition();
  private final Map<Priority, Deque<Ask<Q, R>>> queues = new EnumMap<>(Priority.class);
  private final Deque<List<Ask<Q, R>>> halves = new ArrayDeque<>();
  private final Thread dispatcher;
  private volatile String lastFailure = "";
  private boolean closed;

  public Endpoint(String name, Transport<Q, R> transport, Limits limits, Budget.Account budget) {
    this(name, transport, limits, budget, new Pause());
  }

  /**
   * @param pause shared by the endpoints that ask one server
   */
  Endpoint(
      String name, Transport<Q, R> transport, Limits limits, Budget.Account budget, Pause pause) {
    this.pause = pause;
    this.name = name;
    this.transport = transport;
    this.limits = limits;
    this.budget = budget;
    openRequests = new Semaphore(limits.concurrency());
    dispatcher = Thread.ofVirtual().name("dispatcher").start(this::dispatchUntilClosed);
  }

  /**
   * @param patience about how long the question may wait to be sent before it fails
   */
  public CompletableFuture<R> ask(Q question, Priority priority, Duration patience) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    lock.lock();
    try {
      Deque<Ask<Q, R>> queue = queues.computeIfAbsent(priority, _ -> new ArrayDeque<>());
      if (closed || queue.size() == MAX_QUEUED) {
        return failedFuture(busy());
      }
      queue.add(new Ask<>(question, priority, System.nanoTime() + patience.toNanos(), answer));
      asked.signal();
    } finally {
      lock.unlock();
    }
    return answer;
  }

  private void dispatchUntilClosed() {
    try {
      while (true) {
        fail(awaitQuestions(), new ExpiredException(name + " is over its budget, or too slow"));
        openRequests.acquire();
        if (limits.batchSize() > 1) {
          Thread.sleep(LINGER);
        }
        boolean affordable = budget.awaitTurn();
        List<Ask<Q, R>> batch = nextBatch();
        boolean paused = pause.isOn();
        if (affordable && !batch.isEmpty() && !paused && breaker.tryAcquirePermit()) {
          Thread.startVirtualThread(() -> request(batch));
        } else {
          if (affordable) {
            budget.unused();
          }
          openRequests.release();
          fail(
              batch,
              affordable
                  ? new UnavailableException(paused ? pause.reason() : lastFailure)
                  : busy());
        }
      }
    } catch (InterruptedException e) {
      for (List<Ask<Q, R>> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
        fail(batch, busy());
      }
    }
  }

  /** Waits until something is queued, and takes out the questions that have waited too long. */
  private List<Ask<Q, R>> awaitQuestions() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      while (halves.isEmpty() && queues.values().stream().allMatch(Deque::isEmpty)) {
        asked.await();
      }
      List<Ask<Q, R>> expired = new ArrayList<>();
      long now = System.nanoTime();
      for (Deque<Ask<Q, R>> queue : queues.values()) {
        while (!queue.isEmpty() && queue.getFirst().expiresAt() - now < 0) {
          expired.add(queue.removeFirst());
        }
      }
      return expired;
    } finally {
      lock.unlock();
    }
  }

  private List<Ask<Q, R>> nextBatch() {
    lock.lock();
    try {
      if (!halves.isEmpty()) {
        return halves.removeFirst();
      }
      List<Ask<Q, R>> batch = new ArrayList<>();
      for (Deque<Ask<Q, R>> queue : queues.values()) {
        while (!queue.isEmpty() && batch.size() < limits.batchSize()) {
          batch.add(queue.removeFirst());
        }
      }
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private void request(List<Ask<Q, R>> batch) {
    try {
      List<Supplier<R>> answers = transport.call(batch.stream().map(Ask::question).toList());
      breaker.recordSuccess();
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().completeAsync(answers.get(i), Runnable::run);
      }
    } catch (Exception e) {
      lastFailure = name + ": " + Activity.describe(e);
      if (e instanceof PauseException wish) {
        pause.extend(wish.pause, lastFailure);
      }
      boolean refused = e instanceof RefusedException;
      // That a server again refuses what failed before says nothing about its health.
      if (refused && batch.getFirst().priority() == Priority.RETRY) {
        breaker.recordSuccess();
      } else {
        breaker.recordFailure();
      }
      if (!(refused && split(batch))) {
        fail(batch, new UnavailableException(lastFailure));
      }
    } finally {
      budget.answered();
      openRequests.release();
    }
  }

  private boolean split(List<Ask<Q, R>> batch) {
    lock.lock();
    try {
      if (closed || batch.size() == 1) {
        return false;
      }
      halves.add(batch.subList(0, batch.size() / 2));
      halves.add(batch.subList(batch.size() / 2, batch.size()));
      asked.signal();
      return true;
    } finally {
      lock.unlock();
    }
  }

  private UnavailableException busy() {
    return new UnavailableException(name + " has no room or budget for the request");
  }

  private void fail(List<Ask<Q, R>> batch, Exception failure) {
    batch.forEach(ask -> ask.answer().completeExceptionally(failure));
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
    } finally {
      lock.unlock();
    }
    dispatcher.interrupt();
    transport.close();
  }
}
