package io.freshet.staging.leader;

import io.freshet.runtime.Loop;
import io.freshet.staging.tick.Cadence;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Proves how current a shard's cut is. It notes the head now and then, and once the cut is there
 * and its parents' changes are served with their items, that is current as of the moment of asking.
 * The head is read linearizably, so a leader that was deposed proves nothing, and a new one need
 * not know the age of what it took over.
 */
final class CutProofs {
  private static final long PERIOD_NANOS = Duration.ofMillis(400).toNanos();

  /** A shard that commits in each tick then never needs a read. */
  private static final long COMMIT_PERIOD_NANOS =
      PERIOD_NANOS - 2 * Cadence.THRIFTY.tick().toNanos();

  private static final int MAX_NOTED = 150;

  private record Head(long sequence, long askedAtNanos) {}

  private final Loop loop;
  private final Supplier<CompletableFuture<Long>> head;
  private final LongConsumer currentAsOf;
  private final Deque<Head> ahead = new ArrayDeque<>();
  private long askedAtNanos;
  private boolean asking;
  private final LongSupplier servedThrough;

  CutProofs(
      Loop loop,
      Supplier<CompletableFuture<Long>> head,
      LongSupplier servedThrough,
      LongConsumer currentAsOf) {
    this.servedThrough = servedThrough;
    this.loop = loop;
    this.head = head;
    this.currentAsOf = currentAsOf;
    askedAtNanos = loop.nanoTime() - PERIOD_NANOS;
  }

  void tick() {
    if (asking || loop.nanoTime() - askedAtNanos < PERIOD_NANOS) {
      return;
    }
    asking = true;
    askedAtNanos = loop.nanoTime();
    // A read that fails proves nothing, and so shows as lag.
    var _ = head.get().thenAccept(this::note).whenComplete((_, _) -> asking = false);
  }

  /**
   * An entry has been committed and applied. A majority took it after it was proposed, so it proves
   * as much as a read begun then, and costs no message.
   */
  void committed(long sequence, long proposedAtNanos) {
    if (!asking && proposedAtNanos - askedAtNanos >= COMMIT_PERIOD_NANOS) {
      askedAtNanos = proposedAtNanos;
      note(sequence);
    }
  }

  private void note(long sequence) {
    if (ahead.size() == MAX_NOTED) {
      ahead.removeLast();
    }
    ahead.add(new Head(sequence, askedAtNanos));
    prove();
  }

  /** Call it when more may be served. */
  void prove() {
    long served = ahead.isEmpty() ? 0 : servedThrough.getAsLong();
    while (!ahead.isEmpty() && ahead.getFirst().sequence() <= served) {
      currentAsOf.accept(ahead.removeFirst().askedAtNanos());
    }
  }
}
