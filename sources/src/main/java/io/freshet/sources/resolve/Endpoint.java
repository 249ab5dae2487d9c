package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.failsafe.CircuitBreaker;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.Questions.Ask;
import io.freshet.sources.resolve.Questions.Fate;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server that is asked about single items. It gathers the questions into batches by priority,
 * keeps to a budget and a number of open requests, spares a failing server with circuit breakers,
 * and sends nothing during a pause that the server has asked for.
 *
 * @param <Q> a question about one item
 * @param <R> its answer
 */
public final class Endpoint<Q, R> implements Running {
  private static final Duration LINGER = Duration.ofMillis(1);

  /** Who goes first. Stuck debts, hot items and bulk jobs cannot spend the budget of new debts. */
  public enum Priority {
    FIRST_TRY,
    QUICK,
    /** Another version of the same item was asked about a moment ago. */
    HOT,
    RETRY,
    BULK,
    /** Requests with this question have gone unanswered more than once. */
    UNANSWERED_BEFORE,
    /** The server has refused this very question, and will likely do so again. */
    REFUSED_BEFORE,
    /** Either of those two, in bulk work. */
    BULK_SUSPECT;

    boolean isNew() {
      return compareTo(HOT) < 0;
    }

    boolean isRetry() {
      return compareTo(RETRY) >= 0;
    }

    boolean isBulk() {
      return this == BULK || this == BULK_SUSPECT;
    }

    /** Whether the question itself may be what makes requests fail. */
    boolean isSuspect() {
      return compareTo(BULK) > 0;
    }
  }

  /** The most questions in one request, and the most requests open at once. */
  public record Limits(int batchSize, int concurrency) {}

  /** Makes one request, within a timeout of its own. */
  public interface Transport<Q, R> {
    /** An answer for each question, in order. One that throws fails only its own question. */
    List<Supplier<R>> call(List<Q> questions) throws Exception;

    /** What a question is about, if one request can settle all that wait about it; else null. */
    default @Nullable ItemId subject(Q question) {
      return question instanceof ItemId id ? id : null;
    }

    /** What a question adds to a request, if that can be much. */
    default int bytes(Q question) {
      return 0;
    }

    /** What keeps every answer from being used, as far as that shows without a question. */
    default List<Problem> check() {
      return List.of();
    }

    default void close() {}
  }

  /** The server refused a request, perhaps over one question. Its halves are then asked apart. */
  public static final class RefusedException extends Exception {
    public RefusedException(String message) {
      super(message, null, false, false);
    }
  }

  /** The server takes no more requests for now, whatever they hold. */
  static class TooManyException extends IOException {
    TooManyException(String message) {
      super(message);
    }
  }

  /** The server has asked to be left alone for a while. */
  static final class PauseException extends TooManyException {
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

  /** A request with this question was sent, and was neither answered nor refused. */
  static final class UnansweredException extends UnavailableException {
    UnansweredException(String message) {
      super(message);
    }
  }

  private final String name;
  private final Transport<Q, R> transport;
  private final Limits limits;
  private final Budget.Account budget;
  private final Pause pause;
  private final Semaphore openRequests;
  private final AtomicInteger openBulk = new AtomicInteger();
  private final AtomicInteger openBehindNew = new AtomicInteger();

