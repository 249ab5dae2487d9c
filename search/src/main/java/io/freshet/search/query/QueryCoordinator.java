package io.freshet.search.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Cuts;
import io.freshet.control.Metadata;
import io.freshet.model.Cut;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Schedule;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.index.FirstPasses;
import io.freshet.search.query.StepTimes.Step;
import io.freshet.search.query.admission.Kind;
import io.freshet.search.query.admission.SearchAdmission;
import io.freshet.search.query.admission.SearchAdmission.Ticket;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.execute.filters.RecordFilter;
import io.freshet.search.query.execute.segments.Dependents;
import io.freshet.search.query.request.ForbiddenReadException;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.request.SearchGroup;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.request.Sight;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Hub;
import io.freshet.search.query.route.Hubs;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Timetable;
import io.freshet.search.query.statistics.WordErasure;
import io.freshet.search.query.statistics.WordTables;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.HubTimes;
import io.freshet.search.query.wire.Load;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Answers a gateway's queries from the search replicas, at exactly the cut.
 *
 * <p>Any thread may call. A future fails with {@link InvalidInputException} for a request that can
 * never work, with {@link CutTimeoutException} if awaited writes did not become searchable in time,
 * and with {@link UnavailableException} if no whole answer could be had by the deadline.
 */
public final class QueryCoordinator {
  private static final int MAX_OPEN_QUERIES = 8192;

  /** Longer than a lost replica or keeper keeps a search from going on. */
  private static final Duration STUCK_AFTER = Duration.ofMillis(300);

  private final Environment environment;
  private final Loop loop;
  private final MemoryBudget budget;
  private final NodeId self;
  private final ClusterView cluster;
  private final CutReader cuts;
  private final LongSupplier present;
  private final SharedReads reads;
  private final Tokens tokens;
  private final ReplicaChooser replicas;
  private final RankingChanges rankings;
  private final SearchRun.Means means;
  private final SearchBatches batches;
  private final LongPages longPages;
  private final WordTables statistics;
  private final WordErasure wordErasure;
  private final LongAdder searchesOfClients = new LongAdder();
  private final SearchAdmission admission;

  /** For the wide searches that run here. Hubs are few, so each sees enough to judge the nodes. */
  private final SearchAdmission hubAdmission;

  private final Hub hub;
  private final AtomicInteger open = new AtomicInteger();
  private Supplier<Load> ownLoad = Load::getDefaultInstance;
  private long stuckUntilNanos;

  /**
   * @param request as it was read for the index that answered
   */
  private record Answer(SearchRequest request, Page page) {
    /** Adds the time before the attempt to a profile, unless a hub has. */
    Answer timedBy(OpenQuery<?> query) {
      return request.search().getProfile() && page.getCutMicros() == 0
          ? new Answer(request, page.toBuilder().setCutMicros(query.microsUntilAttempt()).build())
          : this;
    }

    SearchResult toResult(OpenQuery<?> query) {
      return SearchResult.of(request, LateCosines.finish(request, timedBy(query).page));
    }
  }

  /** Turns a write's token into the sequences that the cut must reach for queries to show it. */
  public interface Tokens {
    CompletableFuture<Fence> settle(Fence token, Duration timeout);
  }

