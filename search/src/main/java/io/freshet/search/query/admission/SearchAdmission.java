package io.freshet.search.query.admission;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingDouble;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.OverloadedException;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.Standing;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Gives searches their turns, within a {@link SearchLimit}. The {@link Kind} that has lately had
 * the least of the nodes' work goes next, and a caller's kinds share what one would get. So cheap
 * or rare searches pass a flood, and only the kinds that ask for more than an equal share are
 * refused.
 *
 * <p>Costly kinds have a limit of their own, and a line of their own on the nodes. So however long
 * they wait there, cheap searches keep their turns. See journal/sharing-searches.md.
 */
public final class SearchAdmission {
  /** A search that takes longer is costly or awaits a write, or else the nodes are stalled. */
  private static final Duration PROMPT = Duration.ofMillis(500);

  /** A refusal is quick, so without this a flood would keep a hub busy with refusing. */
  private static final Duration REST_WHEN_TURNED_DOWN = Duration.ofMillis(200);

  /**
   * A fault leaves a hub such a line for a few seconds. There all wait alike, whereas gateways that
   * held back would each make a few wait far longer.
   */
  private static final Duration LINE_OF_A_BACKLOG = Duration.ofMillis(400);

  /**
   * Until a hub refuses, it excuses so much of the wait on the nodes. There a backlog is shared
   * evenly and stays in its batches, whereas the hubs' lines would differ by seconds.
   */
  private static final Duration QUEUE_OF_A_BACKLOG = Duration.ofMillis(200);

  /**
   * A hub may have open what it has lately answered in this time. When a fault slows all searches,
   * the hub whose limit happened to be lowest would else get too small a share of the nodes.
   */
  private static final Duration PROVED_BY_A_HUB = Duration.ofMillis(450);

  /**
   * All hubs together may have open what one core of each shard ranks in this time. A hub gets its
   * searches in bursts, and those that found no turn would wait a whole period. Costly kinds, and
   * those without an answer yet, get a fraction of it.
   */
  private static final Duration WORK_OF_A_BURST = Duration.ofMillis(1500);

  private static final int LARGEST_BURST = 256;

  /** A kind is light if another has so many times its load. */
  private static final int TIMES_AS_HEAVY = 4;

  private static final int LEAST_LIGHT_TURNS = 8;

  /** Of those that are sent together. A node's queue has room for so many in each turn at rest. */
  private static final int SEARCHES_A_TURN = 2;

  /**
   * For all gateways together: about what a fleet gets in the half second for which a lost zone
   * holds searches up. Each gateway sees too few answers for its limit to grow in that time.
   */
  private static final double FURTHER_TURNS_BEFORE_HUBS = 2560;

  private static final Duration SHEDS_FOR = Duration.ofMillis(10);

  /** A kind is rare if another of its caller comes so many times as often. */
  private static final int TIMES_AS_FREQUENT = 10;

  /** Beyond so many, the kinds that are idle are forgotten. */
  private static final int MOST_KINDS = 4096;

  /** The turns of the cheap kinds, or of the costly ones. */
  private final class Lane {
    final SearchLimit limit = new SearchLimit(Duration.ofMillis(isHub ? 100 : 40));
    int open;
    int openLight;

    int waitingKinds() {
      int count = 0;
      for (Kind kind : waiting) {
        count += equals(laneOf(kind)) ? 1 : 0;
      }
      return count;
    }
  }

  /** One search, from its arrival until it has ended. */
  public final class Ticket {
    private final Kind kind;
    private final boolean awaitsAWrite;
    private final boolean isBrief;
    private final int turns;
    private final long arrivedNanos = loop.nanoTime();
    private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
    private Loop.@Nullable Timer overdue;
    private Lane lane;
    private Standing standing = Standing.getDefaultInstance();
    private boolean light;
    private boolean rests;
    private long startedNanos;
    private double limitAtStart;

    private Ticket(Kind kind, boolean awaitsAWrite, int searches) {
      this.turns = Math.max(1, Math.ceilDiv(searches, SEARCHES_A_TURN));
      this.kind = kind;
      this.lane = laneOf(kind);
      this.isBrief = kind.isBrief();
      this.awaitsAWrite = awaitsAWrite;
    }

