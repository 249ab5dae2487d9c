package io.freshet.search.query.admission;

import com.google.common.collect.Maps;
import io.freshet.control.ClusterMap;
import io.freshet.control.Role;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.OverloadedException;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The line in front of a gateway's searches. A burst or a pause may make it long, and nobody is
 * refused for that. Only a line that stays is an overload, and it is then kept short.
 */
public final class SearchAdmission {
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long WAIT_IN_OVERLOAD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WAIT_IN_A_FLOOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int FEW = 32;
  private static final int TURNS_OF_THE_SLIGHT = 8;
  private static final long OVERLOAD_LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * While the nodes have no queue, a search that takes longer is costly or awaits a write. It must
   * not keep others out.
   */
  private static final Duration LONGEST_TURN = Duration.ofMillis(500);

  private static final double RECENCY = 0.05;

  /** One search, from its arrival until it has ended. */
  public final class Ticket {
    private final int kind;
    private final boolean rare;
    private final boolean slight;
    private final boolean awaitsAWrite;
    private final long arrivedNanos = loop.nanoTime();
    private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
    private Loop.@Nullable Timer longestTurn;
    private long startedNanos;
    private double limitAtStart;

    private Ticket(int kind, boolean rare, boolean slight, boolean awaitsAWrite) {
      this.awaitsAWrite = awaitsAWrite;
      this.kind = kind;
      this.slight = slight;
      this.rare = rare;
    }

    /** Completes when the search may start, or fails with an {@link OverloadedException}. */
    public CompletableFuture<Boolean> awaitTurn() {
      synchronized (SearchAdmission.this) {
        (rare ? rareLine : line).add(this);
      }
      startNext();
      return turn;
    }

    /**
     * @param waitedNanos the longest that one of its calls waited for a query thread
     */
    public void answered(long waitedNanos) {
      synchronized (SearchAdmission.this) {
        kinds.took(kind, loop.nanoTime() - startedNanos);
        if (!rare && loop.nanoTime() - startedNanos < LONGEST_TURN.toNanos()) {
          quickAnswerNanos = loop.nanoTime();
        }
        // A rare search that passes a line of costly ones says nothing of their wait.
        if (!rare || line.isEmpty()) {
          limit.answered(waitedNanos, limitAtStart, !line.isEmpty(), loop.nanoTime());
        }
      }
    }

    /** The nodes did not finish it in time. */
    public void timedOut() {
      answered(loop.nanoTime() - startedNanos);
    }

    /** Call it whether or not the search was answered, or even started. */
    public void end() {
      turn.cancel(false);
      if (longestTurn == null) {
        return;
      }
      longestTurn.cancel();
      longestTurn = null;
      long took = loop.nanoTime() - startedNanos;
      long rest;
      synchronized (SearchAdmission.this) {
        turnNanos += RECENCY * (took - turnNanos);
        ended.add(loop.nanoTime());
        rest = slight ? 0 : (long) (took * (1 / limit.value() - 1));
      }
      if (rest > 0) {
        loop.schedule(Duration.ofNanos(rest), () -> turnEnded(rare));
      } else {
        turnEnded(rare);
      }
    }

    private void start() {
      startedNanos = loop.nanoTime();
      limitAtStart = limit.value();
      longestTurn = loop.schedule(LONGEST_TURN, this::endUnlessQueueing);
      turn.complete(true);
    }

    private void endUnlessQueueing() {
      boolean stalled;
      synchronized (SearchAdmission.this) {
        long now = loop.nanoTime();
        kinds.isStillOpenAfter(kind, now - startedNanos);
        // Cold nodes are slow to answer at all, and so to report a queue. If each of many gateways
        // freed its turns meanwhile, together they would set no limit.
        stalled =
            limit.isOneOfMany()
                && !rare
                && !awaitsAWrite
                && now - quickAnswerNanos >= LONGEST_TURN.toNanos();
        if (stalled) {
          limit.answered(now - startedNanos, limitAtStart, !line.isEmpty(), now);
        }
      }
      if (stalled || (limit.isQueueing() && !rare)) {
        longestTurn = loop.schedule(LONGEST_TURN, this::endUnlessQueueing);
      } else {
        end();
      }
    }
  }

