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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Fetches one shard's rows from a staging replica that has reached the fence. */
final class GenerationSource {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(15);

  private final Environment env;
  private final ClusterView cluster;
  private final int shard;
  private NodeId replica;
  private long highestFetched;

  GenerationSource(Environment env, ClusterView cluster, int shard, NodeId replica) {
    this.env = env;
    this.cluster = cluster;
    this.shard = shard;
    this.replica = replica;
  }

  /** The sender of a notice has surely reached its fence, so it is asked first. */
  void prefer(NodeId notifier) {
    replica = env.has(Defence.FETCH_FENCE) ? notifier : replicaAfter(notifier);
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
    return env.rpc()
        .call(asked, method, request.setShard(shard).build(), timeout)
        .handle((reply, failure) -> {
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
    List<NodeId> replicas = map().placement(shard).staging();
    return replicas.get((replicas.indexOf(node) + 1) % replicas.size());
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }
}
