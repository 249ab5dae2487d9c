package io.freshet.assembly;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Fetches one shard's rows from a staging replica that has reached the fence. */
final class GenerationSource {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(15);

  private record Call(NodeId asked, NodeId leaderThen, CompletableFuture<FetchReply> reply) {}

  private final Environment env;
  private final ClusterView cluster;
  private final int shard;
  private final List<Call> open = new ArrayList<>();
  private NodeId leader;
  private NodeId replica;
  private long highestFetched;

  GenerationSource(Environment env, ClusterView cluster, int shard, NodeId replica) {
    this.env = env;
    this.cluster = cluster;
    this.shard = shard;
    this.leader = replica;
    this.replica = replica;
  }

  /** The sender of a notice has surely reached its fence, so it is asked first. */
  void prefer(NodeId notifier) {
    leader = notifier;
    replica = env.has(Defence.FETCH_FENCE) ? notifier : replicaAfter(notifier);
  }

  /**
   * Fails the calls to a replica that has died or lost the lead, since searches may be waiting for
   * them. The leader's notices show that it lives, whatever the map says.
   */
  void giveUpOnSilentReplicas() {
    for (Call call : List.copyOf(open)) {
      if (!call.asked().equals(leader)
          && (call.asked().equals(call.leaderThen()) || !map().isAlive(call.asked()))) {
        call.reply().cancel(false);
      }
    }
  }

  /** The highest sequence that any fetch has reflected. */
  long highestFetched() {
    return highestFetched;
  }

  CompletableFuture<FetchReply> fetch(long after, long fence) {
    return call(
        StagingMethods.FETCH,
        FetchRequest.newBuilder().setAfter(after).setFence(fence),
        FETCH_TIMEOUT);
  }

  CompletableFuture<FetchReply> catchUp(FetchRequest.Builder request) {
    return call(StagingMethods.CATCH_UP, request, CATCH_UP_TIMEOUT);
  }

  private CompletableFuture<FetchReply> call(
      Rpc.Method<FetchRequest, FetchReply> method, FetchRequest.Builder request, Duration timeout) {
    NodeId asked = replica;
    Call call =
        new Call(
            asked, leader, env.rpc().call(asked, method, request.setShard(shard).build(), timeout));
    open.add(call);
    return call.reply()
        .handle((reply, failure) -> {
          open.remove(call);
          if (failure != null) {
            replica = asked.equals(replica) ? replicaAfter(asked) : replica;
            throw new CompletionException(failure);
          }
          Configuration known = map().configuration();
          if (known == null || known.version() < reply.getConfiguration()) {
            throw new UnavailableException(
                "this node has not heard of the shard's configuration yet");
          }
          highestFetched = Math.max(highestFetched, reply.getAsOf());
          return reply;
        });
  }

  private NodeId replicaAfter(NodeId node) {
    List<NodeId> inTurn = new ArrayList<>(map().placement(shard).staging());
    Collections.rotate(inTurn, -1 - inTurn.indexOf(node));
    return inTurn.stream().filter(map()::isAlive).findFirst().orElse(inTurn.getFirst());
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }
}
