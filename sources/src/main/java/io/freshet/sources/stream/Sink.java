package io.freshet.sources.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connector's events to staging, with several batches in flight. A batch waits for an
 * earlier one only if their order matters to some id. One thread uses it.
 *
 * <p>After a batch has failed, so does every later flush. The connector then starts again from its
 * checkpoint, with a new sink.
 */
public final class Sink implements AutoCloseable {
  private static final int MAX_IN_FLIGHT = 6;

  private record Flight(Batch batch, Thread thread, CompletableFuture<Boolean> done) {}

  private final Delivery delivery;
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
  private final List<Flight> flights = new ArrayList<>();
  private CompletableFuture<?> allSent = completedFuture(true);
  private Batch open = new Batch();

  public Sink(Context context, Origin origin, Activity activity) {
    delivery = new Delivery(context, origin, activity);
  }

  /** Adds a change to a group that its source numbers. A full batch is sent. */
  public void add(Change change, Event event) throws InterruptedException {
    open.add(change, event);
    sendIfFull();
  }

  /** Keeps an event as a dead letter, and withholds the value that it should have replaced. */
  public void reject(Event event, Rejection rejection) throws InterruptedException {
    open.reject(event, rejection);
    sendIfFull();
  }

  /** The highest version that any flushed change has lost to, a tombstone's included. */
  public @Nullable Version highestRival() {
    return delivery.highestRival();
  }

  /** Returns once everything added is durable, in staging or as a dead letter. */
  public void flush() throws InterruptedException {
    try {
      Task.await(send());
    } finally {
      close();
    }
  }

  /**
   * Sends what was added, and waits only for room.
   *
   * @return completes when {@link #flush} would return
   */
  public CompletableFuture<?> send() throws InterruptedException {
    if (open.waves.isEmpty()) {
      return allSent;
    }
    room.acquire();
    Batch batch = open;
    open = new Batch();
    // One that failed stays, so that nothing overtakes it.
    flights.removeIf(flight -> flight.done().state() == Future.State.SUCCESS);
    List<Flight> earlier = List.copyOf(flights);
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    flights.add(
        new Flight(batch, Thread.startVirtualThread(() -> deliver(batch, earlier, done)), done));
    allSent = CompletableFuture.allOf(allSent, done);
    return allSent;
  }

  private void deliver(Batch batch, List<Flight> earlier, CompletableFuture<Boolean> done) {
    try {
      for (Flight flight : earlier) {
        if (batch.mustFollow(flight.batch())) {
          Task.await(flight.done());
        }
      }
      for (Batch.Wave wave : batch.waves) {
        delivery.deliver(wave);
      }
      done.complete(true);
    } catch (Throwable failure) {
      done.completeExceptionally(failure);
    } finally {
      room.release();
    }
  }

  private void sendIfFull() throws InterruptedException {
    if (open.isFull()) {
      var _ = send();
    }
  }

  /** Gives up the batches in flight. */
  @Override
  public void close() {
    flights.forEach(flight -> flight.thread().interrupt());
  }
}
