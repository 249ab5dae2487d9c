package io.freshet.search.query;

import io.freshet.runtime.DiskWaits;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.wire.Standing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives calls their turns on the query threads. Any thread may call.
 *
 * <p>Reads by id go first: they are short, and most are the last step of a search. Searches wait in
 * the line that their gateway chose, so that a flood stands apart from other searches. In a line
 * they go in turn, until the oldest has waited long. Then they go by the lot that their gateway
 * drew, so that every overloaded node puts off the same ones and the rest are answered whole. In
 * turn, each would wait until its deadline, and none would be answered.
 *
 * <p>There is one turn for each core, or a few while calls wait for the disk. Half as many again
 * are for a line that has less than that, so no line waits for the calls of another to end.
 *
 * <p>A call that takes far longer than expected gives its turn up and takes one of half as many
 * turns for costly calls, so it never holds up quick ones. If none is free it starts again later.
 *
 * <p>While heavy searches wait in line, they run on threads that give way to the others.
 */
final class CallQueue {
  static final Duration COSTLY_AFTER = Duration.ofMillis(50);
  private static final int TIMES_AS_LONG_AS_EXPECTED = 4;
  private static final Duration LONG_WAIT = Duration.ofSeconds(1);

  /** Ends a costly call for which there is no turn. Work must let it pass, and bear a new start. */
  static final class PutOff extends RuntimeException {
    PutOff() {
      super(null, null, false, false);
    }
  }

  private record Waiting(
      long sinceNanos, Deadline deadline, int lot, Standing standing, Runnable work) {}

  private final class Line {
    final Deque<Waiting> reservedReads = new ArrayDeque<>();
    final Deque<Waiting> reads = new ArrayDeque<>();
    final Deque<Waiting> searches = new ArrayDeque<>();
    int turnsTaken;

    boolean isEmpty() {
      return reservedReads.isEmpty() && reads.isEmpty() && searches.isEmpty();
    }

    Waiting remove() {
      if (!reservedReads.isEmpty()) {
        return reservedReads.remove();
      }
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
      return next;
    }
  }

  private final LongSupplier nanoClock;
  private final Executor threads;
  private final Executor threadsOfAFlood;
  private final DiskWaits diskWaits;
  private final int turns;
  private final int halfTheTurns;
  private final Line prompt = new Line();
  private final Line crowd = new Line();
  private final Line heavy = new Line();
  private final List<Line> firstToLast = List.of(prompt, crowd, heavy);
  private final Deque<Waiting> costly = new ArrayDeque<>();
  private int costlyTurnsTaken;

  CallQueue(LongSupplier nanoClock, Executor threads, int turns) {
    this(nanoClock, threads, threads, turns, DiskWaits.NONE);
  }

  CallQueue(
      LongSupplier nanoClock,
      Executor threads,
      Executor threadsOfAFlood,
      int turns,
      DiskWaits diskWaits) {
    this.threadsOfAFlood = threadsOfAFlood;
    this.diskWaits = diskWaits;
    this.nanoClock = nanoClock;
    this.threads = threads;
    this.turns = turns;
    this.halfTheTurns = Math.max(1, turns / 2);
  }

  synchronized void addRead(Deadline deadline, Runnable work) {
    add(prompt.reads, deadline, 0, Standing.getDefaultInstance(), work);
  }

  /** Its gateway holds memory for the reply, and refuses other reads until it has come. */
  synchronized void addReservedRead(Deadline deadline, Runnable work) {
    add(prompt.reservedReads, deadline, 0, Standing.getDefaultInstance(), work);
  }

  synchronized void addSearch(Deadline deadline, int lot, Standing standing, Runnable work) {
    Line line =
        switch (standing.getLine()) {
          case LINE_PROMPT, UNRECOGNIZED -> prompt;
          case LINE_CROWD -> crowd;
          case LINE_HEAVY -> heavy;
        };
    add(line.searches, deadline, lot, standing, work);
  }

  private void add(
      Deque<Waiting> to, Deadline deadline, int lot, Standing standing, Runnable work) {
    to.add(new Waiting(nanoClock.getAsLong(), deadline, lot, standing, work));
    fillTurn();
  }

  /** By the clock. On busy cores ordinary calls would else count as costly, and be done twice. */
  Duration costlyAfter(Standing standing) {
    long expected = Duration.ofMillis(standing.getExpectedMillis()).toNanos();
    long nanos = Math.max(COSTLY_AFTER.toNanos(), TIMES_AS_LONG_AS_EXPECTED * expected);
    return Duration.ofNanos((long) (nanos * diskWaits.stretch()));
  }

  /** About how much of a call's time was not spent waiting for a core. */
  long workOf(long nanos) {
    return (long) (nanos / diskWaits.stretch());
  }

  private void fillTurn() {
    Line line = lineForATurn();
    if (line != null) {
      threads.execute(new Turn(line));
    }
  }

  /** Counts a turn for the first line that may have one. */
  private @Nullable Line lineForATurn() {
    int spare = turns * diskWaits.queriesACore();
    for (Line line : firstToLast) {
      spare -= line.turnsTaken;
    }
    for (Line line : firstToLast) {
      if (!line.isEmpty()
          && (spare > 0 || (spare + halfTheTurns > 0 && line.turnsTaken < halfTheTurns))) {
        line.turnsTaken++;
        return line;
      }
    }
    return null;
  }

  /** Runs calls on one thread, until none waits that it may take. */
  private final class Turn implements Runnable {
    /** For which it is counted; null once it is a turn for costly calls. */
    private @Nullable Line line;

    private Executor runsOn = threads;

    Turn(Line line) {
      this.line = line;
    }

    @Override
    public void run() {
      runFrom(next());
    }

    private void runFrom(@Nullable Waiting first) {
      for (Waiting call = first; call != null; call = next()) {
        Executor fitting = threadsFor(call);
        if (!fitting.equals(runsOn)) {
          Waiting moved = call;
          runsOn = fitting;
          fitting.execute(() -> {
            run(moved);
            runFrom(next());
          });
          return;
        }
        run(call);
      }
    }

    /** A kind that has had no answer yet is in the heavy line too, and expects nothing. */
    private Executor threadsFor(Waiting call) {
      if (call.standing().getExpectedMillis() == 0
          || call.standing().getLine() != Standing.Line.LINE_HEAVY) {
        return threads;
      }
      synchronized (CallQueue.this) {
        return heavy.isEmpty() ? threads : threadsOfAFlood;
      }
    }

    private void run(Waiting call) {
      call.deadline().after(costlyAfter(call.standing()), line == null ? null : this::becomeCostly);
      try {
        diskWaits.watch(call.work());
      } catch (PutOff _) {
        putOff(call);
      }
    }

    private @Nullable Waiting next() {
      synchronized (CallQueue.this) {
        if (line == null) {
          costlyTurnsTaken -= costly.isEmpty() ? 1 : 0;
          return costly.poll();
        }
        Line left = line;
        left.turnsTaken--;
        Line taken = lineForATurn();
        if (taken == null) {
          return null;
        }
        line = taken;
        Waiting next = taken.remove();
        if (!taken.equals(left)) {
          fillTurn();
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
        if (line != null && costlyTurnsTaken < halfTheTurns) {
          line.turnsTaken--;
          line = null;
          costlyTurnsTaken++;
          fillTurn();
        }
        return line == null;
      }
    }
  }
}
