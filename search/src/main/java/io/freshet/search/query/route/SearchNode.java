package io.freshet.search.query.route;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.wire.Load;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RelayedReplies;
import io.freshet.search.query.wire.ShardCut;
import java.time.Duration;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One search node as this gateway has lately found it: how fast, how busy, and whether it is up.
 */
final class SearchNode {
  private static final Rpc.Method<QueryRequest, QueryReply> BY_ANY_WAY =
      Scatter.QUERY.with(Rpc.Detour.OPEN_CALLS);

  /** The weight of the newest call in the averages. */
  private static final double RECENCY = 0.1;

  /** Differences below this are noise, and should not move queries off the local node. */
  private static final double LEAST_CALL_NANOS = 1e6;

  /** What is known of an unused node fades, so that a node that was slow is tried again. */
  private static final double HALF_LIFE_NANOS = 1e9;

  /** A search of many nodes waits for any one that is tried again, so that must be rare. */
  private static final double HALF_LIFE_AMONG_MANY_NANOS = 3e9;

  /** A node that has just started is slow until it is used, so its times fade sooner. */
  private static final double HALF_LIFE_WHILE_COLD_NANOS = 4e7;

  /** The mean hides that a few calls meet a whole stall, and a search waits for just those. */
  private static final double WEIGHT_OF_LATENESS = 6;

  /** Puts a node that may not even be connected behind the usual ones. */
  private static final double UNTOLD_LATENESS_NANOS = 1e6;

  private static final long SURVEY_PERIOD_NANOS = Duration.ofSeconds(12).toNanos();

  /** Some networks forget the way to a machine after 30 s. */
  private static final long GREETING_PERIOD_NANOS = Duration.ofSeconds(18).toNanos();

  private static final long LATENESS_LASTS_NANOS = Duration.ofMinutes(4).toNanos();

  /** A cold node may work so long on a call that nobody waits for any more. */
  private static final Duration TIME_TO_WARM = Duration.ofMillis(50);

  private static final long FULL_FOR_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration COLD_FOR = Duration.ofMinutes(1);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(80);
  private static final double ROUND_TRIPS_OF_SILENCE = 2;
  private static final Duration REVIVAL_TIMEOUT = Duration.ofSeconds(1);
  private static final long FIRST_SHUN_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MOST_SHUN_DOUBLINGS = 7;

  /** A shard whose view the node lacked in its last {@code streak} answers. */
  private record Lack(int streak, long untilNanos) {}

  private final NodeId id;

  private final Loop loop;
  private final Rpc rpc;
  private final BooleanSupplier isOneOfMany;
  private final SortedMap<Integer, Lack> lacks = new TreeMap<>();

  private int openCalls;

  /**
   * The quickest recent call. It falls at once, and rises slowly, so that a freeze hardly counts.
   */
  private double roundTripNanos = LEAST_CALL_NANOS;

  private double callNanos;
  private double nanosPerOpenCall;
  private long heardNanos;
  private long timedNanos;
  private double latenessNanos;
  private Load load = Load.getDefaultInstance();
  private long latenessEndsNanos;
  private long askAgainNanos;
  private double relayNanos;
  private long relayedNanos;
  private boolean down;
  private boolean late;
  private int openProbes;
  private long probeEndsNanos;
  private long probedNanos;
  private long probeSentNanos;
  private long coldUntilNanos;

  SearchNode(NodeId id, Environment environment, BooleanSupplier isOneOfMany) {
    this.isOneOfMany = isOneOfMany;
    this.id = id;

    this.loop = environment.loop();
    this.rpc = environment.rpc();
    this.heardNanos = loop.nanoTime();
    this.timedNanos = heardNanos;
    this.relayedNanos = heardNanos;
    this.askAgainNanos = heardNanos;
    this.latenessEndsNanos = heardNanos;
    this.probedNanos = heardNanos;
    this.coldUntilNanos = heardNanos;
  }

