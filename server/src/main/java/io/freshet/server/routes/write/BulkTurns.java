package io.freshet.server.routes.write;

import io.freshet.model.Change;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares a gateway's {@link BulkWindow} among its bulk requests. They go to staging in rounds, and
 * a round takes some rows of each, so every request gets on however slow a shard is. A row is not
 * parsed before its round. Any thread may call.
 */
final class BulkTurns {
  /** Clients have timeouts. A request that has queued this long gets its other rows back. */
  static final Duration LONGEST_STAY = Duration.ofSeconds(4);

  /** The rows of one request. One thread uses them at a time. */
  interface Rows {
    /** How many are still to be sent. */
    int left();

    /** The changes among the next rows. It takes one row at least. */
    List<Change> nextSlice(int rows, int bytes);

    /** Takes the results of the last slice. */
    void settle(List<WriteResult> results);
  }

  /** Takes changes to staging. */
  interface Writer {
    CompletableFuture<List<WriteResult>> write(
        Configuration configuration, Origin origin, List<Change> changes);
  }

  private record Request(
      Configuration configuration,
      Origin origin,
      Rows rows,
      Executor thread,
      long arrivedNanos,
      CompletableFuture<Boolean> done) {

    boolean goesWith(Request other) {
      return configuration.version() == other.configuration.version()
          && origin.equals(other.origin);
    }
  }

  /** A request's part in a round. */
  private static final class Turn {
    final Request request;
    final int rows;
    int changes;

    Turn(Request request, int rows) {
      this.request = request;
      this.rows = rows;
    }
  }

  private final Writer writer;
  private final LongSupplier nanoClock;
  private final BulkWindow window = new BulkWindow();
  private final Deque<Request> waiting = new ArrayDeque<>();

  BulkTurns(Writer writer, LongSupplier nanoClock) {
    this.writer = writer;
    this.nanoClock = nanoClock;
  }

  /**
   * Completes once no more of the rows will be sent.
   *
   * @param thread where rounds may be worked on
   */
  CompletableFuture<Boolean> send(
      Configuration configuration, Origin origin, Rows rows, Executor thread) {
    Request request =
        new Request(
            configuration, origin, rows, thread, nanoClock.getAsLong(), new CompletableFuture<>());
    queue(List.of(request));
    return request.done();
  }

  /** Ends the requests that are over, and starts as many rounds as there is room for. */
  private void queue(List<Request> requests) {
    List<Request> over = new ArrayList<>();
    List<Runnable> rounds = new ArrayList<>();
    synchronized (this) {
      long now = nanoClock.getAsLong();
      for (Request request : requests) {
        (request.rows().left() == 0 ? over : waiting).add(request);
      }
      if (window.isSlow()) {
        waiting.removeIf(r -> now - r.arrivedNanos() > LONGEST_STAY.toNanos() && over.add(r));
      }
      for (int room = window.room(ChangeBatch.SLICE_LINES, now);
          room > 0 && !waiting.isEmpty();
          room = window.room(ChangeBatch.SLICE_LINES, now)) {
        List<Turn> turns = share(room);
        BulkWindow.Round round = window.sent(turns.stream().mapToInt(t -> t.rows).sum(), now);
        rounds.add(() -> write(turns, round));
      }
    }
    rounds.forEach(Runnable::run);
    over.forEach(request -> request.done().complete(true));
  }

  /** Takes the longest waiting request, and those that can share a write with it. */
  private List<Turn> share(int room) {
    Request first = waiting.element();
    long sharing = Math.min(room, waiting.stream().filter(first::goesWith).count());
    List<Turn> turns = new ArrayList<>();
    int left = room;
    for (Iterator<Request> each = waiting.iterator(); turns.size() < sharing; ) {
      Request request = each.next();
      if (request.goesWith(first)) {
        each.remove();
        int rows = (int) Math.min(request.rows().left(), left / (sharing - turns.size()));
        turns.add(new Turn(request, rows));
        left -= rows;
      }
    }
    return turns;
  }

  private void write(List<Turn> turns, BulkWindow.Round round) {
    Request first = turns.getFirst().request;
    List<Change> changes = new ArrayList<>(round.rows());
    for (Turn turn : turns) {
      try {
        List<Change> slice =
            turn.request.rows().nextSlice(turn.rows, ChangeBatch.SLICE_BYTES / turns.size());
        changes.addAll(slice);
        turn.changes = slice.size();
      } catch (RuntimeException refusal) {
        turn.request.done().completeExceptionally(refusal);
      }
    }
    // Through a future, so that the window gets its rows back even if the writer throws.
    CompletableFuture.completedFuture(changes)
        .thenCompose(_ -> writer.write(first.configuration(), first.origin(), changes))
        .whenCompleteAsync(
            (results, failure) -> {
              synchronized (this) {
                window.answered(round, nanoClock.getAsLong());
              }
              if (failure != null) {
                turns.forEach(turn -> turn.request.done().completeExceptionally(failure));
              }
              queue(failure == null ? settle(turns, results) : List.of());
            },
            first.thread());
  }

  /** Gives the requests that go on. */
  private static List<Request> settle(List<Turn> turns, List<WriteResult> results) {
    List<Request> goingOn = new ArrayList<>();
    int from = 0;
    for (Turn turn : turns) {
      if (!turn.request.done().isDone()) {
        turn.request.rows().settle(results.subList(from, from + turn.changes));
        goingOn.add(turn.request);
      }
      from += turn.changes;
    }
    return goingOn;
  }
}
