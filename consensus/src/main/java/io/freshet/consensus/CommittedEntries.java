package io.freshet.consensus;

import io.freshet.runtime.Loan;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Committed entries that wait, in order, for the machine to read ahead and to have room. A few
 * bytes of log may change any number of rows, so the machine is asked before each entry.
 */
final class CommittedEntries {
  /** Each holds what it has read until its turn. */
  static final int MOST_READ_AHEAD = 8;

  interface Applier {
    void apply(long index, ByteString entry);

    /** A worker has applied the entry. */
    void applied(long index);

    /** A worker has left the machine with half an entry. */
    void failed(RuntimeException failure);
  }

  private static final class Waiting {
    final long index;
    final ByteString entry;
    final CompletableFuture<Boolean> applied = new CompletableFuture<>();
    @Nullable CompletableFuture<?> read;

    Waiting(long index, ByteString entry) {
      this.index = index;
      this.entry = entry;
    }
  }

  private final Loop loop;
  private final StateMachine<?> machine;
  private final Applier applier;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long bytes;

  /** Set while a worker applies the first entry, which still counts as waiting. */
  private @Nullable Loan lent;

  CommittedEntries(Loop loop, StateMachine<?> machine, Applier applier) {
    this.machine = machine;
    this.loop = loop;
    this.applier = applier;
  }

  /** Applies the entry once its reading has ended, well or not, and all before it are applied. */
  void add(long index, ByteString entry) {
    waiting.add(new Waiting(index, entry));
    bytes += entry.size();
    applyWhileRead();
  }

  /** Applies as many as the machine has room for, at the price of reading on the loop. */
  void applyWhileRoom() {
    if (lent != null) {
      lent.end();
    }
    while (lent == null && !waiting.isEmpty() && !machine.isFull()) {
      applyFirst();
    }
  }

  /** Applies those that have been read. Call it often, since room comes with no other event. */
  void applyWhileRead() {
    while (lent == null && !waiting.isEmpty() && !machine.isFull()) {
      Loan loan = machine.loan();
      if (loan != null) {
        lendFirst(loan);
      } else if (isFirstRead()) {
        applyFirst();
      } else {
        return;
      }
    }
  }

  /** Whether a worker has the machine, so that asking it anything would wait. */
  boolean isLent() {
    return lent != null;
  }

  /** Completes once all that wait now are applied. */
  CompletableFuture<Boolean> whenApplied() {
    return waiting.isEmpty() ? completedFuture(true) : waiting.getLast().applied;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** None of them will count as applied. They are still in the log. */
  void drop() {
    UnavailableException stopped = new UnavailableException("the replica was stopped");
    waiting.forEach(entry -> loop.execute(() -> entry.applied.completeExceptionally(stopped)));
    waiting.clear();
    if (lent != null) {
      lent.end();
    }
  }

  private void lendFirst(Loan loan) {
    Waiting first = waiting.getFirst();
    lent = loan;
    loan.lend(
        () -> {
          var _ = machine.readAhead(first.entry);
          var _ = machine.apply(first.index, first.entry);
        },
        failure -> {
          lent = null;
          applier.failed(failure);
        },
        () -> {
          lent = null;
          if (waiting.remove(first)) {
            bytes -= first.entry.size();
            applier.applied(first.index);
            first.applied.complete(true);
            // The machine's own tasks go first.
            loop.execute(this::applyWhileRead);
          }
        });
  }

  private boolean isFirstRead() {
    waiting.stream().limit(MOST_READ_AHEAD).filter(next -> next.read == null).forEach(this::read);
    return requireNonNull(waiting.getFirst().read).isDone();
  }

  private void read(Waiting next) {
    next.read = machine.readAhead(next.entry);
    if (!next.read.isDone()) {
      Futures.guard(
          loop,
          next.read.handle((_, _) -> {
            applyWhileRead();
            return true;
          }));
    }
  }

  private void applyFirst() {
    Waiting first = waiting.removeFirst();
    bytes -= first.entry.size();
    applier.apply(first.index, first.entry);
    first.applied.complete(true);
  }
}