  NodeId id() {
    return id;
  }

  boolean isLocal() {
    return id.equals(rpc.self());
  }

  /** Whether its last call or probe failed. */
  boolean isDown() {
    return down;
  }

  /** Whether it is reached only through another node. */
  boolean isDetoured() {
    return rpc.isDetoured(id);
  }

  /** As {@link #isDown()}, for an attempt that may not take every way. */
  boolean isDownFor(Attempt attempt) {
    return down || (!attempt.mayDetour() && isDetoured());
  }

  void noteStarting(long now) {
    coldUntilNanos = now + COLD_FOR.toNanos();
  }

  /** For how much longer it counts as cold. */
  long coldNanos(long now) {
    return Math.max(0, coldUntilNanos - now);
  }

  Duration usualCallTime() {
    return Duration.ofNanos((long) callNanos);
  }

  double roundTripNanos() {
    return roundTripNanos;
  }

  double recentCallNanos(long now) {
    return callNanos * fade(now);
  }

  /**
   * How long a call sent now would take, given those that it would queue behind.
   *
   * @param mayWarm whether the call may serve to warm the node. One that is late already may not
   */
  double expectedNanos(long now, boolean mayWarm) {
    double faded =
        mayWarm && openCalls == 0 && coldNanos(now) > 0
            ? fade(now - timedNanos, HALF_LIFE_WHILE_COLD_NANOS)
            : fade(now);
    return LEAST_CALL_NANOS + nanosPerOpenCall * faded * (1 + openCalls);
  }

  /** Takes out the shards whose views it lacked just now, and for longer the more often it did. */
  void removeLacking(BitSet shards, long now) {
    lacks.forEach((shard, lack) -> {
      if (lack.untilNanos() - now > 0) {
        shards.clear(shard);
      }
    });
  }

  CompletableFuture<QueryReply> call(QueryRequest request, Duration timeout, boolean mayDetour) {
    long sent = loop.nanoTime();
    int ahead = openCalls++;
    CompletableFuture<QueryReply> call =
        rpc.call(id, mayDetour ? BY_ANY_WAY : Scatter.QUERY, request, timeout);
    CompletableFuture<QueryReply> learnt =
        call.whenComplete((reply, failure) -> {
          if (failure == null) {
            heard();
            learn(request, reply, heardNanos - sent, ahead);
          } else if (heardNanos - sent <= 0 && !isLocal()) {
            down = true;
          }
        });
    learnt.whenComplete((_, _) -> {
      openCalls--;
      long took = loop.nanoTime() - sent;
      // A call that was given up would have taken at least so long.
      if (learnt.isCancelled() && took > callNanos) {
        timed(took, ahead);
        probeIfQuietFor(Duration.ofNanos(took));
      }
    });
    Futures.cancelling(call, learnt);
    return coldNanos(sent) > 0 && isOneOfMany.getAsBoolean()
        ? cancellingLate(learnt, sent)
        : learnt;
  }

  /** A cold node loses to every early hedge, and would never warm if that ended its calls. */
  private <T> CompletableFuture<T> cancellingLate(CompletableFuture<T> call, long sentNanos) {
    CompletableFuture<T> result = call.copy();
    result.whenComplete((_, _) -> {
      if (result.isCancelled()) {
        long left = sentNanos + TIME_TO_WARM.toNanos() - loop.nanoTime();
        loop.schedule(Duration.ofNanos(Math.max(0, left)), () -> call.cancel(false));
      }
    });
    return result;
  }

