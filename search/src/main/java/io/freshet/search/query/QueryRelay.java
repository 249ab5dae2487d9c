package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.Fence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Gathered;
import io.freshet.search.query.route.OpenCalls;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RelayedReplies;
import io.freshet.search.query.wire.ShardCut;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The middle level of a search over many nodes. It asks the replicas of some shards on a gateway's
 * behalf, at the gateway's cut, and passes on only the best hits. If it cannot, the gateway asks
 * them itself.
 */
final class QueryRelay {
  private final Loop loop;
  private final ClusterView cluster;
  private final ReplicaChooser replicas;

  private QueryRelay(Loop loop, ClusterView cluster, ReplicaChooser replicas) {
    this.loop = loop;
    this.cluster = cluster;
    this.replicas = replicas;
  }

  static void serve(Environment environment, ClusterView cluster, ReplicaChooser replicas) {
    QueryRelay relay = new QueryRelay(environment.loop(), cluster, replicas);
    environment.rpc().serve(Scatter.RELAY, (_, request) -> relay.gather(request));
  }

  private CompletableFuture<RelayedReplies> gather(QueryRequest request) {
    SortedMap<Integer, Long> cut = new TreeMap<>();
    BitSet shards = new BitSet();
    for (ShardCut at : request.getShardsList()) {
      cut.put(at.getShard(), at.getSequence());
      shards.set(at.getShard());
    }
    ClusterMap map = cluster.map();
    long deadline = loop.nanoTime() + Duration.ofMillis(request.getTimeoutMillis()).toNanos();
    Attempt attempt =
        map == null ? null : new Attempt(map, new Fence(cut), deadline, 0, new OpenCalls());
    if (attempt == null
        || attempt.index() != request.getIndex()
        || shards.length() > attempt.map().shards().size()
        || !request.getShardsList().stream()
            .allMatch(at -> at.equals(attempt.cutOf(at.getShard())))) {
      return failedFuture(new UnavailableException("its map is not the gateway's"));
    }
    CompletableFuture<RelayedReplies> answer =
        new Scatter(replicas, attempt, _ -> request.toBuilder().clearShards())
            .ask(shards)
            .thenApply(gathered -> pack(gathered, request.getMergedDepth()));
    answer.whenComplete((_, _) -> attempt.calls().abandon());
    return answer;
  }

  private static RelayedReplies pack(Gathered gathered, int depth) {
    List<QueryReply> replies = gathered.replies();
    return RelayedReplies.newBuilder()
        .addAllReplies(
            replies.stream().anyMatch(reply -> reply.getMembersCount() > 0)
                ? List.of(mergeBatch(replies, depth))
                : Rankings.withOnlyTheBest(replies, depth))
        .addAllMissingShards(gathered.missing().stream().boxed().toList())
        .build();
  }

  private static QueryReply mergeBatch(List<QueryReply> replies, int depth) {
    QueryReply.Builder all = QueryReply.newBuilder();
    replies.stream()
        .flatMap(reply -> reply.getMembersList().stream())
        .collect(groupingBy(QueryReply::getMember, TreeMap::new, toList()))
        .values()
        .forEach(ofOne -> all.addAllMembers(Rankings.withOnlyTheBest(ofOne, depth)));
    return all.build();
  }
}