  public QueryCoordinator(
      Environment environment, ClusterView cluster, Cuts cuts, Metadata metadata, Tokens tokens) {
    this.tokens = tokens;
    this.environment = environment;
    this.loop = environment.loop();
    this.stuckUntilNanos = loop.nanoTime();
    this.budget = environment.memory();
    this.self = environment.self();
    this.cluster = cluster;
    this.present = cuts::presentMillis;
    StepTimes times = new StepTimes(environment);
    LoneReads lone = new LoneReads(loop, cuts);
    cluster.watch(map -> lone.shareAmong(Hubs.gateways(map).size()));
    this.reads = new SharedReads(loop, lone, environment.workers().cores());
    this.cuts = new CutReader(environment, cuts, lone, reads, times);
    this.replicas = new ReplicaChooser(environment);
    ViewLeases leases = new ViewLeases(replicas);
    this.rankings = new RankingChanges(environment, cluster, metadata);
    this.means =
        new SearchRun.Means(replicas, leases, times, new LongReranks(environment), rankings);
    this.longPages = new LongPages(loop, environment.workers().cores());
    this.statistics = new WordTables(environment, metadata, replicas);
    this.wordErasure = new WordErasure(environment, cluster, metadata, statistics);
    this.admission = SearchAdmission.ofGateway(environment);
    this.hubAdmission = SearchAdmission.ofHub(environment);
    cluster.watch(map -> admission.shareAmong(Hubs.gateways(map).size()));
    cluster.watch(replicas::follow);
    cluster.watch(map ->
        List.of(admission, hubAdmission).forEach(one -> one.spreadOver(replicas.width(map))));
    this.hub = new Hub(environment, this::useHubs, call -> times.time(Step.HUB, call));
    this.batches = new SearchBatches(replicas, leases, reads, hub.timetable());
    environment.rpc().serve(Hub.SEARCH, (_, search) -> receive(search));
    QueryRelay.serve(environment, cluster, replicas, () -> ownLoad.get());
    loop.repeat(Duration.ofSeconds(1), this::keepInTouch);
  }

  /** This node is then passed over as a hub and as a relay while its shard needs all its time. */
  public void sharesCoresWith(QueryServer server) {
    ownLoad = server::load;
  }

  private void keepInTouch() {
    ClusterMap map = cluster.map();
    if (map == null || map.configuration() == null || !map.isReady(self) || !replicas.isWide(map)) {
      return;
    }
    if (Hubs.isGateway(map, self)) {
      hub.keepInTouch(map);
    }
    if (Hubs.areMany(map)) {
      replicas.keepInTouch(map);
    }
  }

  /**
   * Runs the search that {@code docs/reference/search.md} describes. It parses on the calling
   * thread. Cancelling the future stops the work on every node.
   *
   * @param memory holds the hits, until the caller closes it
   */
  public CompletableFuture<SearchResult> search(JsonNode body, Sight sight, Reservation memory) {
    searchesOfClients.increment();
    return search(body, sight, memory, ShardsInPlay::of);
  }

  /** How many have come through this gateway. Any thread may call. */
  public long searchesOfClients() {
    return searchesOfClients.sum();
  }

  /** For the node's own searches, whose hits it does not keep. */
  public CompletableFuture<SearchResult> search(JsonNode body) {
    return briefly(memory -> search(body, Sight.ALL, memory, ShardsInPlay::of));
  }

  /** For a rehearsal, which should cost other nodes next to nothing. */
  public CompletableFuture<SearchResult> searchOwnShards(JsonNode body) {
    return searchOwnShards(body, Set.of());
  }

  public CompletableFuture<SearchResult> searchOwnShards(JsonNode body, Set<Integer> leftOut) {
    return briefly(memory -> search(body, Sight.ALL, memory, new OwnShards(self, leftOut)));
  }

  private record OwnShards(NodeId self, Set<Integer> leftOut)
      implements BiFunction<Search, ClusterMap, BitSet> {
    @Override
    public BitSet apply(Search search, ClusterMap map) {
      BitSet shards = ShardsInPlay.on(self, map);
      leftOut.forEach(shards::clear);
      return shards;
    }
  }

  private <T> CompletableFuture<T> briefly(Function<Reservation, CompletableFuture<T>> query) {
    Reservation memory = budget.open();
    CompletableFuture<T> result = query.apply(memory);
    result.whenComplete((_, _) -> memory.close());
    return result;
  }