  /** Has the node put a question to others. That time is kept apart from its own calls'. */
  CompletableFuture<RelayedReplies> relay(QueryRequest request, Duration timeout) {
    long sent = loop.nanoTime();
    CompletableFuture<RelayedReplies> call = rpc.call(id, Scatter.RELAY, request, timeout);
    call.whenComplete((replies, failure) -> {
      long now = loop.nanoTime();
      if (failure == null) {
        heard();
        load = replies.getLoad();
      } else {
        probeIfQuietFor(Duration.ofNanos(call.isCancelled() ? now - sent : 0));
      }
      if (failure == null || now - sent > relayNanos) {
        double kept = (1 - RECENCY) * fade(now - relayedNanos, HALF_LIFE_AMONG_MANY_NANOS);
        relayNanos = kept * relayNanos + (1 - kept) * (now - sent);
        relayedNanos = now;
      }
    });
    return call;
  }

  Duration usualRelayTime() {
    return Duration.ofNanos((long) relayNanos);
  }

  /** How long it would take as a relay. */
  double expectedRelayNanos(long now) {
    return relayNanos * fade(now - relayedNanos, HALF_LIFE_AMONG_MANY_NANOS) + 2 * stallNanos(now);
  }

  /** A call to it has been hedged. It counts as late until it is next heard from. */
  void noteLate() {
    late = true;
  }

  boolean isLate() {
    return late;
  }

  /**
   * Asks whether the node is alive. Its loop answers at once, however long its queries take, which
   * tells a frozen node from one that works hard.
   */
  void probeIfQuietFor(Duration quiet) {
    long now = loop.nanoTime();
    if (!isLocal() && Math.min(now - heardNanos, now - probedNanos) >= quiet.toNanos()) {
      probe(down ? REVIVAL_TIMEOUT : PROBE_TIMEOUT.plusNanos((long) roundTripNanos));
    }
  }

  /**
   * Whether its loop has failed to answer a probe at once. If it has been quiet for half the time
   * that a call has waited, it is sent one.
   */
  boolean isSilent(Duration waited) {
    long patience =
        Math.max((long) (ROUND_TRIPS_OF_SILENCE * roundTripNanos), waited.toNanos() / 4);
    probeIfQuietFor(Duration.ofNanos(Math.max(patience, waited.toNanos() / 2)));
    return openProbes > 0 && loop.nanoTime() - Math.max(heardNanos, probeSentNanos) >= patience;
  }

  /** What the node's stalls add to a call, for a search that waits for the slowest of many. */
  double stallNanos(long now) {
    return WEIGHT_OF_LATENESS * (hasToldLateness(now) ? latenessNanos : UNTOLD_LATENESS_NANOS);
  }

  /** As it last told. */
  Load load() {
    return load;
  }

  /** Whether it has lately said that it has next to no time for further rankings. */
  boolean isFull() {
    return ReplicaShares.isFull(load) && loop.nanoTime() - heardNanos < FULL_FOR_NANOS;
  }

  boolean isOverfull() {
    return isFull() && ReplicaShares.isOverfull(load);
  }

  private boolean hasToldLateness(long now) {
    return now - latenessEndsNanos < 0;
  }

  /** Asks how late the node tends to be, if it has not said so lately. That also connects to it. */
  void survey(long now) {
    if (now - askAgainNanos >= 0 && !down) {
      askAgainNanos = now + SURVEY_PERIOD_NANOS;
      probe(REVIVAL_TIMEOUT);
    }
  }

  /** As {@link #survey}, but only so often that the way stays open. Says whether it asked. */
  boolean greetIfDue(long now) {
    boolean due =
        now - askAgainNanos >= 0
            && !hasToldLateness(now + LATENESS_LASTS_NANOS - GREETING_PERIOD_NANOS);
    if (due) {
      askAgainNanos = now + SURVEY_PERIOD_NANOS;
      probe(REVIVAL_TIMEOUT);
    }
    return due;
  }

  private void toldLateness(QueryReply reply) {
    latenessNanos = 1e3 * reply.getLatenessMicros();
    load = reply.getLoad();
    latenessEndsNanos = heardNanos + LATENESS_LASTS_NANOS;
    // The callers of a cluster that has just started should not all ask again at once.
    askAgainNanos =
        heardNanos + loop.random().nextLong(SURVEY_PERIOD_NANOS / 2, SURVEY_PERIOD_NANOS);
  }

