package io.freshet.search.query.admission;

import io.freshet.search.query.admission.SearchAdmission.Ticket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The searches that have the same keys, filter on the same fields, and ask for about as many hits.
 * They are likely to come from one page, and to cost about the same. Each kind has a line of its
 * own, which a burst or a pause may make long. Only a line that stays is kept short.
 */
public final class Kind {
  static final int COUNT = 1024;

  private static final long WAIT_IN_OVERLOAD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WAIT_IN_A_FLOOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long OVERLOAD_LASTS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_WAIT_IN_OVERLOAD_NANOS = Duration.ofMillis(500).toNanos();
  private static final int FEW = 32;
  private static final double RECENCY = 0.05;

  /** A kind must not flood the nodes before its first answer. */
  private static final double UNKNOWN_WORK_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * Work is timed by the clock, so busy cores make it look longer, just when batches matter most.
   */
  private static final double BRIEF_WORK_NANOS = Duration.ofMillis(15).toNanos();

  private static final double LEAST_WORK_NANOS = 50_000;

  final Deque<Ticket> line = new ArrayDeque<>();
  int open;
  long promptAnswerNanos;

  /** Whether its last answer came through a hub. */
  boolean usesHubs;

  /** Short, or a new flood would shut out the usual searches until it had caught up with them. */
  private final RecentRate work = new RecentRate(Duration.ofMillis(500));

  private final RecentRate ended = new RecentRate(Duration.ofSeconds(5));
  private double workNanos = UNKNOWN_WORK_NANOS;
  private int answers;
  private double turnNanos;
  private long overloadedUntilNanos;

  Kind(long nowNanos) {
    promptAnswerNanos = nowNanos;
    overloadedUntilNanos = nowNanos;
  }

  /** The number of a search's kind. */
  public static int of(JsonNode search) {
    int digitsOfLimit = (int) Math.log10(Math.max(1, search.path("limit").asInt(0)));
    int hash = 31 * (31 * hashOfKeys(search) + digitsOfLimit) + hashOfKeys(search.path("filter"));
    return Math.floorMod(hash ^ (hash >>> 16), COUNT);
  }

  private static int hashOfKeys(JsonNode object) {
    int hash = 0;
    for (String key : object.propertyNames()) {
      hash += key.hashCode();
    }
    return hash;
  }

  /** The nanoseconds of the nodes' work that it has lately been given in a second. */
  double load(long nowNanos) {
    return work.perSecond(nowNanos);
  }

  /** Whether its searches have been so short that others can wait for them in a batch. */
  boolean isBrief() {
    return answers > 0 && workNanos < BRIEF_WORK_NANOS;
  }

  void started(long nowNanos) {
    open++;
    work.add(workNanos(), nowNanos);
  }

  /** What one search is expected to cost the nodes. */
  double workNanos() {
    return Math.max(LEAST_WORK_NANOS, workNanos);
  }

  void charge(long nanos, long nowNanos) {
    work.add((double) nanos, nowNanos);
  }

  void cost(long workedNanos) {
    answers += answers * RECENCY < 1 ? 1 : 0;
    workNanos += ((double) workedNanos - workNanos) / answers;
  }

  void ended(long tookNanos, long nowNanos) {
    open--;
    turnNanos += RECENCY * ((double) tookNanos - turnNanos);
    ended.add(1, nowNanos);
  }

  /**
   * Whether one more would wait too long.
   *
   * @param turns how many it can count on
   * @param nodesQueue whether the nodes are known to have no time to spare
   */
  boolean refuses(double turns, boolean nodesQueue, long nowNanos) {
    Ticket first = firstWanted();
    if (first == null) {
      return false;
    }
    double expectedWait = line.size() * turnNanos / Math.max(turns, open);
    // A pause also makes the wait look long, but it gathers searches only at the usual rate.
    boolean flooded =
        nodesQueue
            && expectedWait > WAIT_IN_A_FLOOD_NANOS
            && line.size() > ended.perSecond(nowNanos) + FEW;
    boolean full =
        isOverloaded(nowNanos)
            ? expectedWait > WAIT_IN_OVERLOAD_NANOS
            : flooded || first.age() > WAIT_IN_A_FLOOD_NANOS;
    if (full) {
      overloadedUntilNanos = nowNanos + OVERLOAD_LASTS_NANOS;
    }
    return full;
  }

  /** How many have lately ended in so long a time. */
  double endedIn(Duration time, long nowNanos) {
    return ended.perSecond(nowNanos) * (double) time.toNanos() / 1e9;
  }

  /** Whether it has lately refused a search. */
  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadedUntilNanos < 0;
  }

  /** The first in line, if it has waited too long. */
  @Nullable Ticket takeLate(long nowNanos) {
    Ticket first = firstWanted();
    long longest = isOverloaded(nowNanos) ? LONGEST_WAIT_IN_OVERLOAD_NANOS : LONGEST_WAIT_NANOS;
    return first != null && first.age() > longest ? line.remove() : null;
  }

  /** Drops those at the front whose clients have left. */
  @Nullable Ticket firstWanted() {
    while (!line.isEmpty() && line.element().isGivenUp()) {
      line.remove();
    }
    return line.peek();
  }
}