  private CompletableFuture<SearchResult> search(
      JsonNode body,
      Sight sight,
      Reservation memory,
      BiFunction<Search, ClusterMap, BitSet> shards) {
    return refusing(configuration -> {
      // A refusal should cost next to nothing, so it comes before the parsing.
      Ticket early = body.path("filter").has("id") ? null : admission.admit(body, sight.reader());
      SearchRequest asked =
          sight
              .read(body, configuration, present.getAsLong())
              .requireLevel(environment.level().current());
      SearchRequest request =
          LateCosines.applyTo(asked, requireNonNull(cluster.map())).heldIn(memory);
      Ticket ticket =
          early == null && ShardsInPlay.namedItems(request.search()).isEmpty()
              ? admission.admit(body, sight.reader())
              : early;
      // This measures the search, which is better done here than on the loop.
      boolean isBrief = ticket != null && ticket.isBrief() && SearchBatches.suits(request);
      OpenQuery<Answer> query =
          new OpenQuery<>(
              environment,
              cluster,
              cuts,
              request.timeout(),
              attempt ->
                  answer(
                      marked(forIndexOf(attempt, request, body, sight), ticket),
                      attempt,
                      shards,
                      memory,
                      isBrief));
      CompletableFuture<Answer> answer =
          start(
              query,
              request.waitFor(),
              () ->
                  awaitTurn(ticket, query, List::of)
                      .thenCompose(_ ->
                          longPages.awaitTurn(
                              request, memory, query.result().thenApply(Answer::page)))
                      .thenCompose(_ ->
                          route(request, Kind.of(body, sight.reader()), shards, query, memory)));
      return Futures.cancelling(answer, answer.thenApply(found -> found.toResult(query)));
    });
  }

  /**
   * Runs several searches at one cut, as {@link #search} runs one. If any fails, all do.
   *
   * @param body has them in its array {@code searches}
   */
  public CompletableFuture<List<SearchResult>> searchAll(
      JsonNode body, Sight sight, Reservation memory) {
    searchesOfClients.increment();
    return refusing(configuration -> {
      Ticket ticket = admission.admit(body, sight.reader());
      long now = present.getAsLong();
      SearchGroup group =
          SearchGroup.parse(
              body,
              one ->
                  sight
                      .read(one, configuration, now)
                      .requireLevel(environment.level().current())
                      .heldIn(memory));
      List<JsonNode> bodies = SearchGroup.bodies(body);
      OpenQuery<List<Answer>> query =
          new OpenQuery<>(
              environment,
              cluster,
              cuts,
              group.timeout(),
              attempt ->
                  answerAll(
                      Streams.zip(
                              group.members().stream(),
                              bodies.stream(),
                              (request, own) ->
                                  ticket.mark(forIndexOf(attempt, request, own, sight)))
                          .toList(),
                      attempt,
                      memory));
      CompletableFuture<List<Answer>> answers =
          start(
              query,
              group.waitFor(),
              () -> {
                ClusterMap map = requireNonNull(cluster.map());
                if (replicas.isWide(map)) {
                  query.batch(replicas.width(map));
                }
                return awaitTurn(ticket, query, all -> all);
              });
      return Futures.cancelling(
          answers, answers.thenApply(all -> all.stream().map(one -> one.toResult(query)).toList()));
    });
  }

  private CompletableFuture<List<Answer>> answerAll(
      List<SearchRequest> requests, Attempt attempt, Reservation memory) {
    BitSet shards = new BitSet();
    List<GroupRun.Member> members = new ArrayList<>();
    for (SearchRequest request : requests) {
      shards.or(ShardsInPlay.of(request.search(), attempt.map()));
      members.add(own ->
          attempt
              .calls()
              .add(answer(request, attempt, ShardsInPlay::of, own))
              .thenApply(Answer::page));
    }
    return new GroupRun(members, budget, memory, means.leases().new Lease(attempt, shards))
        .run()
        .thenApply(pages -> Streams.zip(requests.stream(), pages.stream(), Answer::new).toList());
  }

  /** What {@code now} means in a search that begins now. */
  public long presentMillis() {
    return present.getAsLong();
  }

  /** See {@link SearchAdmission#shed}. */
  public void shed() {
    admission.shed();
  }

  public RankingChanges rankings() {
    return rankings;
  }

  private void useHubs(Set<NodeId> hubs) {
    replicas.spare(hubs);
    hubAdmission.shareAmong(hubs.size());
    int shards = requireNonNull(cluster.map()).shards().size();
    hubAdmission.allowBursts((double) shards / Math.max(1, hubs.size()));
  }