  private void probe(Duration timeout) {
    long now = loop.nanoTime();
    // A patient probe must not put off the news that the node is gone.
    if (openProbes > 0 && (down || now + timeout.toNanos() - probeEndsNanos >= 0)) {
      return;
    }
    probeSentNanos = openProbes++ == 0 ? now : probeSentNanos;
    probeEndsNanos = now + timeout.toNanos();
    if (down) {
      rpc.suspect(id);
    }
    rpc.call(
            id,
            BY_ANY_WAY,
            QueryRequest.newBuilder().setAsksLateness(isOneOfMany.getAsBoolean()).build(),
            timeout)
        .whenComplete((reply, _) -> {
          openProbes--;
          probedNanos = loop.nanoTime();
          if (reply != null) {
            heard();
            timedRoundTrip(heardNanos - now);
            toldLateness(reply);
          } else if (heardNanos - now <= 0 && !down) {
            down = true;
            // This one is open when a way round is found.
            probeIfQuietFor(Duration.ZERO);
          }
        });
  }

  private void heard() {
    heardNanos = loop.nanoTime();
    down = false;
    late = false;
  }

  private void learn(QueryRequest request, QueryReply reply, long tookNanos, int ahead) {
    if (reply.getRefusal() == QueryReply.Refusal.BUSY) {
      request.getShardsList().forEach(cut -> lacked(cut.getShard()));
      return;
    }
    if (request.getAsksLateness()
        && request.getQuestionCase() != QueryRequest.QuestionCase.QUESTION_NOT_SET) {
      toldLateness(reply);
    }
    for (ShardCut cut : request.getShardsList()) {
      if (reply.getMissingShardsList().contains(cut.getShard())) {
        lacked(cut.getShard());
      } else {
        lacks.remove(cut.getShard());
      }
    }
    boolean worked = request.getQuestionCase() != QueryRequest.QuestionCase.QUESTION_NOT_SET;
    if (worked && reply.getMissingShardsCount() < request.getShardsCount()) {
      // Fetches pass the queue, so a quick one says nothing of how long a ranking would take.
      if (!request.hasFetchBatch() || tookNanos > callNanos) {
        timed(tookNanos, ahead);
      }
      timedRoundTrip(tookNanos);
    } else if (worked) {
      // A miss costs its own time and then another call, so it must not make a node look quick.
      timed(tookNanos + (long) recentCallNanos(heardNanos), ahead);
    }
  }

  private void timedRoundTrip(long tookNanos) {
    roundTripNanos =
        Math.clamp((double) tookNanos, LEAST_CALL_NANOS, roundTripNanos * (1 + RECENCY));
  }

  private void timed(long tookNanos, int ahead) {
    long now = loop.nanoTime();
    double kept = (1 - RECENCY) * fade(now);
    callNanos = kept * callNanos + (1 - kept) * tookNanos;
    nanosPerOpenCall = kept * nanosPerOpenCall + (1 - kept) * tookNanos / (1 + ahead);
    timedNanos = now;
  }

  private void lacked(int shard) {
    Lack earlier = lacks.get(shard);
    if (earlier == null || earlier.untilNanos() - heardNanos <= 0) {
      int streak = earlier == null ? 0 : Math.min(earlier.streak() + 1, MOST_SHUN_DOUBLINGS);
      lacks.put(shard, new Lack(streak, heardNanos + (FIRST_SHUN_NANOS << streak)));
    }
  }

  private double fade(long now) {
    return fade(
        now - timedNanos,
        isOneOfMany.getAsBoolean() ? HALF_LIFE_AMONG_MANY_NANOS : HALF_LIFE_NANOS);
  }

  private static double fade(long passedNanos, double halfLifeNanos) {
    return StrictMath.pow(0.5, passedNanos / halfLifeNanos);
  }
}
