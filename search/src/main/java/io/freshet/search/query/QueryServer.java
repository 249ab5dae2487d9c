package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.DiskWaits;
import io.freshet.runtime.Environment;
import io.freshet.search.IndexView;
import io.freshet.search.Views;
import io.freshet.search.index.records.LargeReads;
import io.freshet.search.query.StepTimes.Step;
import io.freshet.search.query.route.Lateness;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.Load;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryReply.Refusal;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.ShardCut;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Answers gateways from this node's views. A shard answers from its view at exactly the asked
 * sequence, or is reported missing. Work waits in a bounded queue, and stops at its deadline.
 */
public final class QueryServer {
  /** Each waiting call holds its views open, and past this many it would only wait too long. */
  private static final int MAX_OPEN_CALLS = 1024;

  /**
   * A fleet's batches share their views, and hubs limit them. One that is refused here has been
   * ranked in vain on all other shards.
   */
  private static final int MAX_WITH_BATCHES = 4 * MAX_OPEN_CALLS;

  /** Reads by id go first and are short, so searches must not use up their room. */
  private static final int MAX_WITH_READS = MAX_WITH_BATCHES + MAX_OPEN_CALLS;

  private final StepTimes times;
  private final Views replicas;
  private final HeldViews views;
  private final Lateness lateness;
  private final RankingLoad load;
  private final ServedCall.Workshop workshop;
  private final AtomicInteger open = new AtomicInteger();
  private final RecentWaits waits = new RecentWaits();
  private final Counter refused;

  /** Starts to serve. */
  public QueryServer(Environment environment, Views views, Ranker ranker) {
    this.times = new StepTimes(environment);
    this.replicas = views;
    this.lateness = new Lateness(environment.loop());
    this.views = new HeldViews(environment.loop(), views, times);
    LongSupplier clock = environment.loop()::nanoTime;
    CallQueue queue =
        new CallQueue(
            clock,
            task -> environment.workers().queries().execute(task),
            task -> environment.workers().floodingQueries().execute(task),
            environment.workers().cores(),
            environment.workers().diskWaits());
    environment
        .meters()
        .gauge(
            "freshet.query.threads.per.core",
            environment.workers().diskWaits(),
            DiskWaits::queriesACore);
    this.load = new RankingLoad(clock);
    environment.meters().gauge("freshet.query.ranking.rate", load, of -> of.report().getRate());
    environment
        .meters()
        .gauge("freshet.query.ranking.capacity", load, of -> of.report().getCapacity());
    this.workshop =
        new ServedCall.Workshop(
            clock, queue, ranker, waits, load, new LargeReads(environment.heapBytes()));
    this.refused = environment.meters().counter("freshet.query.refused");
    environment.meters().gauge("freshet.query.open.calls", open);
    environment
        .rpc()
        .serve(Scatter.QUERY, (_, call) -> this.views.onceOpen(call, () -> answer(call)));
  }

  Load load() {
    return load.report();
  }

  public RecentWaits waits() {
    return waits;
  }

  private CompletableFuture<QueryReply> answer(QueryRequest request) {
    QueryReply held = request.getHoldMillis() > 0 ? hold(request) : null;
    boolean asks = request.getQuestionCase() != QueryRequest.QuestionCase.QUESTION_NOT_SET;
    return held == null || asks ? admit(request) : completedFuture(held);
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

  private CompletableFuture<QueryReply> admit(QueryRequest request) {
    int room =
        ServedCall.readsById(request)
            ? MAX_WITH_READS
            : request.hasRankBatch() && request.getAsksLateness()
                ? MAX_WITH_BATCHES
                : MAX_OPEN_CALLS;
    if (request.getShardsCount() > 0 && open.get() >= room) {
      refused.increment();
      return completedFuture(QueryReply.newBuilder().setRefusal(Refusal.BUSY).build());
    }
    QueryReply.Builder reply =
        QueryReply.newBuilder()
            .setIndexIsReplaced(
                replicas.isReplaced(request.getIndex(), request.getConfiguration()));
    if (request.getAsksLateness()) {
      reply.setLatenessMicros(lateness.micros()).setLoad(load.report());
    }
    SortedMap<Integer, IndexView> held = new TreeMap<>();
    boolean closed =
        replicas.isClosedUnknownTo(request.getConfiguration())
            || (replicas.isClosedByGap() && !request.getKnowsClosed());
    for (ShardCut cut : request.getShardsList()) {
      IndexView view =
          closed ? null : views.acquire(cut.getShard(), request.getIndex(), cut.getSequence());
      if (view == null) {
        reply.addMissingShards(cut.getShard());
      } else {
        held.put(cut.getShard(), view);
      }
    }
    if (held.isEmpty()) {
      return completedFuture(reply.build());
    }
    int questions = ServedCall.questionsOf(request);
    open.addAndGet(questions);
    boolean ranks = !ServedCall.readsById(request);
    if (ranks) {
      load.callBegan(questions);
    }
    Runnable whenEnded =
        () -> {
          if (ranks) {
            load.callEnded(questions);
          }
          held.values().forEach(IndexView::release);
          open.addAndGet(-questions);
        };
    CompletableFuture<QueryReply> answer =
        new ServedCall(workshop, request, held, reply, whenEnded).start();
    answer.thenAccept(given -> refused.increment(given.getRefusal() == Refusal.NONE ? 0 : 1));
    return times.time(Step.SERVE, answer);
  }
}