  /** Starts a search under the newest configuration, and turns a refusal into a failed future. */
  private <T> CompletableFuture<T> refusing(Function<Configuration, CompletableFuture<T>> search) {
    ClusterMap map = cluster.map();
    Configuration configuration = map == null ? null : map.configuration();
    if (configuration == null) {
      return failedFuture(new UnavailableException("the cluster has no configuration yet"));
    }
    try {
      return search.apply(configuration);
    } catch (InvalidInputException | ForbiddenReadException e) {
      return failedFuture(e);
    } catch (OverloadedException e) {
      return Futures.refused(e);
    }
  }

  private <T> CompletableFuture<Boolean> awaitTurn(
      @Nullable Ticket ticket, OpenQuery<T> query, Function<T, List<Answer>> answers) {
    if (ticket == null) {
      return completedFuture(true);
    }
    query
        .result()
        .whenCompleteAsync(
            (answer, _) -> {
              if (answer != null) {
                report(ticket, answers.apply(answer), query.hubTicket());
              } else if (query.wasTooSlow()) {
                ticket.turnedDown();
              }
              ticket.end();
            },
            loop);
    return ticket.awaitTurn();
  }

  private static SearchRequest marked(SearchRequest request, @Nullable Ticket ticket) {
    return ticket == null ? request : ticket.mark(request);
  }

  private static void report(Ticket ticket, List<Answer> answers, @Nullable Ticket atOwnHub) {
    long waited = 0;
    long worked = 0;
    for (Answer one : answers) {
      Page page = one.page();
      // A hub watches the nodes, and its gateways watch only its line.
      waited =
          Math.max(
              waited, page.hasHubLineMicros() ? page.getHubLineMicros() : page.getWaitedMicros());
      worked += page.getWorkedMicros();
    }
    boolean isGatewaysOwn = atOwnHub != null && !atOwnHub.equals(ticket);
    ticket.wentThroughAHub(
        isGatewaysOwn || (answers.size() == 1 && answers.getFirst().page().hasHubLineMicros()));
    ticket.answered(
        isGatewaysOwn
            ? requireNonNull(atOwnHub).waitedNanos()
            : TimeUnit.MICROSECONDS.toNanos(waited),
        TimeUnit.MICROSECONDS.toNanos(worked));
  }

  /** Lets the hub answer a wide search, or else has it batched here. */
  private CompletableFuture<Boolean> route(
      SearchRequest request,
      int kind,
      BiFunction<Search, ClusterMap, BitSet> shards,
      OpenQuery<Answer> query,
      Reservation memory) {
    ClusterMap map = requireNonNull(cluster.map());
    if (!replicas.isWide(map)
        || shards.apply(request.search(), map).cardinality() < map.shards().size()) {
      return completedFuture(true);
    }
    query.batch(replicas.width(map));
    if (!HandedSearches.suits(request)) {
      return completedFuture(true);
    }
    query.handOver();
    return handOver(request, kind, query)
        .thenCompose(page -> {
          if (page.isEmpty()) {
            query.runAsOwnHub(hubAdmission.admit(kind));
            return awaitTurn(query.hubTicket(), query, List::of);
          }
          memory.holdForReply(page.get().getSerializedSize());
          query.result().complete(new Answer(request, page.get()));
          return completedFuture(true);
        });
  }

  /** A hub's page; empty if this gateway must run the search. */
  private CompletableFuture<Optional<Page>> handOver(
      SearchRequest request, int kind, OpenQuery<Answer> query) {
    CompletableFuture<Optional<Page>> offer =
        hub.offer(
            requireNonNull(cluster.map()), HandedSearches.write(request, kind, query.remaining()));
    query.result().whenCompleteAsync((_, _) -> offer.cancel(false), loop);
    return offer.thenApply(page -> {
      if (page.isPresent() && page.get().getDeclined() == Page.Declined.BUSY) {
        query.turnDown();
        throw SearchAdmission.overloaded();
      }
      return page;
    });
  }

