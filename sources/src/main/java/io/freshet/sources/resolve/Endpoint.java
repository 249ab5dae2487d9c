package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.failsafe.CircuitBreaker;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.Questions.Ask;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
  private static final Duration LINGER = Duration.ofMillis(1);

  /** Who goes first. Retries come last, so that stuck debts cannot spend the budget of new ones. */
  public enum Priority {
    FIRST_TRY,
    QUICK,
    RETRY,
    /** The server has refused this very question, and will likely do so again. */
    REFUSED_BEFORE
  }

  /** The most questions in one request, and the most requests open at once. */
  public record Limits(int batchSize, int concurrency) {}

  /** Makes one request, within a timeout of its own. */
  public interface Transport<Q, R> {
    /** An answer for each question, in order. One that throws fails only its own question. */
    List<Supplier<R>> call(List<Q> questions) throws Exception;

    /** What a question adds to a request, if that can be much. */
    default int bytes(Q question) {
      return 0;
    }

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

  /** The server refused a request that held only this question. */
  static final class RefusedAloneException extends UnavailableException {
    RefusedAloneException(String message) {
      super(message);
    }
  }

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
  private final Questions<Q, R> waiting;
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
    waiting = new Questions<>(limits.batchSize());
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
      long expiresAt = System.nanoTime() + patience.toNanos();
      if (closed
          || !waiting.offer(
              new Ask<>(question, transport.bytes(question), priority, expiresAt, answer))) {
        return failedFuture(busy());
      }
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
      while (waiting.isEmpty()) {
        asked.await();
      }
      return waiting.takeExpired(System.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  private List<Ask<Q, R>> nextBatch() {
    lock.lock();
    try {
      return waiting.takeBatch();
    } finally {
      lock.unlock();
    }
  }

  private void request(List<Ask<Q, R>> batch) {
    try {
      List<Supplier<R>> answers = transport.call(batch.stream().map(Ask::question).toList());
      breaker.recordSuccess();
      noteAnswer(batch, true);
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().completeAsync(answers.get(i), Runnable::run);
      }
    } catch (Exception e) {
      String failure = name + ": " + Activity.describe(e);
      lastFailure = failure;
      if (e instanceof PauseException wish) {
        pause.extend(wish.pause, failure);
      }
      // A reply that cannot be read may be so for one question's sake.
      boolean refused = e instanceof RefusedException || e instanceof InvalidInputException;
      noteAnswer(batch, false);
      // That a server again refuses what failed before says nothing about its health.
      if (refused && batch.getFirst().priority().compareTo(Priority.RETRY) >= 0) {
        breaker.recordSuccess();
      } else {
        breaker.recordFailure();
      }
      if (refused && batch.size() == 1) {
        fail(batch, new RefusedAloneException(failure));
      } else if (!(refused && split(batch))) {
        fail(batch, new UnavailableException(failure));
      }
    } finally {
      budget.answered();
      openRequests.release();
    }
  }

  private void noteAnswer(List<Ask<Q, R>> batch, boolean taken) {
    lock.lock();
    try {
      waiting.noteAnswer(batch, taken);
    } finally {
      lock.unlock();
    }
  }

  private boolean split(List<Ask<Q, R>> batch) {
    lock.lock();
    try {
      if (closed) {
        return false;
      }
      waiting.halve(batch);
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
