package io.freshet.search.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Row;
import io.freshet.runtime.Futures;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.StepTimes.Step;
import io.freshet.search.query.aggregate.SecondRound;
import io.freshet.search.query.aggregate.Tallies;
import io.freshet.search.query.request.Cursors;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.request.Suggestions;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Gathered;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.route.ShardsUnansweredException;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankQuestion;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.TallyBucket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a search, at one cut. The replicas rank first, and only the hits that survive the
 * merge are fetched. A node that answers for every shard does both in one call.
 */
final class SearchRun {
  private static final ByteString NO_ROW = ByteString.copyFrom(Row.EMPTY.bytes());

  /** What all searches of a gateway use. */
  record Means(
      ReplicaChooser replicas,
      ViewLeases leases,
      StepTimes times,
      LongReranks reranks,
      RankingChanges rankings) {}

  private final StepTimes times;
  private final LongReranks reranks;
  private final RankingChanges rankings;
  private final ReplicaChooser replicas;
  private final @Nullable SearchBatches batches;
  private final Attempt attempt;
  private final BitSet shards;
  private final PageFetch fetched;
  private final ViewLeases.Lease lease;
  private final Reservation memory;

  /** Only its depth may change. */
  private SearchRequest request;

  private final Page.Builder page = Page.newBuilder();
  private long arrivedBytes;

  /** When the stage began that it is in. */
  private long lapNanos;

  /**
   * @param batches null if it makes its calls alone
   */
  SearchRun(
      SearchRequest request,
      Means means,
      @Nullable SearchBatches batches,
      Attempt attempt,
      BitSet shards,
      Reservation memory) {
    this.request = request;
    this.replicas = means.replicas();
    this.times = means.times();
    this.reranks = means.reranks();
    this.rankings = means.rankings();
    this.batches = batches;
    this.attempt = attempt;
    this.shards = shards;
    this.memory = memory;
    this.lease = means.leases().new Lease(attempt, shards);
    this.fetched = new PageFetch(replicas, batches, attempt, memory, lease::millisForCall);
  }

  /**
   * Of many nodes each is asked for a few hits, and only if that was too few, for all.
   *
   * @param beganNanos when the attempt did
   */
  CompletableFuture<Page> run(long beganNanos) {
    lapNanos = beganNanos;
    page.setPrepareMicros(lap());
    int depth = request.search().getDepth();
    boolean asksAll = shards.cardinality() == attempt.map().shards().size();
    double share = asksAll ? replicas.largestShare(attempt.map()) : 1;
    Search search = Shares.narrow(request.search(), share);
    CompletableFuture<Gathered> ranked =
        (batches == null
                ? scatter(search).askThroughRelays(shards)
                : batches.rank(
                    attempt,
                    shards,
                    search,
                    depth,
                    some -> questionFor(search, some),
                    some -> callFor(search, some)))
            .thenCompose(first ->
                search.equals(request.search())
                    ? completedFuture(first)
                    : deepen(first, new BitSet(), search.getDepth()));
    return times
        .time(Step.RANK, ranked.thenCompose(this::withEnoughBuckets))
        .thenCompose(all ->
            request.fetch() == null ? fetchPage(all) : times.time(Step.FETCH, fetchPage(all)))
        .whenComplete((_, _) -> lease.end());
  }

  /**
   * Asks again, for all their hits, just those shards that may have kept one of the best back.
   *
   * @param deep the shards that have given all already
   */
  private CompletableFuture<Gathered> deepen(Gathered sofar, BitSet deep, int few) {
    int depth = request.search().getDepth();
    BestHits best = new BestHits(sofar.replies(), depth);
    BitSet again = new BitSet();
    List<QueryReply> kept = new ArrayList<>(sofar.replies().size());
    for (QueryReply reply : sofar.replies()) {
      if (best.mayBeKeptBackBy(reply, few) && !deep.get(reply.getShards(0))) {
        reply.getShardsList().forEach(again::set);
      } else {
        kept.add(reply);
      }
    }
    if (again.isEmpty()) {
      return completedFuture(sofar);
    }
    deep.or(again);
    Gathered rest = new Gathered(kept, sofar.missing(), sofar.obstacle());
    return scatter(request.search())
        .ask(again)
        .thenCompose(more -> deepen(rest.plus(more), deep, few));
  }

