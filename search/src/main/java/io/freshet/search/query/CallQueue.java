package io.freshet.search.query;

import io.freshet.runtime.DiskWaits;
import io.freshet.search.query.execute.Deadline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives calls their turns on the query threads. Any thread may call.
 *
 * <p>Reads by id go first: they are short, and most are the last step of a search. Searches go in
 * turn, until the oldest has waited long. Then they go by the lot that their gateway drew, so that
 * every overloaded node puts off the same ones and the rest are answered whole. In turn, each would
 * wait until its deadline, and none would be answered.
 *
 * <p>There is one turn for each core, or a few while calls wait for the disk. A call that proves
 * costly gives its turn up and takes one of half as many turns for costly calls, so it never holds
 * up quick ones. If none is free it starts again later.
 */
final class CallQueue {
  static final Duration COSTLY_AFTER = Duration.ofMillis(50);
  private static final Duration LONG_WAIT = Duration.ofSeconds(1);

  /** Ends a costly call for which there is no turn. Work must let it pass, and bear a new start. */
  static final class PutOff extends RuntimeException {
    PutOff() {
      super(null, null, false, false);
    }
  }

  private record Waiting(long sinceNanos, Deadline deadline, int lot, Runnable work) {}

  private final LongSupplier nanoClock;
  private final Executor threads;
  private final DiskWaits diskWaits;
  private final int turns;
  private final int costlyTurns;
  private final Deque<Waiting> reservedReads = new ArrayDeque<>();
  private final Deque<Waiting> reads = new ArrayDeque<>();
  private final Deque<Waiting> searches = new ArrayDeque<>();
  private final Deque<Waiting> costly = new ArrayDeque<>();
  private int quickTurnsTaken;
  private int costlyTurnsTaken;

  CallQueue(LongSupplier nanoClock, Executor threads, int turns) {
    this(nanoClock, threads, turns, DiskWaits.NONE);
  }

  CallQueue(LongSupplier nanoClock, Executor threads, int turns, DiskWaits diskWaits) {
    this.diskWaits = diskWaits;
    this.nanoClock = nanoClock;
    this.threads = threads;
    this.turns = turns;
    this.costlyTurns = Math.max(1, turns / 2);
  }

  synchronized void addRead(Deadline deadline, Runnable work) {
    reads.add(new Waiting(nanoClock.getAsLong(), deadline, 0, work));
    fillTurn();
  }

  /** Its gateway holds memory for the reply, and refuses other reads until it has come. */
  synchronized void addReservedRead(Deadline deadline, Runnable work) {
    reservedReads.add(new Waiting(nanoClock.getAsLong(), deadline, 0, work));
    fillTurn();
  }

  synchronized void addSearch(Deadline deadline, int lot, Runnable work) {
    searches.add(new Waiting(nanoClock.getAsLong(), deadline, lot, work));
    fillTurn();
  }

  /** By the clock. On busy cores ordinary calls would else count as costly, and be done twice. */
  Duration costlyAfter() {
    return Duration.ofNanos((long) (COSTLY_AFTER.toNanos() * diskWaits.stretch()));
  }

  /** About how much of a call's time was not spent waiting for a core. */
  long workOf(long nanos) {
    return (long) (nanos / diskWaits.stretch());
  }

  private int quickTurns() {
    return turns * diskWaits.queriesACore();
  }

  private void fillTurn() {
    if (quickTurnsTaken < quickTurns()
        && !(reservedReads.isEmpty() && reads.isEmpty() && searches.isEmpty())) {
      quickTurnsTaken++;
      threads.execute(new Turn());
    }
  }

  private @Nullable Waiting nextQuick() {
    if (!reservedReads.isEmpty()) {
      return reservedReads.remove();
    }
    if (!reads.isEmpty() || searches.isEmpty()) {
      return reads.poll();
    }
    Waiting next = searches.element();
    // One that is past its deadline ends at once, and gives back its views.
    if (nanoClock.getAsLong() - next.sinceNanos() > LONG_WAIT.toNanos()
        && !next.deadline().hasPassed()) {
      next = Collections.min(searches, Comparator.comparingInt(Waiting::lot));
    }
    searches.remove(next);
    return next;
  }

  /** Runs calls of its kind on one thread, until none waits. */
  private final class Turn implements Runnable {
    private boolean isCostly;

    @Override
    public void run() {
      for (Waiting call = next(); call != null; call = next()) {
        run(call);
      }
    }

    private void run(Waiting call) {
      call.deadline().after(costlyAfter(), isCostly ? null : this::becomeCostly);
      try {
        diskWaits.watch(call.work());
      } catch (PutOff _) {
        putOff(call);
      }
    }

    private @Nullable Waiting next() {
      synchronized (CallQueue.this) {
        Waiting next =
            isCostly ? costly.poll() : quickTurnsTaken > quickTurns() ? null : nextQuick();
        if (next == null && isCostly) {
          costlyTurnsTaken--;
        } else if (next == null) {
          quickTurnsTaken--;
        }
        return next;
      }
    }

    private void becomeCostly() {
      if (!tryCostlyTurn()) {
        throw new PutOff();
      }
    }

    private void putOff(Waiting call) {
      synchronized (CallQueue.this) {
        costly.add(call);
        // The costly turns may all have ended since it asked.
        tryCostlyTurn();
      }
    }

    private boolean tryCostlyTurn() {
      synchronized (CallQueue.this) {
        if (costlyTurnsTaken < costlyTurns) {
          isCostly = true;
          costlyTurnsTaken++;
          quickTurnsTaken--;
          fillTurn();
        }
        return isCostly;
      }
    }
  }
}