  /** Each reply tells the gateway when this hub's next batches set off. */
  private CompletableFuture<Page> receive(HandedSearch handed) {
    ClusterMap map = cluster.map();
    if (map != null) {
      hub.follow(map);
    }
    Timetable timetable = hub.timetable();
    if (map == null || !timetable.hasSeat()) {
      return runAsHub(handed);
    }
    int width = replicas.width(map);
    HubTimes times = timetable.times(CutReader.periodNanos(width), ownLoad.get());
    long wait = cuts.nanosUntilTurn(timetable, width);
    CompletableFuture<Page> page =
        handed.getMayMiss() && (times.getIsBehind() || wait > Timetable.LONGEST_WAIT.toNanos())
            ? completedFuture(HandedSearches.declined(Page.Declined.MISSED))
            : runAsHub(handed);
    return Futures.cancelling(
        page,
        page.thenApply(reply -> {
          if (reply.getDeclined() == Page.Declined.NO) {
            timetable.ran(loop.nanoTime() - times.getArrivedNanos() - wait);
          }
          return reply.toBuilder().setHubTimes(times).build();
        }));
  }

  /** Whatever goes wrong, the gateway is only told to turn elsewhere. */
  private CompletableFuture<Page> runAsHub(HandedSearch handed) {
    ClusterMap map = cluster.map();
    SearchRequest request = HandedSearches.read(handed, map == null ? null : map.configuration());
    if (map == null || request == null || map.closingGap() != null) {
      return completedFuture(HandedSearches.declined(Page.Declined.UNSUITED));
    }
    Reservation memory = budget.open();
    Ticket ticket;
    try {
      ticket = hubAdmission.admit(handed.getKind());
      if (handed.getMayMiss() && ticket.meetsABacklog()) {
        return completedFuture(HandedSearches.declined(Page.Declined.MISSED));
      }
      request.heldIn(memory);
    } catch (OverloadedException _) {
      return completedFuture(HandedSearches.declined(Page.Declined.BUSY));
    }
    OpenQuery<Answer> query =
        new OpenQuery<>(
            environment,
            cluster,
            cuts,
            request.timeout(),
            attempt ->
                attempt.index() == request.configuration().index()
                    ? answer(
                        ticket.mark(request),
                        handed.getPersist() ? attempt : attempt.withoutDetours(),
                        ShardsInPlay::of,
                        memory)
                    : failedFuture(new UnavailableException("the index has changed")));
    query.batchInTurn(hub.timetable(), replicas.width(map));
    // It begins at once, since its batch may be about to set off.
    CompletableFuture<Answer> answer =
        start(query, Fence.NONE, () -> awaitTurn(ticket, query, List::of), Runnable::run);
    CompletableFuture<Page> page =
        answer.handle((found, failure) ->
            found == null
                ? HandedSearches.failed(failure)
                : HandedSearches.reply(found.timedBy(query).page(), ticket.waitedNanos()));
    Loop.Timer patience =
        loop.repeat(
            STUCK_AFTER,
            () -> {
              // Waiting for a turn is no sign of trouble, unless those that have one are stuck.
              boolean isStuck = query.isStuck() || statistics.isAwaited();
              if (isStuck && query.beganOver(STUCK_AFTER.dividedBy(2))) {
                stuckUntilNanos = loop.nanoTime() + STUCK_AFTER.toNanos();
              }
              if (isStuck && loop.nanoTime() - stuckUntilNanos < 0 && !handed.getPersist()) {
                page.complete(HandedSearches.declined(Page.Declined.STUCK));
              }
            });
    page.whenComplete((_, _) -> {
      patience.cancel();
      answer.cancel(false);
      memory.close();
    });
    return page;
  }

  private CompletableFuture<Answer> answer(
      SearchRequest request,
      Attempt attempt,
      BiFunction<Search, ClusterMap, BitSet> shards,
      Reservation memory) {
    return answer(request, attempt, shards, memory, /* isBrief= */ false);
  }