  // Each kind of question has its own breaker, so that stuck ones keep out only their like.
  private final CircuitBreaker<Object> ofNew = newBreaker();
  private final CircuitBreaker<Object> ofHotItems = newBreaker();
  private final CircuitBreaker<Object> ofRetries = newBreaker();
  private final CircuitBreaker<Object> ofBulk = newBreaker();
  private final CircuitBreaker<Object> ofSuspects = newBreaker();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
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
    waiting = new Questions<>(limits.batchSize(), () -> !closed && holdsMost(openBulk));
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
              new Ask<>(
                  question,
                  transport.subject(question),
                  transport.bytes(question),
                  priority,
                  expiresAt,
                  answer))) {
        return failedFuture(busy());
      }
      changed.signal();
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
        boolean affordable = budget.awaitTurn(this::foremost);
        List<Ask<Q, R>> batch = nextBatch(isCrowded());
        boolean paused = pause.isOn();
        if (affordable && !batch.isEmpty() && !paused && breakerOf(batch).tryAcquirePermit()) {
          countOpen(batch, 1);
          Thread.startVirtualThread(() -> request(batch));
        } else {
          if (affordable) {
            budget.unused();
          }
          openRequests.release();
          Exception failure =
              affordable ? new UnavailableException(paused ? pause.reason() : lastFailure) : busy();
          fail(batch, failure);
          fail(suspectsLike(batch, affordable && !paused), failure);
        }
      }
    } catch (InterruptedException e) {
      for (List<Ask<Q, R>> batch = nextBatch(false); !batch.isEmpty(); batch = nextBatch(false)) {
        fail(batch, busy());
      }
    }
  }

  private void countOpen(List<Ask<Q, R>> batch, int more) {
    Priority priority = batch.getFirst().priority();
    openBehindNew.addAndGet(priority.isNew() ? 0 : more);
    openBulk.addAndGet(priority.isBulk() ? more : 0);
  }

  private boolean isCrowded() {
    return holdsMost(openBehindNew);
  }

  /** Whether so many requests hold three quarters of the places. */
  private boolean holdsMost(AtomicInteger open) {
    return open.get() >= Math.max(1, limits.concurrency() * 3 / 4);
  }

  private static CircuitBreaker<Object> newBreaker() {
    return CircuitBreaker.builder()
        .withFailureThreshold(12)
        .withDelay(Duration.ofMillis(500))
        .build();
  }

  private CircuitBreaker<Object> breakerOf(List<Ask<Q, R>> batch) {
    return switch (batch.getFirst().priority()) {
      case FIRST_TRY, QUICK -> ofNew;
      case HOT -> ofHotItems;
      case RETRY -> ofRetries;
      case BULK -> ofBulk;
      case UNANSWERED_BEFORE, REFUSED_BEFORE, BULK_SUSPECT -> ofSuspects;
    };
  }

  /** Any answer ends the row of failures for every kind of question. */
  private void noteServerIsUp() {
    for (CircuitBreaker<Object> breaker :
        List.of(ofNew, ofHotItems, ofRetries, ofBulk, ofSuspects)) {
      breaker.close();
      breaker.recordSuccess();
    }
  }

  /** Suspects go in small batches, so those that cannot be sent are turned away all at once. */
  private List<Ask<Q, R>> suspectsLike(List<Ask<Q, R>> batch, boolean breakerIsOpen) {
    if (batch.isEmpty() || !batch.getFirst().priority().isSuspect()) {
      return List.of();
    }
    lock.lock();
    try {
      if (breakerIsOpen) {
        waiting.rest();
      }
      return waiting.takeAll(batch.getFirst().priority());
    } finally {
      lock.unlock();
    }
  }

  /** Waits until something may go, and takes out the questions that have waited too long. */
  private List<Ask<Q, R>> awaitQuestions() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      while (!waiting.hasBatch(isCrowded())) {
        changed.await();
      }
      return waiting.takeExpired(System.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  private Priority foremost() {
    lock.lock();
    try {
      return waiting.foremost(isCrowded());
    } finally {
      lock.unlock();
    }
  }

  private List<Ask<Q, R>> nextBatch(boolean crowded) {
    lock.lock();
    try {
      return waiting.takeBatch(crowded);
    } finally {
      lock.unlock();
    }
  }

  private void request(List<Ask<Q, R>> batch) {
    try {
      List<Supplier<R>> answers = transport.call(batch.stream().map(Ask::question).toList());
      noteServerIsUp();
      note(batch, Fate.TAKEN);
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
      boolean unanswered = !refused && !(e instanceof TooManyException);
      if (refused || unanswered) {
        note(batch, refused ? Fate.REFUSED : Fate.UNANSWERED);
      }
      // That a server again refuses what failed before says nothing about its health.
      if (refused && batch.getFirst().priority().isRetry()) {
        noteServerIsUp();
      } else {
        breakerOf(batch).recordFailure();
      }
      if (refused && batch.size() == 1) {
        fail(batch, new RefusedAloneException(failure));
      } else if (unanswered) {
        fail(batch, new UnansweredException(failure));
      } else if (!(refused && split(batch))) {
        fail(batch, new UnavailableException(failure));
      }
    } finally {
      budget.answered();
      freePlace(batch);
    }
  }

  private void freePlace(List<Ask<Q, R>> batch) {
    lock.lock();
    try {
      countOpen(batch, -1);
      openRequests.release();
      changed.signal();
    } finally {
      lock.unlock();
    }
  }

  private void note(List<Ask<Q, R>> batch, Fate fate) {
    lock.lock();
    try {
      waiting.note(batch, fate);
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
      changed.signal();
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
