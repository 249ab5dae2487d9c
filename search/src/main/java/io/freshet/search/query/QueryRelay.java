package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.Cut;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.aggregate.Tallies;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Gathered;
import io.freshet.search.query.route.OpenCalls;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.FetchBatch;
import io.freshet.search.query.wire.Load;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RelayedReplies;
import io.freshet.search.query.wire.ShardCut;
import io.freshet.search.query.wire.TallyBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The middle level of a search over many nodes. It asks the replicas of some shards on a gateway's
 * behalf, at the gateway's cut, and passes on only the best hits. If it cannot, the gateway asks
 * them itself.
 */
final class QueryRelay {
  /** The gateway fetches what is beyond this from the nodes themselves. */
  private static final int MOST_BYTES_OF_RECORDS = 1 << 20;

  private final Loop loop;
  private final ClusterView cluster;
  private final ReplicaChooser replicas;
  private final Supplier<Load> ownLoad;

  private QueryRelay(
      Loop loop, ClusterView cluster, ReplicaChooser replicas, Supplier<Load> ownLoad) {
    this.ownLoad = ownLoad;
    this.loop = loop;
    this.cluster = cluster;
    this.replicas = replicas;
  }

  static void serve(
      Environment environment,
      ClusterView cluster,
      ReplicaChooser replicas,
      Supplier<Load> ownLoad) {
    QueryRelay relay = new QueryRelay(environment.loop(), cluster, replicas, ownLoad);
    environment.rpc().serve(Scatter.RELAY, (_, request) -> relay.gather(request));
  }

  private CompletableFuture<RelayedReplies> gather(QueryRequest request) {
    // It has only the shards that are asked for.
    long[] cut =
        new long[1 + request.getShardsList().stream().mapToInt(ShardCut::getShard).max().orElse(0)];
    BitSet shards = new BitSet();
    for (ShardCut at : request.getShardsList()) {
      cut[at.getShard()] = at.getSequence();
      shards.set(at.getShard());
    }
    ClusterMap map = cluster.map();
    long deadline = loop.nanoTime() + Duration.ofMillis(request.getTimeoutMillis()).toNanos();
    Attempt attempt =
        map == null ? null : new Attempt(map, Cut.of(cut), deadline, 0, new OpenCalls());
    if (attempt == null
        || attempt.index() != request.getIndex()
        || shards.length() > attempt.map().shards().size()
        || !request.getShardsList().stream()
            .allMatch(at -> at.equals(attempt.cutOf(at.getShard())))) {
      return failedFuture(new UnavailableException("its map is not the gateway's"));
    }
    Scatter scatter = new Scatter(replicas, attempt, some -> callFor(request, some));
    CompletableFuture<RelayedReplies> answer =
        (ServedCall.readsById(request) ? scatter : scatter.sharedBy(request.getLot()))
            .ask(shards)
            .thenApply(gathered -> pack(gathered, request, attempt.map().isSince07()));
    replicas.survey(attempt.map(), shards);
    answer.whenComplete((_, _) -> attempt.calls().abandon());
    return answer;
  }

  /** A node gets only those fetches of a batch that it has a part in. */
  private static QueryRequest.Builder callFor(QueryRequest request, BitSet shards) {
    QueryRequest.Builder call = request.toBuilder().clearShards();
    if (!request.hasFetchBatch()) {
      return call;
    }
    return call.setFetchBatch(
        FetchBatch.newBuilder()
            .addAllMembers(
                Iterables.filter(
                    request.getFetchBatch().getMembersList(),
                    member ->
                        Iterables.any(
                            member.getItemsList(), item -> shards.get(item.getShard())))));
  }

  private RelayedReplies pack(Gathered gathered, QueryRequest request, boolean joinsHits) {
    BitSet missing = (BitSet) gathered.missing().clone();
    List<QueryReply> replies = new ArrayList<>();
    long bytes = 0;
    for (QueryReply reply : gathered.replies()) {
      bytes += request.hasFetch() || request.hasFetchBatch() ? reply.getSerializedSize() : 0;
      if (bytes <= MOST_BYTES_OF_RECORDS) {
        replies.add(reply);
      } else {
        reply.getShardsList().forEach(missing::set);
      }
    }
    int depth = request.getMergedDepth();
    return RelayedReplies.newBuilder()
        .addAllReplies(
            switch (request.getQuestionCase()) {
              case RANK -> merge(replies, depth, joinsHits);
              case RANK_BATCH -> List.of(mergeBatch(replies, depth, joinsHits));
              case FETCH, FETCH_BATCH, QUESTION_NOT_SET -> replies;
            })
        .setLoad(ownLoad.get())
        .addAllMissingShards(missing.stream().boxed().toList())
        .build();
  }

  /**
   * Leaves only the best hits. The replies that the hub need not look at one by one become one.
   *
   * @param joinsHits whether the hub knows that a joined reply has kept no hit back, and that its
   *     counts may be inexact
   */
  private static List<QueryReply> merge(List<QueryReply> replies, int depth, boolean joinsHits) {
    BestHits best = new BestHits(replies, depth);
    List<QueryReply> merged = new ArrayList<>();
    QueryReply.Builder rest = QueryReply.newBuilder();
    List<QueryReply> counted = new ArrayList<>();
    for (QueryReply whole : replies) {
      QueryReply reply = best.keptOf(whole);
      boolean hasHits = reply.getHitsCount() + reply.getNeighboursCount() > 0;
      if (((hasHits || reply.getFacetsCount() > 0) && !joinsHits)
          || best.mayBeKeptBackBy(whole)
          || reply.getRefusal() != QueryReply.Refusal.NONE) {
        merged.add(reply);
      } else {
        long total = rest.getTotal() + reply.getTotal();
        int waited = Math.max(rest.getWaitedMicros(), reply.getWaitedMicros());
        long worked = rest.getWorkedMicros() + reply.getWorkedMicros();
        rest.mergeFrom(reply).setTotal(total).setWaitedMicros(waited).setWorkedMicros(worked);
        counted.add(reply);
      }
    }
    if (rest.getShardsCount() > 0) {
      List<TallyBucket> tallies = Tallies.joined(rest.build().getTalliesList());
      rest.clearTallies()
          .addAllTallies(tallies)
          .clearFacets()
          .addAllFacets(FacetMerger.sum(counted));
      merged.add(rest.clearLeastCosine().clearLoad().setIsExhausted(true).build());
    }
    return merged;
  }

  private static QueryReply mergeBatch(List<QueryReply> replies, int depth, boolean joinsHits) {
    QueryReply.Builder all = QueryReply.newBuilder();
    replies.stream()
        .flatMap(reply -> reply.getMembersList().stream())
        .collect(groupingBy(QueryReply::getMember, TreeMap::new, toList()))
        .values()
        .forEach(ofOne -> all.addAllMembers(merge(ofOne, depth, joinsHits)));
    return all.build();
  }
}
