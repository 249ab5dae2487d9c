package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** A follower's committed entries that wait, in order, for its machine to read ahead. */
final class CommittedEntries {
  interface Applier {
    void apply(long index, ByteString entry);
  }

  private record Waiting(
      long index,
      ByteString entry,
      CompletableFuture<?> read,
      CompletableFuture<Boolean> applied) {}

  private final Loop loop;
  private final Applier applier;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long bytes;

  CommittedEntries(Loop loop, Applier applier) {
    this.loop = loop;
    this.applier = applier;
  }

  /** Applies the entry once the reading has ended, well or not, and all before it are applied. */
  void add(long index, ByteString entry, CompletableFuture<?> read) {
    waiting.add(new Waiting(index, entry, read, new CompletableFuture<>()));
    bytes += entry.size();
    Futures.guard(loop, read.handle((_, _) -> applyWhileRead()));
  }

  /** Applies them all now, at the price of reading on the loop. */
  void applyAll() {
    while (!waiting.isEmpty()) {
      applyFirst();
    }
  }

  /** Completes once all that wait now are applied. */
  CompletableFuture<Boolean> whenApplied() {
    return waiting.isEmpty() ? completedFuture(true) : waiting.getLast().applied();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** None of them will be applied. They are still in the log. */
  void drop() {
    UnavailableException stopped = new UnavailableException("the replica was stopped");
    waiting.forEach(entry -> loop.execute(() -> entry.applied().completeExceptionally(stopped)));
    waiting.clear();
  }

  private boolean applyWhileRead() {
    while (!waiting.isEmpty() && waiting.getFirst().read().isDone()) {
      applyFirst();
    }
    return true;
  }

  private void applyFirst() {
    Waiting first = waiting.removeFirst();
    bytes -= first.entry().size();
    applier.apply(first.index(), first.entry());
    first.applied().complete(true);
  }
}
