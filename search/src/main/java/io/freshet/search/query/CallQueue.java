package io.freshet.search.query;

import io.freshet.search.query.execute.Deadline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The calls that wait for a query thread. Any thread may call.
 *
 * <p>Reads by id go first: they are short, and most are the last step of a search. Searches go in
 * turn, until the oldest has waited long. Then they go by the lot that their gateway drew, so that
 * every overloaded node puts off the same ones and the rest are answered whole. In turn, each would
 * wait until its deadline, and none would be answered.
 */
final class CallQueue {
  private static final Duration LONG_WAIT = Duration.ofSeconds(1);

  private record Waiting(long sinceNanos, Deadline deadline, int lot, Runnable work) {}

  private final LongSupplier nanoClock;
  private final Deque<Runnable> reads = new ArrayDeque<>();
  private final Deque<Waiting> searches = new ArrayDeque<>();

  CallQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void addRead(Runnable work) {
    reads.add(work);
  }

  synchronized void addSearch(Deadline deadline, int lot, Runnable work) {
    searches.add(new Waiting(nanoClock.getAsLong(), deadline, lot, work));
  }

  /** Call it once for each that was added. */
  synchronized Runnable take() {
    if (!reads.isEmpty()) {
      return reads.remove();
    }
    Waiting next = searches.element();
    // One that is past its deadline ends at once, and gives back its views.
    if (nanoClock.getAsLong() - next.sinceNanos() > LONG_WAIT.toNanos()
        && !next.deadline().hasPassed()) {
      next = Collections.min(searches, Comparator.comparingInt(Waiting::lot));
    }
    searches.remove(next);
    return next.work();
  }
}