    /** Completes when the search may start, or fails with an {@link OverloadedException}. */
    public CompletableFuture<Boolean> awaitTurn() {
      synchronized (SearchAdmission.this) {
        kind.line.add(this);
        active.add(kind);
        waiting.add(kind);
      }
      startNext();
      return turn;
    }

    /** Whether it would stand behind others, though there is no overload. Ask before its turn. */
    public boolean meetsABacklog() {
      synchronized (SearchAdmission.this) {
        return kind.firstWanted() != null && !kind.isOverloaded(loop.nanoTime());
      }
    }

    /** Whether searches of its kind have lately cost little. */
    public boolean isBrief() {
      return isBrief;
    }

    /** The search, marked with where it is to wait on the nodes. Call it once it has its turn. */
    public SearchRequest mark(SearchRequest request) {
      return standing.getSerializedSize() == 0
          ? request
          : request.with(request.search().toBuilder().setStanding(standing).build());
    }

    Standing standing() {
      return standing;
    }

    /** How long it stood in line, beyond what a passing backlog excuses. */
    public long waitedNanos() {
      synchronized (SearchAdmission.this) {
        long excused = kind.isOverloaded(loop.nanoTime()) ? 0 : LINE_OF_A_BACKLOG.toNanos();
        return Math.max(0, startedNanos - arrivedNanos - excused);
      }
    }

    /**
     * @param waitedNanos the longest that it stood in a queue after its turn had begun
     * @param workedNanos what it cost all nodes together
     */
    public void answered(long waitedNanos, long workedNanos) {
      synchronized (SearchAdmission.this) {
        kind.cost(workedNanos);
        if (loop.nanoTime() - startedNanos < PROMPT.toNanos()) {
          kind.promptAnswerNanos = loop.nanoTime();
        }
        met(waitedNanos);
      }
    }

    /** Says whether a hub guarded the nodes against it. */
    public void wentThroughAHub(boolean did) {
      synchronized (SearchAdmission.this) {
        kind.usesHubs = did;
      }
    }

    /** The nodes did not finish it in time, or had no room for it. */
    public void turnedDown() {
      if (limitAtStart == 0) {
        return; // It never had a turn.
      }
      rests = true;
      synchronized (SearchAdmission.this) {
        met(Math.max(PROMPT.toNanos(), loop.nanoTime() - startedNanos));
      }
    }

    /** Call it whether or not the search was answered, or even started. */
    public void end() {
      turn.cancel(false);
      if (overdue != null) {
        overdue.cancel();
        overdue = null;
        if (rests) {
          loop.schedule(REST_WHEN_TURNED_DOWN, this::freeTurn);
        } else {
          freeTurn();
        }
      }
    }

    private void freeTurn() {
      synchronized (SearchAdmission.this) {
        kind.ended(loop.nanoTime() - startedNanos, loop.nanoTime());
        lane.open -= turns;
        lane.openLight -= light ? turns : 0;
      }
      startNext();
    }

    long age() {
      return loop.nanoTime() - arrivedNanos;
    }

    boolean isGivenUp() {
      return turn.isDone();
    }

    /** A light search that passes a line of costly ones says nothing of their wait. */
    private void met(long waitedNanos) {
      boolean wanted = lane.waitingKinds() > 0;
      if (!light || !wanted) {
        boolean isPassing = isHub && !kind.isOverloaded(loop.nanoTime());
        long counted = waitedNanos - (isPassing ? QUEUE_OF_A_BACKLOG.toNanos() : 0);
        lane.limit.answered(counted, limitAtStart, wanted, loop.nanoTime());
      }
    }

    private void start() {
      startedNanos = loop.nanoTime();
      limitAtStart = lane.limit.value();
      overdue = loop.schedule(PROMPT, this::isOverdue);
      turn.complete(true);
    }

    /**
     * In a fleet it gives its turn up only on proof that others of its kind are answered promptly.
     * A few gateways cannot bury their nodes, and would only turn a pause into refusals.
     */
    private void isOverdue() {
      boolean holdsTurn;
      synchronized (SearchAdmission.this) {
        long now = loop.nanoTime();
        boolean stalled = now - kind.promptAnswerNanos >= PROMPT.toNanos();
        holdsTurn =
            !awaitsAWrite
                && (lane.limit.isQueueing() || (stalled && (isHub || lane.limit.isOneOfMany())));
        if (holdsTurn && stalled) {
          kind.charge(PROMPT.toNanos(), now);
          met(now - startedNanos);
        }
      }
      if (holdsTurn) {
        overdue = loop.schedule(PROMPT, this::isOverdue);
        startNext();
      } else {
        end();
      }
    }
  }

