package io.freshet.staging;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.Redirect;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Takes a call to a shard's leader, whoever that is by now. This is the one place that retries. */
final class LeaderRouter {
  /** Long enough for a failover, and short enough that a caller hears of an outage promptly. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final int PAUSE_MILLIS = 20;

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

  LeaderRouter(Environment env, ClusterView cluster, IntFunction<@Nullable NodeId> knownLocally) {
    this.env = env;
    this.cluster = cluster;
    this.knownLocally = knownLocally;
  }

  /** Any thread may call. Fails with {@link UnavailableException}. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(Call<Q, R> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    long deadline = env.loop().nanoTime() + PATIENCE.toNanos();
    env.loop().execute(() -> attempt(call, result, deadline, 0));
    return result;
  }

  private <Q extends MessageLite, R extends MessageLite> void attempt(
      Call<Q, R> call, CompletableFuture<R> result, long deadline, int tries) {
    ClusterMap map = cluster.map();
    if (map == null || call.shard() < 0 || call.shard() >= map.shards().size()) {
      result.completeExceptionally(
          new UnavailableException("this node does not know shard " + call.shard() + " yet"));
      return;
    }
    List<NodeId> replicas = map.placement(call.shard()).staging();
    NodeId local = knownLocally.apply(call.shard());
    NodeId target = local != null ? local : guesses.getOrDefault(call.shard(), replicas.getFirst());
    Futures.guard(
        env.loop(),
        env.rpc()
            .call(target, call.method(), call.request(), call.timeout())
            .handle((reply, failure) -> {
              Redirect redirect = failure == null ? call.redirect().apply(reply) : null;
              if (failure == null && redirect == null) {
                return result.complete(reply);
              }
              boolean hinted = redirect != null && !redirect.getLeader().isEmpty();
              if (hinted) {
                guesses.put(call.shard(), new NodeId(requireNonNull(redirect).getLeader()));
              } else if (target.equals(guesses.getOrDefault(call.shard(), target))) {
                guesses.put(
                    call.shard(), replicas.get((replicas.indexOf(target) + 1) % replicas.size()));
              }
              if ((failure != null && !call.repeatable()) || env.loop().nanoTime() - deadline > 0) {
                String why =
                    failure == null ? "it has no leader" : Futures.cause(failure).getMessage();
                return result.completeExceptionally(
                    new UnavailableException("shard " + call.shard() + " is unavailable: " + why));
              }
              int pause = tries == 0 ? 0 : PAUSE_MILLIS + env.loop().random().nextInt(PAUSE_MILLIS);
              env.loop()
                  .schedule(
                      Duration.ofMillis(pause), () -> attempt(call, result, deadline, tries + 1));
              return false;
            }));
  }
}