  private final Loop loop;
  private final Counter refusals;
  private final SearchLimit limit = new SearchLimit();
  private final Kinds kinds;
  private final Deque<Ticket> line = new ArrayDeque<>();
  private final Deque<Ticket> rareLine = new ArrayDeque<>();
  private final RecentRate ended = new RecentRate();
  private int open;
  private int openRare;
  private double turnNanos;
  private long quickAnswerNanos;
  private long overloadedUntilNanos;

  public SearchAdmission(Environment environment) {
    loop = environment.loop();
    kinds = new Kinds(loop.nanoTime());
    overloadedUntilNanos = loop.nanoTime();
    quickAnswerNanos = loop.nanoTime();
    refusals = environment.meters().counter("freshet.query.throttled");
    environment.meters().gauge("freshet.query.limit", limit, SearchLimit::value);
  }

  public void follow(ClusterMap map) {
    shareAmong(Maps.filterValues(map.nodes(), node -> node.roles().contains(Role.GATEWAY)).size());
  }

  synchronized void shareAmong(int gateways) {
    limit.shareAmong(gateways);
  }

  /**
   * Any thread may call.
   *
   * @throws OverloadedException if the search would wait too long
   */
  public Ticket admit(JsonNode search) {
    int kind = Kinds.of(search);
    boolean awaitsAWrite =
        search.has("wait_for") || search.path("searches").findValue("wait_for") != null;
    synchronized (this) {
      long now = loop.nanoTime();
      boolean rare = kinds.arrives(kind, now);
      if (!rare && kinds.isSlight(kind) && rareLine.size() < FEW) {
        return new Ticket(kind, /* rare= */ true, /* slight= */ true, awaitsAWrite);
      }
      if (!rare && isFull(now)) {
        overloadedUntilNanos = now + OVERLOAD_LASTS_NANOS;
        throw refusal();
      }
      kinds.admitted(rare);
      return new Ticket(kind, rare, kinds.isSlight(kind), awaitsAWrite);
    }
  }

  private boolean isFull(long now) {
    if (line.isEmpty()) {
      return false;
    }
    double expectedWait = line.size() * turnNanos / limit.value();
    if (now - overloadedUntilNanos < 0) {
      return expectedWait > WAIT_IN_OVERLOAD_NANOS;
    }
    // A pause also makes the wait look long, but it gathers searches only at the usual rate.
    boolean flooded =
        expectedWait > WAIT_IN_A_FLOOD_NANOS && line.size() > ended.perSecond(now) + FEW;
    return flooded || now - line.element().arrivedNanos > WAIT_IN_A_FLOOD_NANOS;
  }

  private void turnEnded(boolean rare) {
    synchronized (this) {
      open--;
      openRare -= rare ? 1 : 0;
    }
    startNext();
  }

  private void startNext() {
    for (Ticket late = nextLate(); late != null; late = nextLate()) {
      late.turn.completeExceptionally(refusal());
    }
    for (Ticket next = next(); next != null; next = next()) {
      next.start();
    }
  }

  private synchronized @Nullable Ticket nextLate() {
    for (Deque<Ticket> waiting : List.of(rareLine, line)) {
      Ticket first = firstWanted(waiting);
      if (first != null && loop.nanoTime() - first.arrivedNanos > LONGEST_WAIT_NANOS) {
        return waiting.remove();
      }
    }
    return null;
  }

  /**
   * Rare kinds go first, and have a turn beyond the limit. Slight ones have a few however many
   * others are open, since the limit can fall faster than costly searches end. Common ones always
   * have one turn too, since only their answers can raise the limit while they wait.
   */
  private synchronized @Nullable Ticket next() {
    Ticket rare = firstWanted(rareLine);
    if (rare != null
        && (open < limit.value() + 1 || openRare < (rare.slight ? TURNS_OF_THE_SLIGHT : 1))) {
      open++;
      openRare++;
      return rareLine.remove();
    }
    if (firstWanted(line) != null && (open < limit.value() || open == openRare)) {
      open++;
      return line.remove();
    }
    return null;
  }

  /** Drops those at the front whose clients have left. */
  private static @Nullable Ticket firstWanted(Deque<Ticket> waiting) {
    while (!waiting.isEmpty() && waiting.element().turn.isDone()) {
      waiting.remove();
    }
    return waiting.peek();
  }

  private OverloadedException refusal() {
    refusals.increment();
    return new OverloadedException(
        "the cluster has more searches than it can answer in time; try again shortly");
  }
}