  private CompletableFuture<Answer> answer(
      SearchRequest request,
      Attempt attempt,
      BiFunction<Search, ClusterMap, BitSet> shards,
      Reservation memory,
      boolean isBrief) {
    BitSet asked = shards.apply(request.search(), attempt.map());
    boolean worthBatching =
        isBrief || (replicas.isWide(attempt.map()) && SearchBatches.suits(request));
    SearchBatches shared =
        worthBatching && asked.cardinality() == attempt.map().shards().size() ? batches : null;
    DueItems due = dueAt(attempt);
    long began = loop.nanoTime();
    CompletableFuture<Search> prepared =
        shards instanceof OwnShards
            ? statistics.completeForPractice(request.search(), attempt)
            : statistics.complete(request.search(), attempt);
    CompletableFuture<Page> source = completedFuture(Page.getDefaultInstance());
    if (request.search().getVector().hasSource()) {
      source =
          answer(SourceVector.lookup(request), attempt, ShardsInPlay::of, memory)
              .thenApply(Answer::page);
      prepared = prepared.thenCombine(source, SourceVector::fillIn);
    }
    return prepared
        .thenApply(search -> Dependents.namedIn(search, attempt.map().configuration()))
        .thenCompose(search ->
            new SearchRun(due.bind(request.with(search)), means, shared, attempt, asked, memory)
                .run(began))
        .thenCombine(source, (page, read) -> new Answer(request, SourceVector.lacking(page, read)));
  }

  /** On the loop, once the attempt has its cut. */
  private DueItems dueAt(Attempt attempt) {
    Configuration configuration = attempt.map().configuration();
    return new DueItems(
        configuration == null ? Schedule.ALWAYS : configuration.schedule(), cuts.millis());
  }

  /**
   * The time of the cut.
   *
   * @param startClock is run if the cluster has never kept the time
   */
  public CompletableFuture<Long> time(Runnable startClock) {
    OpenQuery<Long> query =
        new OpenQuery<>(
            environment,
            cluster,
            cuts,
            RequestParser.DEFAULT_TIMEOUT,
            _ -> completedFuture(cuts.millis()));
    query.needTime();
    return start(
        query,
        Fence.NONE,
        () -> {
          if (cuts.millis() == 0) {
            startClock.run();
          }
          return completedFuture(true);
        });
  }

  /** By the time of the cut, which it reads only if there is a schedule. */
  public CompletableFuture<DueItems> due(Configuration configuration) {
    return configuration.schedule().isSet()
        ? atCut(
            Fence.NONE, RequestParser.DEFAULT_TIMEOUT, attempt -> completedFuture(dueAt(attempt)))
        : completedFuture(new DueItems(Schedule.ALWAYS, 0));
  }

  /** A search that is open while the cluster switches to a new index is read anew for that one. */
  private SearchRequest forIndexOf(
      Attempt attempt, SearchRequest request, JsonNode body, Sight sight) {
    return attempt.index() == request.configuration().index()
        ? request
        : sight.read(body, requireNonNull(attempt.map().configuration()), present.getAsLong());
  }

  /**
   * The served record, with every field: none if the item is absent, deleted or out of sight, or if
   * it is hidden and those are not included.
   */
  public CompletableFuture<ItemLookup> get(
      ItemId id, Fence waitFor, Sight sight, boolean includeHidden, Reservation memory) {
    if (includeHidden) {
      sight.requireHidden();
    }
    Fetch fetch = Fetch.newBuilder().setUnserved(includeHidden).build();
    return readOne(
        waitFor,
        attempt ->
            lookUp(id, fetch, attempt, memory)
                .thenApply(found -> inSight(found, sight, includeHidden, attempt)));
  }

  private ItemLookup inSight(
      ItemLookup found, Sight sight, boolean includeHidden, Attempt attempt) {
    ItemRecord record = found.record();
    Configuration configuration = attempt.map().configuration();
    if (configuration == null) {
      return found;
    }
    Filter scope = sight.scope(configuration);
    return record == null
            || ((record.visibility() == ItemRecord.Visibility.VISIBLE
                    || (includeHidden && record.exists(configuration.owner())))
                && RecordFilter.passes(record, scope, FirstPasses.of(configuration)))
        ? found
        : new ItemLookup(null, found.shard(), found.sequence());
  }

  /** For the node's own reads, whose record it does not keep. */
  public CompletableFuture<ItemLookup> get(ItemId id, Fence waitFor) {
    return briefly(memory -> get(id, waitFor, Sight.ALL, false, memory));
  }

