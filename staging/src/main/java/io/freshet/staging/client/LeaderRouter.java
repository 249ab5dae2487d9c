package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.MessageLite;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.Spares.Use;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Question;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Inquiry;
import io.freshet.staging.wire.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes a call to a shard's leader, whoever that is by now. This is the one place that retries. */
final class LeaderRouter {
  /** Long enough for a failover, and short enough that a caller hears of an outage promptly. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final Duration WATCH_PERIOD = Duration.ofMillis(100);
  private static final Duration GUESS_LASTS = Duration.ofMillis(300);
  private static final int PAUSE_MILLIS = 20;

  private static final Duration LONGEST_SILENCE = Duration.ofMillis(600);

  /**
   * One call.
   *
   * @param timeout for each attempt
   * @param repeatable whether it may be sent again when an attempt's fate is unknown
   * @param redirect the reply's redirect, if it is one
   */
  record Call<Q extends MessageLite, R extends MessageLite>(
      int shard,
      Rpc.Method<Q, R> method,
      Q request,
      Duration timeout,
      boolean repeatable,
      Function<R, @Nullable Redirect> redirect) {}

  private final Environment env;
  private final ClusterView cluster;
  private final IntFunction<@Nullable NodeId> knownLocally;
  private final Map<Integer, NodeId> guesses = new HashMap<>();
  private final Map<Integer, Long> answeredAtNanos = new HashMap<>();
  private final Set<Delivery<?, ?>> underWay = new LinkedHashSet<>();

  /** By shard, the one call that asks often while the shard has no leader, and those that wait. */
  private final Map<Integer, Delivery<?, ?>> scouts = new HashMap<>();

  private final SetMultimap<Integer, Delivery<?, ?>> resting = LinkedHashMultimap.create();
  private final Set<Integer> inquiring = new HashSet<>();

  LeaderRouter(Environment env, ClusterView cluster, IntFunction<@Nullable NodeId> knownLocally) {
    this.env = env;
    this.cluster = cluster;
    this.knownLocally = knownLocally;
    env.loop().repeat(WATCH_PERIOD, () -> List.copyOf(underWay).forEach(Delivery::watch));
  }

  /** Any thread may call. Fails with {@link UnavailableException}. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(Call<Q, R> call) {
    return call(call, UnaryOperator.identity());
  }

  /**
   * @param afterDoubt sees an answer that follows an attempt of unknown fate, and may throw
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Call<Q, R> call, UnaryOperator<R> afterDoubt) {
    Delivery<Q, R> delivery = new Delivery<>(call);
    env.loop().execute(delivery::attempt);
    return delivery.result.thenApply(
        answer -> delivery.mayHaveArrivedBefore ? afterDoubt.apply(answer) : answer);
  }

  /**
   * Asks another replica whether a leader that does not answer has a successor. That news comes
   * well before any timeout, and a node without a replica of the shard hears it no other way.
   */
  private void askWhoLeads(int shard, NodeId silent, Use use) {
    List<NodeId> others =
        requireNonNull(cluster.map()).placement(shard).staging().stream()
            .filter(replica -> !replica.equals(silent))
            .toList();
    if (others.isEmpty() || inquiring.contains(shard) || !env.rpc().spares().pay(use, 1)) {
      return;
    }
    inquiring.add(shard);
    NodeId asked = others.get(env.loop().random().nextInt(others.size()));
    Inquiry head = Inquiry.newBuilder().setShard(shard).build();
    Futures.guard(
        env.loop(),
        env.rpc()
            .call(asked, Question.HEAD.method(), head, WATCH_PERIOD.multipliedBy(2))
            .handle((reply, failure) -> {
              inquiring.remove(shard);
              if (failure == null) {
                String leader =
                    reply.hasRedirect() ? reply.getRedirect().getLeader() : asked.address();
                if (!leader.isEmpty() && !leader.equals(silent.address())) {
                  guesses.put(shard, new NodeId(leader));
                  List.copyOf(underWay).stream()
                      .filter(delivery -> delivery.call.shard() == shard)
                      .forEach(delivery -> delivery.giveUpOn(silent));
                }
              }
              return true;
            }));
  }

  /** One call's attempts. */
  private final class Delivery<Q extends MessageLite, R extends MessageLite> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final Call<Q, R> call;
    private final long deadline = env.loop().nanoTime() + PATIENCE.toNanos();
    private CompletableFuture<R> reply = new CompletableFuture<>();
    private NodeId target = env.self();

    private boolean mayHaveArrivedBefore;

    private @Nullable NodeId leaderWhenSent;
    private boolean aliveWhenSent;
    private boolean detouredWhenSent;
    private boolean doubtsGuess;
    private long sentAtNanos;
    private int tries;
    private Loop.@Nullable Timer pause;

    Delivery(Call<Q, R> call) {
      this.call = call;
    }

