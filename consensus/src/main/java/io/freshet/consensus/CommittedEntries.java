package io.freshet.consensus;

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

  /** A new leader serves once none waits, and more than these would keep writers waiting. */
  private static final int MOST_WITHOUT_BACKLOG = 32;

  interface Applier {
    void apply(long index, ByteString entry);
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

  CommittedEntries(Loop loop, StateMachine<?> machine, Applier applier) {
    this.machine = machine;
    this.loop = loop;
    this.applier = applier;
  }

  /** It is applied once its reading has ended, well or not, and all before it are applied. */
  void add(long index, ByteString entry) {
    waiting.add(new Waiting(index, entry));
    bytes += entry.size();
  }

  /** Applies those that have been read. Call it often, since room comes with no other event. */
  void applyWhileRead() {
    while (!waiting.isEmpty() && !machine.isFull() && isFirstRead()) {
      applyFirst();
    }
  }

  /** Completes once all that wait now are applied. */
  CompletableFuture<Boolean> whenApplied() {
    return waiting.isEmpty() ? completedFuture(true) : waiting.getLast().applied;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean isBacklog() {
    return waiting.size() > MOST_WITHOUT_BACKLOG;
  }

  long bytes() {
    return bytes;
  }

  /** None of them will be applied. They are still in the log. */
  void drop() {
    UnavailableException stopped = new UnavailableException("the replica was stopped");
    waiting.forEach(entry -> loop.execute(() -> entry.applied.completeExceptionally(stopped)));
    waiting.clear();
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