  /** The record as the index holds it, also if it is hidden or deleted. For administrators. */
  public CompletableFuture<ItemLookup> inspect(ItemId id) {
    Fetch fetch = Fetch.newBuilder().setUnserved(true).build();
    return briefly(memory -> readOne(Fence.NONE, attempt -> lookUp(id, fetch, attempt, memory)));
  }

  /**
   * Drops from the stored tables of statistics the words that the indexes no longer have.
   *
   * @param catchUp brings this node's map up to date
   * @param emptyChange makes a change that alters no item, and gives its fence
   */
  public CompletableFuture<Boolean> dropUnusedWords(
      Supplier<CompletableFuture<?>> catchUp, Supplier<CompletableFuture<Fence>> emptyChange) {
    Duration limit = Duration.ofMinutes(1);
    Supplier<CompletableFuture<Cut>> moveCut =
        () ->
            emptyChange
                .get()
                .thenCompose(fence -> atCut(fence, limit, at -> completedFuture(at.cut())));
    return atCut(
        Fence.NONE, limit, attempt -> wordErasure.dropUnusedWords(attempt, catchUp, moveCut));
  }

  /** Sees to it that the next search by words need not wait for a count. */
  public CompletableFuture<Boolean> prepareWordTable() {
    return atCut(Fence.NONE, RequestParser.DEFAULT_TIMEOUT, statistics::prepare);
  }

  /** Gives a cut that covers the fence. From then on, every query reflects the fence. */
  public CompletableFuture<Fence> await(Fence fence, Duration timeout) {
    return atCut(
        fence,
        timeout,
        attempt ->
            attempt.cut().sequences().contains(Cuts.UNKNOWN)
                ? failedFuture(
                    new UnavailableException(
                        "the cut of a shard is unknown until it has a leader again"))
                : completedFuture(attempt.cut().toFence()));
  }

  private CompletableFuture<ItemLookup> readOne(
      Fence waitFor, Function<Attempt, CompletableFuture<ItemLookup>> read) {
    Duration timeout =
        waitFor.equals(Fence.NONE)
            ? RequestParser.DEFAULT_TIMEOUT
            : RequestParser.DEFAULT_WAITING_TIMEOUT;
    return atCut(waitFor, timeout, read);
  }

  private CompletableFuture<ItemLookup> lookUp(
      ItemId id, Fetch fetch, Attempt attempt, Reservation memory) {
    int shard = attempt.map().shardOf(id);
    ShardItem item =
        ShardItem.newBuilder().setShard(shard).setId(ByteString.copyFrom(id.utf8())).build();
    DueItems due = dueAt(attempt);
    return new PageFetch(replicas, null, attempt, memory, () -> 0)
        .fetch(fetch, List.of(item))
        .thenApply(page -> {
          FetchedItem found = page.get(item.getId());
          ItemRecord record = found == null ? null : due.judge(RecordFetcher.decode(found));
          return new ItemLookup(record, shard, attempt.cut().sequence(shard));
        });
  }

  private <T> CompletableFuture<T> atCut(
      Fence waitFor, Duration timeout, Function<Attempt, CompletableFuture<T>> work) {
    return start(
        new OpenQuery<>(environment, cluster, cuts, timeout, work),
        waitFor,
        () -> completedFuture(true));
  }

  /**
   * @param turn is asked on the loop
   */
  private <T> CompletableFuture<T> start(
      OpenQuery<T> query, Fence waitFor, Supplier<CompletableFuture<Boolean>> turn) {
    return start(query, waitFor, turn, reads::arrive);
  }

  private <T> CompletableFuture<T> start(
      OpenQuery<T> query,
      Fence waitFor,
      Supplier<CompletableFuture<Boolean>> turn,
      Executor onTheLoop) {
    if (cluster.map() == null) {
      return failedFuture(new UnavailableException("this node has not joined a cluster yet"));
    }

    if (open.incrementAndGet() > MAX_OPEN_QUERIES) {
      open.decrementAndGet();
      return failedFuture(
          new OverloadedException("this gateway has " + MAX_OPEN_QUERIES + " queries open"));
    }
    onTheLoop.execute(() ->
        query.start(
            turn.get(), () -> tokens.settle(waitFor, query.remaining()), open::decrementAndGet));
    return query.result();
  }
}