  private final Loop loop;
  private final boolean isHub;
  private final Counter refusals;
  private final Lane cheap;
  private final Lane costly;
  private final Map<Integer, Kind> kinds = new HashMap<>();

  /** The kinds that have a search open or waiting. */
  private final Set<Kind> active = new LinkedHashSet<>();

  private final Set<Kind> waiting = new LinkedHashSet<>();
  private Set<Kind> shed = Set.of();
  private long shedsUntilNanos;
  private int width = 1;
  private double furtherTurns;
  private double burstNanos;

  /** For all of a gateway's searches. */
  public static SearchAdmission ofGateway(Environment environment) {
    return new SearchAdmission(environment, /* isHub= */ false);
  }

  /** For searches of many nodes. Their wait is the longest of many, so it may be longer. */
  public static SearchAdmission ofHub(Environment environment) {
    return new SearchAdmission(environment, /* isHub= */ true);
  }

  private SearchAdmission(Environment environment, boolean isHub) {
    this.isHub = isHub;
    cheap = new Lane();
    costly = new Lane();
    loop = environment.loop();
    refusals = environment.meters().counter("freshet.query.throttled");
    environment
        .meters()
        .gauge(
            isHub ? "freshet.query.hub.limit" : "freshet.query.limit",
            cheap.limit,
            SearchLimit::value);
  }

  /**
   * Refuses for a moment the most frequent kinds of the most frequent callers, since the gateway
   * cannot read requests as fast as they come. Any thread may call.
   */
  public synchronized void shed() {
    long now = loop.nanoTime();
    if (shedsUntilNanos - now > SHEDS_FOR.toNanos() / 2 && !shed.isEmpty()) {
      return;
    }
    Map<Integer, DoubleSummaryStatistics> byCaller =
        kinds.values().stream()
            .collect(
                groupingBy(
                    kind -> kind.caller, summarizingDouble(kind -> kind.arrivals.perSecond(now))));
    double most =
        byCaller.values().stream().mapToDouble(DoubleSummaryStatistics::getSum).max().orElse(0);
    shed = new HashSet<>();
    for (Kind kind : kinds.values()) {
      DoubleSummaryStatistics ofCaller = requireNonNull(byCaller.get(kind.caller));
      if (ofCaller.getSum() * TIMES_AS_HEAVY >= most
          && kind.arrivals.perSecond(now) * TIMES_AS_FREQUENT >= ofCaller.getMax()) {
        shed.add(kind);
      }
    }
    shedsUntilNanos = now + SHEDS_FOR.toNanos();
  }

  /** Says about how many nodes share the work of a search. */
  public synchronized void spreadOver(int nodes) {
    width = Math.max(1, nodes);
  }

  /** Says how many like this one send searches to the same nodes. */
  public synchronized void shareAmong(int peers) {
    cheap.limit.shareAmong(peers);
    costly.limit.shareAmong(peers);
    furtherTurns = cheap.limit.isOneOfMany() ? FURTHER_TURNS_BEFORE_HUBS / peers : 0;
  }

  /** Says how many shards there are for each hub. */
  public synchronized void allowBursts(double shards) {
    burstNanos = shards * (double) WORK_OF_A_BURST.toNanos();
  }

  /**
   * Any thread may call.
   *
   * @param caller the name of its API key
   * @throws OverloadedException if the search would wait too long
   */
  public Ticket admit(JsonNode search, String caller) {
    return admit(
        Kind.of(search, caller),
        search.has("wait_for") || search.path("searches").findValue("wait_for") != null,
        search.path("searches").size());
  }

  /** As above, for a search that awaits no write, by the number of its kind. */
  public Ticket admit(int kind) {
    return admit(kind, false, 1);
  }

