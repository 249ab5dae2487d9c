package io.freshet.search.query.admission;

import com.google.common.hash.Hashing;
import io.freshet.search.query.admission.SearchAdmission.Ticket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The searches of one caller that have the same keys, filter on the same fields, have about as long
 * a text, and ask for about as many hits. They are likely to come from one page, and to cost about
 * the same. Each kind has a line of its own, which a burst or a pause may make long. Only a line
 * that stays is kept short.
 */
public final class Kind {
  /** The low bits of a kind's number tell its shape, and the others its caller. */
  private static final int SHAPE_BITS = 10;

  private static final Duration MEMORY = Duration.ofMillis(500);

  /** Texts are of one size up to this length, and then by powers of two. */
  private static final int SHORT_TEXT = 48;

  private static final long WAIT_IN_OVERLOAD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WAIT_IN_A_FLOOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long OVERLOAD_LASTS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_WAIT_IN_OVERLOAD_NANOS = Duration.ofMillis(500).toNanos();
  private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();
  private static final int CROWD = 12;
  private static final int FEW = 32;
  private static final double RECENCY = 0.05;

  /** A kind must not flood the nodes before its first answer. */
  private static final double UNKNOWN_WORK_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * Work is timed by the clock, so busy cores make it look longer, just when batches matter most.
   */
  private static final double BRIEF_WORK_NANOS = Duration.ofMillis(15).toNanos();

  private static final double LEAST_WORK_NANOS = 50_000;

  final int caller;
  final Deque<Ticket> line = new ArrayDeque<>();
  int open;

  /** Of searches, the refused ones included. */
  final RecentRate arrivals = new RecentRate(Duration.ofSeconds(1));

  long promptAnswerNanos;

  /** Whether its last answer came through a hub. */
  boolean usesHubs;

  /** Short, or a new flood would shut out the usual searches until it had caught up with them. */
  private final RecentRate work = new RecentRate(MEMORY);

  private final RecentRate ended = new RecentRate(Duration.ofSeconds(5));
  private double workNanos = UNKNOWN_WORK_NANOS;
  private int answers;
  private long busySinceNanos;
  private long fewAtNanos;
  private double turnNanos;
  private long overloadedUntilNanos;

  Kind(int number, long nowNanos) {
    caller = number >>> SHAPE_BITS;
    promptAnswerNanos = nowNanos;
    overloadedUntilNanos = nowNanos;
  }

  /**
   * The number of a search's kind.
   *
   * @param caller the name of its API key
   */
  public static int of(JsonNode search, String caller) {
    int hash = hashOfKeys(search);
    hash = 31 * hash + digitsOf(search.path("limit"));
    hash = 31 * hash + digitsOf(search.path("offset")) / 2;
    hash = 31 * hash + Integer.highestOneBit(search.path("q").asString("").length() / SHORT_TEXT);
    hash = 31 * hash + hashOfKeys(search.path("filter"));
    hash = 31 * hash + hashOfKeys(search.path("query")) + hashOfKeys(search.path("aggregations"));
    int shape = (hash ^ (hash >>> 16)) & ((1 << SHAPE_BITS) - 1);
    return Hashing.murmur3_32_fixed().hashUnencodedChars(caller).asInt()
            >>> (SHAPE_BITS + 1)
            << SHAPE_BITS
        | shape;
  }

  private static int digitsOf(JsonNode number) {
    return (int) Math.log10(Math.max(1, number.asInt(0)));
  }

  private static int hashOfKeys(JsonNode object) {
    int hash = 0;
    for (String key : object.propertyNames()) {
      hash += key.hashCode();
    }
    return hash;
  }

  /**
   * The nanoseconds of the nodes' work that it has lately been given in a second. What is open
   * counts for as long as it is, or a flood would look light while its searches drain.
   */
  double load(long nowNanos) {
    double each =
        answers > 0 ? workNanos() : Math.max(workNanos(), (double) (nowNanos - busySinceNanos));
    return Math.max(work.perSecond(nowNanos), open * each * 1e9 / (double) MEMORY.toNanos());
  }

  /** Whether its searches take each of so many nodes long, or none has been answered yet. */
  boolean isCostly(int nodes) {
    return answers == 0 || workNanos / nodes >= BRIEF_WORK_NANOS;
  }

  /** Whether many have been open or waiting for longer than a burst lasts. */
  boolean isCrowd(long nowNanos) {
    return open + line.size() >= CROWD
        && open > 0
        && nowNanos - Math.max(fewAtNanos, busySinceNanos) > BURST_NANOS;
  }

  /** How long one takes each of so many nodes; 0 if that is not known, or not long. */
  int expectedMillis(int nodes) {
    return answers > 0 && isCostly(nodes) ? (int) (workNanos / nodes / 1e6) : 0;
  }

  /** Whether its searches have been so short that others can wait for them in a batch. */
  boolean isBrief() {
    return answers > 0 && workNanos < BRIEF_WORK_NANOS;
  }

  void started(long nowNanos) {
    if (open + line.size() < CROWD) {
      fewAtNanos = nowNanos;
    }
    busySinceNanos = open++ == 0 ? nowNanos : busySinceNanos;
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
