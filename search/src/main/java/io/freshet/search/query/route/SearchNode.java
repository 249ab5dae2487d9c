package io.freshet.search.query.route;

import io.freshet.search.query.admission.RecentRate;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.ShardCut;
import java.time.Duration;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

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

  /** A node that has just started is slow until it is used, so its times fade sooner. */
  private static final double HALF_LIFE_WHILE_COLD_NANOS = 4e7;

  private static final Duration COLD_FOR = Duration.ofMinutes(1);

  /** About one in twenty of a hub's batches. */
  private static final double MOST_HEDGES_A_SECOND = 2;

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(80);
  private static final Duration REVIVAL_TIMEOUT = Duration.ofSeconds(1);
  private static final long FIRST_SHUN_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MOST_SHUN_DOUBLINGS = 7;

  /** A shard whose view the node lacked in its last {@code streak} answers. */
  private record Lack(int streak, long untilNanos) {}

  private final NodeId id;

  private final Loop loop;
  private final Rpc rpc;
  private final SortedMap<Integer, Lack> lacks = new TreeMap<>();
  private final RecentRate hedges = new RecentRate(Duration.ofSeconds(3));

  private int openCalls;

  /**
   * The quickest recent call. It falls at once, and rises slowly, so that a freeze hardly counts.
   */
  private double roundTripNanos = LEAST_CALL_NANOS;

  private double callNanos;
  private double nanosPerOpenCall;
  private long heardNanos;
  private long timedNanos;
  private boolean down;
  private boolean probing;
  private long probedNanos;
  private long coldUntilNanos;

  SearchNode(NodeId id, Environment environment) {
    this.id = id;

    this.loop = environment.loop();
    this.rpc = environment.rpc();
    this.heardNanos = loop.nanoTime();
    this.timedNanos = heardNanos;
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

  boolean isCold(long now) {
    return coldUntilNanos - now > 0;
  }

  /**
   * Hedges are for a stall. On a shard that is short of cores they add the very load that makes
   * calls late. Those for a cold node add only what its peers would have had without it.
   */
  boolean isHedgedTooOften(long now) {
    return !isCold(now) && hedges.perSecond(now) > MOST_HEDGES_A_SECOND;
  }

  void noteHedge(long now) {
    hedges.add(1, now);
  }

  Duration usualCallTime() {
    return Duration.ofNanos((long) callNanos);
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
    double halfLife = mayWarm && openCalls == 0 && isCold(now) ? HALF_LIFE_WHILE_COLD_NANOS : HALF_LIFE_NANOS;
    return LEAST_CALL_NANOS + nanosPerOpenCall * fade(now, halfLife) * (1 + openCalls);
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
    return Futures.cancelling(call, learnt);
  }

  /** Has the node put a search to others. Its time says nothing of the node's own speed. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> delegate(
      Rpc.Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> call = rpc.call(id, method, request, timeout);
    call.whenComplete((_, failure) -> {
      if (failure == null) {
        heard();
      } else if (!call.isCancelled()) {
        probeIfQuietFor(Duration.ZERO);
      }
    });
    return call;
  }

  /**
   * Asks whether the node is alive. Its loop answers at once, however long its queries take, which
   * tells a frozen node from one that works hard.
   */
  void probeIfQuietFor(Duration quiet) {
    long now = loop.nanoTime();
    if (probing || isLocal() || Math.min(now - heardNanos, now - probedNanos) < quiet.toNanos()) {
      return;
    }
    probing = true;
    if (down) {
      rpc.suspect(id);
    }
    rpc.call(
            id,
            BY_ANY_WAY,
            QueryRequest.getDefaultInstance(),
            down ? REVIVAL_TIMEOUT : PROBE_TIMEOUT.plusNanos((long) roundTripNanos))
        .whenComplete((_, failure) -> {
          probing = false;
          probedNanos = loop.nanoTime();
          if (failure == null) {
            heard();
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
  }

  private void learn(QueryRequest request, QueryReply reply, long tookNanos, int ahead) {
    if (reply.getRefusal() == QueryReply.Refusal.BUSY) {
      request.getShardsList().forEach(cut -> lacked(cut.getShard()));
      return;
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
      roundTripNanos =
          Math.clamp((double) tookNanos, LEAST_CALL_NANOS, roundTripNanos * (1 + RECENCY));
    } else if (worked) {
      // A miss costs its own time and then another call, so it must not make a node look quick.
      timed(tookNanos + (long) recentCallNanos(heardNanos), ahead);
    }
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
    return fade(now, HALF_LIFE_NANOS);
  }

  private double fade(long now, double halfLifeNanos) {
    return StrictMath.pow(0.5, (now - timedNanos) / halfLifeNanos);
  }
}