  private synchronized Ticket admit(int number, boolean awaitsAWrite, int searches) {
    long now = loop.nanoTime();
    if (kinds.size() > MOST_KINDS) {
      kinds.values().retainAll(active);
    }
    Kind kind = kinds.computeIfAbsent(number, _ -> new Kind(number, now));
    kind.arrivals.add(1, now);
    if (shedsUntilNanos - now > 0 && shed.contains(kind)) {
      throw refusal();
    }
    Lane lane = laneOf(kind);
    if (!kind.line.isEmpty()
        && kind.refuses(
            lane.limit.value() / Math.max(1, lane.waitingKinds()), lane.limit.isQueueing(), now)) {
      throw refusal();
    }
    return new Ticket(kind, awaitsAWrite, searches);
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
    for (Kind kind : waiting) {
      Ticket late = kind.takeLate(loop.nanoTime());
      if (late != null) {
        return late;
      }
    }
    return null;
  }

  private synchronized @Nullable Ticket next() {
    waiting.removeIf(kind -> kind.firstWanted() == null);
    active.removeIf(kind -> kind.open == 0 && kind.line.isEmpty());
    if (waiting.isEmpty()) {
      return null;
    }
    Ticket next = nextIn(cheap);
    return next != null ? next : nextIn(costly);
  }

  /** Light kinds have turns beyond the limit, which can fall faster than costly searches end. */
  private @Nullable Ticket nextIn(Lane lane) {
    long now = loop.nanoTime();
    Multiset<Integer> kindsOfCallers = HashMultiset.create();
    for (Kind kind : active) {
      kindsOfCallers.add(kind.caller, lane.equals(laneOf(kind)) ? 1 : 0);
    }
    Kind lightest = null;
    double least = Double.MAX_VALUE;
    double most = 0;
    for (Kind kind : active) {
      if (lane.equals(laneOf(kind))) {
        double load = kind.load(now) * kindsOfCallers.count(kind.caller);
        most = Math.max(most, load);
        if (load < least && !kind.line.isEmpty()) {
          least = load;
          lightest = kind;
        }
      }
    }
    boolean light = least * TIMES_AS_HEAVY < most;
    if (lightest == null
        || (light
            ? lane.openLight >= Math.max(LEAST_LIGHT_TURNS, lane.limit.value())
            : lane.open - lane.openLight >= turnsFor(lightest, now))) {
      return null;
    }
    Ticket next = lightest.line.remove();
    next.lane = lane;
    next.light = light;
    next.standing = standingOf(lightest, light, now);
    lane.open += next.turns;
    lane.openLight += light ? next.turns : 0;
    lightest.started(now);
    return next;
  }

  private Lane laneOf(Kind kind) {
    return kind.isCostly(width) ? costly : cheap;
  }

  /** Each line makes batches of its own, so a hub parts cheap searches only in an overload. */
  private Standing standingOf(Kind kind, boolean light, long now) {
    boolean isCrowd = kind.isOverloaded(now) || (!isHub && kind.isCrowd(now));
    Standing.Line line =
        kind.isCostly(width)
            ? Standing.Line.LINE_HEAVY
            : isCrowd ? Standing.Line.LINE_CROWD : Standing.Line.LINE_PROMPT;
    return Standing.newBuilder()
        .setLine(light ? Standing.Line.LINE_PROMPT : line)
        .setExpectedMillis(kind.expectedMillis(width))
        .build();
  }

  private double turnsFor(Kind kind, long now) {
    SearchLimit limit = laneOf(kind).limit;
    if (kind.isOverloaded(now)) {
      return limit.value();
    }
    if (!isHub) {
      return limit.value() + (kind.usesHubs ? furtherTurns : 0);
    }
    // By the work, or a costly kind would get the turns that cheap ones have earned.
    double work = 0;
    double searches = 0;
    for (Kind one : active) {
      searches += one.endedIn(PROVED_BY_A_HUB, now);
      work += one.endedIn(PROVED_BY_A_HUB, now) * one.workNanos();
    }
    double proved = Math.min(searches, TIMES_AS_HEAVY * work / kind.workNanos());
    double room = kind.isCostly(width) ? burstNanos / TIMES_AS_HEAVY : burstNanos;
    double burst = limit.isQueueing() ? 0 : Math.min(LARGEST_BURST, room / kind.workNanos());
    return Math.max(limit.value(), Math.max(proved, burst));
  }

  private OverloadedException refusal() {
    refusals.increment();
    return overloaded();
  }

  public static OverloadedException overloaded() {
    return new OverloadedException(
        "the cluster has more searches than it can answer in time; try again shortly");
  }
}