  /** Asks once more for the aggregations, if the buckets that came do not prove which are first. */
  private CompletableFuture<Gathered> withEnoughBuckets(Gathered first) {
    Optional<Search> second =
        request.search().getAggregationsCount() > 0 && first.missing().isEmpty()
            ? SecondRound.after(request.search(), talliesOf(first))
            : Optional.empty();
    if (second.isEmpty()) {
      return completedFuture(first);
    }
    return scatter(second.get())
        .askThroughRelays(shards)
        .handle((more, failure) -> {
          if (failure == null) {
            page.addAllTallies(talliesOf(more.whole()));
          } else if (!(Futures.cause(failure) instanceof InvalidInputException)) {
            throw new CompletionException(Futures.cause(failure));
          }
          // If they were too many for a node, the first ones are shown, as not exact.
          return first;
        });
  }

  private static List<TallyBucket> talliesOf(Gathered answers) {
    return answers.replies().stream().flatMap(reply -> reply.getTalliesList().stream()).toList();
  }

  /** A hub sends their sum, unless its gateway may be of a release that would call that exact. */
  private void addFacets(List<QueryReply> replies) {
    if (replies.size() > 1 && attempt.map().isSince07()) {
      QueryReply.Builder counts = page.addCountsBuilder();
      for (FacetCounts sum : FacetMerger.sum(replies)) {
        int depth = request.search().getFacets(counts.getFacetsCount()).getDepth();
        counts.addFacets(FacetMerger.trim(sum, depth));
      }
    } else {
      replies.forEach(reply -> page.addCountsBuilder().addAllFacets(reply.getFacetsList()));
    }
  }

  private Scatter scatter(Search search) {
    return new Scatter(replicas, attempt, some -> callFor(search, some))
        .sharedBy(lot(attempt))
        .showing(this::reserve);
  }

  /** A large ranking is counted as it arrives, since it may wait long for the other nodes. */
  private void reserve(QueryReply reply) {
    arrivedBytes += reply.getSerializedSize();
    memory.holdForReply(arrivedBytes);
  }

  private QueryRequest.Builder callFor(Search search, BitSet some) {
    QueryRequest.Builder call =
        QueryRequest.newBuilder().setMergedDepth(request.search().getDepth()).setLot(lot(attempt));
    if (request.fetch() != null
        || search.hasResume()
        || search.getAggregationsCount() > 0
        || !search.equals(request.search())) {
      // Another round may follow, however this one is asked.
      call.setHoldMillis(lease.millisForCall());
    }
    return call.setRank(questionFor(search, some));
  }

  private RankQuestion questionFor(Search search, BitSet some) {
    RankQuestion.Builder question = RankQuestion.newBuilder().setSearch(search);
    Fetch fetch = request.fetch();
    if (fetch != null
        && some.equals(shards)
        && !request.isHybrid()
        && !search.hasRerank()
        && !search.hasResume()) {
      question.setFetch(fetch).setFirstHit(request.offset());
    }
    return question.build();
  }

  /** As good as random, and the same for every attempt. */
  static int lot(Attempt attempt) {
    return Hashing.murmur3_32_fixed().hashLong(attempt.deadlineNanos()).asInt();
  }

  private CompletableFuture<Page> fetchPage(Gathered answers) {
    // A missing view is usually a matter of milliseconds, so a partial answer is not the first try.
    boolean mayLackShards = request.partial() && attempt.earlierFailures() > 0;
    Gathered ranked = mayLackShards ? answers : answers.whole();
    page.setRankMicros(page.getRankMicros() + lap());
    Supplier<List<RankedItem>> merge = () -> Rankings.merged(request, ranked.replies());
    if (!LongReranks.isLong(request.search())) {
      return fetchHits(ranked, merge.get());
    }
    return attempt
        .calls()
        .add(reranks.run(LongReranks.stepsOf(request.search()), merge))
        .thenCompose(done -> {
          // The admission goes by these.
          page.setWaitedMicros(Math.max(page.getWaitedMicros(), done.waitedMicros()))
              .setWorkedMicros(page.getWorkedMicros() + done.workedMicros());
          return fetchHits(ranked, done.hits());
        });
  }