    void attempt() {
      if (pause != null) {
        pause.cancel();
        pause = null;
        resting.remove(call.shard(), this);
      }
      ClusterMap map = cluster.map();
      if (map == null || call.shard() < 0 || call.shard() >= map.placements().size()) {
        result.completeExceptionally(
            new UnavailableException("this node does not know shard " + call.shard() + " yet"));
        return;
      }
      List<NodeId> replicas = map.placement(call.shard()).staging();
      leaderWhenSent = knownLocally.apply(call.shard());
      target = leaderWhenSent != null ? leaderWhenSent : guess(map, replicas);
      aliveWhenSent = map.isAlive(target);
      detouredWhenSent = env.rpc().isDetoured(target);
      sentAtNanos = env.loop().nanoTime();
      doubtsGuess = leaderWhenSent == null && call.repeatable() && isLive() && !wasAnsweredLately();
      reply = new CompletableFuture<>();
      Futures.forward(
          env.rpc()
              .call(
                  target, call.method().with(Rpc.Detour.NEW_CALLS), call.request(), call.timeout()),
          reply);
      underWay.add(this);
      Futures.guard(
          env.loop(),
          reply.handle((answer, failure) -> {
            underWay.remove(this);
            Redirect redirect = failure == null ? call.redirect().apply(answer) : null;
            if (failure == null && redirect == null) {
              answeredAtNanos.put(call.shard(), env.loop().nanoTime());
              if (scouts.remove(call.shard()) != null) {
                List.copyOf(resting.get(call.shard())).forEach(Delivery::attempt);
              }
              return result.complete(answer);
            }
            mayHaveArrivedBefore |= failure != null;
            guessAgain(redirect, replicas);
            return retry(failure);
          }));
    }

    /** A call does not begin with a replica that is taken for dead. */
    private NodeId guess(ClusterMap map, List<NodeId> replicas) {
      NodeId last = guesses.getOrDefault(call.shard(), replicas.getFirst());
      if (map.isAlive(last) || tries > 0) {
        return last;
      }
      return replicas.stream().filter(map::isAlive).findFirst().orElse(last);
    }

    /** Bulk rows queue for seconds. Asking as often about them would swamp a slow leader. */
    private boolean isLive() {
      return call.timeout().compareTo(StagingMethods.BULK_WAIT) < 0;
    }

    private boolean wasAnsweredLately() {
      Long last = answeredAtNanos.get(call.shard());
      return last != null && sentAtNanos - last < GUESS_LASTS.toNanos();
    }

    void watch() {
      long age = env.loop().nanoTime() - sentAtNanos;
      boolean slow = age > 2 * WATCH_PERIOD.toNanos();
      Duration silence = env.rpc().silence(target);
      if (slow && isLive()) {
        env.rpc().suspect(target);
      }
      if (wentOverACutLink() || (slow && silence.compareTo(LONGEST_SILENCE) >= 0)) {
        giveUpOn(target);
      } else if (call.repeatable() && silence.compareTo(WATCH_PERIOD.dividedBy(2)) > 0) {
        askWhoLeads(call.shard(), target, Use.RETRY);
      } else if (doubtsGuess && age > WATCH_PERIOD.toNanos() / 2) {
        // An election may have passed unseen, and a write that it held up must not wait again.
        doubtsGuess = false;
        askWhoLeads(call.shard(), target, Use.HEDGE);
      }
      if (slow) {
        giveUpOnLostLeader();
      }
    }

    private boolean wentOverACutLink() {
      return !detouredWhenSent && env.rpc().isDetoured(target);
    }

    void giveUpOn(NodeId silent) {
      if (call.repeatable() && target.equals(silent)) {
        reply.completeExceptionally(new UnavailableException(target + " does not answer"));
      }
    }

    /**
     * A frozen leader never answers, and the news of its successor comes sooner than the timeout.
     */
    private void giveUpOnLostLeader() {
      NodeId leader = knownLocally.apply(call.shard());
      boolean deposed = leader != null && !leader.equals(leaderWhenSent) && !leader.equals(target);
      boolean died =
          aliveWhenSent && leader == null && !requireNonNull(cluster.map()).isAlive(target);
      if (call.repeatable() && (deposed || died)) {
        reply.completeExceptionally(new UnavailableException(target + " no longer leads it"));
      }
    }

    private void guessAgain(@Nullable Redirect redirect, List<NodeId> replicas) {
      if (redirect != null && !redirect.getLeader().isEmpty()) {
        guesses.put(call.shard(), new NodeId(redirect.getLeader()));
      } else if (!wentOverACutLink() && target.equals(guesses.getOrDefault(call.shard(), target))) {
        guesses.put(call.shard(), another(replicas));
      }
    }

    /** The next replica after the target, a live one if any is. This node's own knows no more. */
    private NodeId another(List<NodeId> replicas) {
      ClusterMap map = requireNonNull(cluster.map());
      List<NodeId> inTurn = new ArrayList<>(replicas);
      Collections.rotate(inTurn, -(replicas.indexOf(target) + 1));
      List<NodeId> others =
          inTurn.stream().filter(at -> !at.equals(env.self()) && !at.equals(target)).toList();
      return others.stream()
          .filter(map::isAlive)
          .findFirst()
          .orElse(others.isEmpty() ? target : others.getFirst());
    }

    private boolean retry(@Nullable Throwable failure) {
      if ((failure != null && !call.repeatable()) || env.loop().nanoTime() - deadline > 0) {
        String why = failure == null ? "it has no leader" : Futures.cause(failure).getMessage();
        scouts.remove(call.shard(), this);
        return result.completeExceptionally(
            new UnavailableException("shard " + call.shard() + " is unavailable: " + why));
      }
      pause = env.loop().schedule(nextPause(), this::attempt);
      resting.put(call.shard(), this);
      return false;
    }

    private Duration nextPause() {
      Spares spares = env.rpc().spares();
      Delivery<?, ?> scout = scouts.computeIfAbsent(call.shard(), _ -> this);
      if (tries++ == 0) {
        return spares.pause(Use.FAILOVER, 1, Duration.ZERO);
      }
      Duration usual = Duration.ofMillis(PAUSE_MILLIS + env.loop().random().nextInt(PAUSE_MILLIS));
      return scout.equals(this)
          ? spares.pause(Use.RETRY, 1, usual)
          : usual.plus(Spares.UNPAID_WAIT);
    }
  }
}
