package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.search.Views;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Deadline;
import io.freshet.search.query.execute.NodeSearch;
import io.freshet.search.query.execute.RecordFetcher;
import io.freshet.search.query.execute.RefusedException;
import io.freshet.search.query.execute.SegmentCache;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryReply.Refusal;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.ShardCut;
import io.freshet.search.query.wire.ShardItem;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers gateways from this node's views. A shard answers from its view at exactly the asked
 * sequence, or is reported missing. Work waits in a bounded queue, and stops at its deadline.
 */
public final class QueryServer {
  private static final Logger LOG = LoggerFactory.getLogger(QueryServer.class);

  /** Each waiting call holds its views open, and past this many it would only wait too long. */
  private static final int MAX_OPEN_CALLS = 1024;

  private final Environment environment;
  private final HeldViews views;
  private final CallQueue queue;
  private final ReplyBatches batches;
  private final SegmentCache cache;
  private final AtomicInteger open = new AtomicInteger();
  private final RecentWaits waits = new RecentWaits();
  private final Counter refused;

  /** Starts to serve. */
  public QueryServer(Environment environment, Views views) {
    this.environment = environment;
    this.views = new HeldViews(environment.loop(), views);
    this.queue =
        new CallQueue(
            environment.loop()::nanoTime,
            task -> environment.workers().queries().execute(task),
            environment.workers().cores());
    this.cache = new SegmentCache(environment.heapBytes());
    this.batches = new ReplyBatches(environment.loop());
    this.refused = environment.meters().counter("freshet.query.refused");
    environment.meters().gauge("freshet.query.open.calls", open);
    environment
        .rpc()
        .serve(
            Scatter.QUERY, (caller, call) -> this.views.onceOpen(call, () -> answer(caller, call)));
  }

  public RecentWaits waits() {
    return waits;
  }

  private CompletableFuture<QueryReply> answer(NodeId caller, QueryRequest request) {
    QueryReply held = request.getHoldMillis() > 0 ? hold(request) : null;
    return held == null || request.hasSearch() || request.hasFetch()
        ? admit(caller, request)
        : completedFuture(held);
  }

  private QueryReply hold(QueryRequest request) {
    Duration time =
        Duration.ofMillis(Math.min(request.getHoldMillis(), request.getTimeoutMillis()));
    QueryReply.Builder reply = QueryReply.newBuilder();
    for (ShardCut cut : request.getShardsList()) {
      if (!views.hold(cut.getShard(), request.getIndex(), cut.getSequence(), time)) {
        reply.addMissingShards(cut.getShard());
      }
    }
    return reply.build();
  }

  private CompletableFuture<QueryReply> admit(NodeId caller, QueryRequest request) {
    if (request.getShardsCount() > 0 && open.get() >= MAX_OPEN_CALLS) {
      return completedFuture(refusal(Refusal.BUSY));
    }
    QueryReply.Builder reply = QueryReply.newBuilder();
    SortedMap<Integer, IndexView> held = new TreeMap<>();
    for (ShardCut cut : request.getShardsList()) {
      IndexView view = views.acquire(cut.getShard(), request.getIndex(), cut.getSequence());
      if (view == null) {
        reply.addMissingShards(cut.getShard());
      } else {
        held.put(cut.getShard(), view);
      }
    }
    if (held.isEmpty()) {
      return completedFuture(reply.build());
    }
    Deadline deadline =
        new Deadline(environment.loop()::nanoTime, Duration.ofMillis(request.getTimeoutMillis()));
    CompletableFuture<QueryReply> answer = new CompletableFuture<>();
    open.incrementAndGet();
    answer.whenComplete((_, _) -> deadline.abandon());
    // A reply to this node itself needs no packet, so it waits for no other.
    Executor replies =
        caller.equals(environment.self()) ? Runnable::run : batches.join(caller)::finish;
    long arrivedNanos = environment.loop().nanoTime();
    Runnable work =
        () -> {
          // A costly search that starts again has waited for other costly ones, which is no
          // overload.
          if (reply.getWaitedMicros() == 0) {
            long waited = environment.loop().nanoTime() - arrivedNanos;
            waits.add(waited);
            reply.setWaitedMicros(Math.clamp(waited / 1000, 1, Integer.MAX_VALUE));
          }
          try {
            QueryReply found = run(request, held, deadline, reply.clone());
            replies.execute(() -> answer.complete(found));
          } catch (CallQueue.PutOff later) {
            throw later;
          } catch (RefusedException e) {
            replies.execute(() -> answer.complete(refusal(e.refusal())));
          } catch (IOException | RuntimeException e) {
            // A dropped replica closes under its queries. Another replica answers, so the node
            // stays up.
            LOG.warn("A query failed on shards {}", held.keySet(), e);
            replies.execute(() ->
                answer.completeExceptionally(new UnavailableException("the query failed: " + e)));
          }
          held.values().forEach(IndexView::release);
          open.decrementAndGet();
        };
    if (request.hasSearch() && ShardsInPlay.namedItems(request.getSearch()).isEmpty()) {
      queue.addSearch(deadline, request.getLot(), work);
    } else {
      queue.addRead(deadline, work);
    }
    return answer;
  }

  private QueryReply run(
      QueryRequest request,
      SortedMap<Integer, IndexView> held,
      Deadline deadline,
      QueryReply.Builder reply)
      throws IOException {
    deadline.check();
    List<ShardItem> wanted = new ArrayList<>(request.getItemsList());
    if (request.hasSearch()) {
      new NodeSearch(request.getSearch(), ownItems(request, held), cache, deadline).answer(reply);
      if (request.hasFetch() && reply.getMissingShardsCount() == 0) {
        List<RankedItem> ranked =
            request.getSearch().hasVector() ? reply.getNeighboursList() : reply.getHitsList();
        for (RankedItem hit :
            ranked.subList(Math.min(request.getFirstHit(), ranked.size()), ranked.size())) {
          wanted.add(PageFetch.itemOf(hit));
        }
      }
    }
    wanted.removeIf(item -> !held.containsKey(item.getShard()));
    if (!wanted.isEmpty()) {
      new RecordFetcher(request.getFetch(), deadline).fetchInto(reply, wanted, held);
    }
    return reply.build();
  }

  private static SortedMap<Integer, IndexView> ownItems(
      QueryRequest request, SortedMap<Integer, IndexView> held) {
    SortedMap<Integer, IndexView> own = new TreeMap<>(held);
    for (ShardCut cut : request.getShardsList()) {
      if (cut.hasLastHash()) {
        own.computeIfPresent(
            cut.getShard(), (_, view) -> ((SearchView) view).upTo(cut.getLastHash()));
      }
    }
    return own;
  }

  private QueryReply refusal(Refusal why) {
    refused.increment();
    return QueryReply.newBuilder().setRefusal(why).build();
  }
}