  private CompletableFuture<Page> fetchHits(Gathered ranked, List<RankedItem> all) {
    int before = Rankings.before(request, all);
    int end =
        LateCosines.areFor(request)
            ? LateCosines.contenders(request, all)
            : Math.min(all.size(), before + request.limit());
    if (end - before < request.limit() && all.size() == request.search().getDepth()) {
      // Since the page before, further hits have come in above its end.
      request = request.deeper();
      return scatter(request.search()).askThroughRelays(shards).thenCompose(this::fetchPage);
    }
    if (LateCosines.areFor(request) && end == request.search().getDepth()) {
      request = LateCosines.byExactCosines(request);
      return scatter(request.search()).askThroughRelays(shards).thenCompose(this::fetchPage);
    }
    List<RankedItem> hits = all.subList(before, end);
    page.setMergeMicros(lap());
    fetched.take(ranked);
    Fetch fetch = request.fetch();
    return fetch == null
        ? completedFuture(result(ranked, hits, end))
        : fetched
            .fetch(fetch, Lists.transform(hits, PageFetch::itemOf))
            .thenApply(_ -> result(ranked, hits, end));
  }

  private Page result(Gathered ranked, List<RankedItem> hits, int passed) {
    page.setFetchMicros(lap())
        .addAllCut(attempt.cut().sequences())
        .setNext(Strings.nullToEmpty(next(hits, passed)))
        .addAllLaggingShards(replicas.laggingShards(attempt.map()))
        .setSuggestion(Suggestions.of(request.search().getProofread(), ranked.replies()))
        .setProvisionalScores(isProvisional(ranked));
    ranked.missing().stream().forEach(page::addMissingShards);
    if (page.getTalliesCount() == 0 && request.search().getAggregationsCount() > 0) {
      page.addAllTallies(Tallies.joined(talliesOf(ranked)));
    }
    for (QueryReply reply : ranked.replies()) {
      page.setTotal(page.getTotal() + reply.getTotal())
          .addAllProfiles(reply.getProfilesList())
          .setWorkedMicros(page.getWorkedMicros() + reply.getWorkedMicros())
          .setWaitedMicros(Math.max(page.getWaitedMicros(), reply.getWaitedMicros()));
    }
    addFacets(ranked.replies().stream().filter(reply -> reply.getFacetsCount() > 0).toList());
    for (RankedItem hit : hits) {
      FetchedItem record =
          request.fetch() == null
              ? FetchedItem.newBuilder().setId(hit.getId()).setRow(NO_ROW).build()
              : fetched.get(hit.getId());
      if (record == null) {
        // Two views at one sequence differ. A page without the hit would hide that.
        throw new ShardsUnansweredException(
            "a replica of shard "
                + hit.getShard()
                + " lacks a hit that was ranked at the same cut");
      }
      page.addRecords(record).addScores(hit.getScore());
      if (request.search().getShowsKeys()) {
        page.addRanks(hit.toBuilder().clearId());
      }
      if (request.search().getExplain()) {
        page.addExplanations(hit.getExplanation());
      }
    }
    return page.build();
  }

  /**
   * Whether another node may answer at this cut by another table of statistics, index or weights.
   */
  private boolean isProvisional(Gathered ranked) {
    return request.search().getStatistics().getProvisional()
        || requireNonNull(attempt.map().configuration()).isSwitching()
        || !rankings.isSettled(request.configuration())
        || Iterables.any(ranked.replies(), QueryReply::getIndexIsReplaced);
  }

  /** Ends a stage, and gives its microseconds. */
  private int lap() {
    long began = lapNanos;
    lapNanos = replicas.loop().nanoTime();
    return (int) TimeUnit.NANOSECONDS.toMicros(lapNanos - began);
  }

  private @Nullable String next(List<RankedItem> hits, int passed) {
    if (hits.isEmpty() || hits.size() < request.limit() || request.search().hasVector()) {
      return null;
    }
    return Cursors.write(request.search(), hits.getLast(), passed);
  }
}
