package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt64Value;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Origin;
import io.freshet.staging.Question;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.AgeQuestion;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.DebtsQuestion;
import io.freshet.staging.wire.Inquiry;
import io.freshet.staging.wire.InquiryReply;
import io.freshet.staging.wire.LateCopiesReport;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.LinksBuiltQuestion;
import io.freshet.staging.wire.MarksQuestion;
import io.freshet.staging.wire.NoticesQuestion;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.Pulled;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.RowsQuestion;
import io.freshet.staging.wire.ScanQuestion;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reaches every shard's leader from one node. Changes are encoded on the caller's thread. */
public final class StagingClient implements Staging {
  private static final int PAGE_BYTES = 1 << 20;

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(15);

  private static final String NOT_JOINED = "this node has not joined a cluster yet";

  private final Loop loop;
  private final ClusterView cluster;
  private final LeaderRouter router;
  private final WriteSender sender;
  private final HubRoutes routes;
  private final WaitingSenders waitingSenders;
  private final Switches switches;
  private final TokenSettler settler;

  /**
   * @param knownLeaders a shard's leader, if this node's own replica knows it; called on the loop
   */
  public StagingClient(
      Environment env, ClusterView cluster, IntFunction<@Nullable NodeId> knownLeaders) {
    this.loop = env.loop();
    this.cluster = cluster;
    this.switches = new Switches(loop, cluster);
    this.router = new LeaderRouter(env, cluster, knownLeaders);
    this.sender = new WriteSender(router);
    this.routes = new HubRoutes(env, cluster, new WriteMerger(loop, sender));
    new WriteHub(env, sender);
    this.waitingSenders = new WaitingSenders(loop);
    this.settler = new TokenSettler(loop, cluster, this);
  }

  @Override
  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    ClusterMap map = cluster.map();
    if (map == null) {
      return completedFuture(
          Collections.nCopies(
              changes.size(), WriteResult.refused(Outcome.UNAVAILABLE, NOT_JOINED)));
    }
    List<? extends Change> addressed = addressed(configuration, changes);
    ShardWrite.Whole whole =
        new ShardWrite.Whole(
            routes,
            switches,
            loop.wallMillis(),
            configuration,
            origin,
            addressed,
            new WriteResult[changes.size()]);

    List<ShardWrite> writes = ShardWrite.route(whole, map, IntStream.range(0, changes.size()));
    return Futures.onLoop(
        loop,
        () ->
            waitingSenders
                .track(origin.source(), awaited -> ShardWrite.sendAll(writes, awaited))
                .thenApply(_ -> Arrays.asList(whole.results())));
  }

  @Override
  public CompletableFuture<Row> read(ItemId id) {
    ClusterMap map = cluster.map();
    return map == null
        ? failedFuture(notJoined())
        : rows(map.shardOf(id), List.of(id)).thenApply(items -> items.getFirst().row());
  }

  @Override
  public CompletableFuture<List<Item>> rows(int shard, List<ItemId> ids) {
    return firstRows(shard, ids, Integer.MAX_VALUE)
        .thenCompose(first ->
            first.size() == ids.size()
                ? completedFuture(first)
                : rows(shard, ids.subList(first.size(), ids.size()))
                    .thenApply(rest -> Stream.concat(first.stream(), rest.stream()).toList()));
  }

  @Override
  public CompletableFuture<List<Item>> firstRows(int shard, List<ItemId> ids, int bytes) {
    RowsQuestion.Builder request = RowsQuestion.newBuilder().setBytes(bytes);
    ids.forEach(id -> request.addIds(ByteString.copyFrom(id.utf8())));
    return ask(shard, Question.ROWS, request.build())
        .thenCompose(reply -> unlessMoved(shard, ReadReplies.toPage(reply).items()));
  }

  /** The same items, read again if a split has taken some of them from the shard. */
  private CompletableFuture<List<Item>> unlessMoved(int shard, List<Item> items) {
    ClusterMap map = requireNonNull(cluster.map());
    List<ItemId> ids = items.stream().map(Item::id).toList();
    return ids.stream().allMatch(id -> map.shardOf(id) == shard)
        ? completedFuture(items)
        : rows(ids)
            .thenApply(rows ->
                ids.stream().map(id -> new Item(id, requireNonNull(rows.get(id)))).toList());
  }

  @Override
  public CompletableFuture<Fence> fence() {
    return heads()
        .thenCompose(heads ->
            heads.sequences().size() == requireNonNull(cluster.map()).shards().size()
                ? completedFuture(heads)
                : fence());
  }

  /**
   * A shard's last committed sequence. It does not wait for the end of a split that has sealed it.
   */
  public CompletableFuture<Long> head(int shard) {
    return ask(shard, Question.HEAD).thenApply(UInt64Value::getValue);
  }

  private CompletableFuture<Fence> heads() {
    ClusterMap map = cluster.map();
    if (map == null) {
      return failedFuture(notJoined());
    }
    List<CompletableFuture<UInt64Value>> heads =
        map.shards().stream().map(shard -> ask(shard.shard(), Question.FENCE)).toList();
    return CompletableFuture.allOf(heads.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          SortedMap<Integer, Long> sequences = new TreeMap<>();
          heads.forEach(head -> sequences.put(sequences.size(), head.join().getValue()));
          return new Fence(sequences);
        });
  }

  @Override
  public CompletableFuture<Page> scan(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    return ask(shard, Question.SCAN, scanOf(changedAfter, from, limit))
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public CompletableFuture<Page> scanWithParents(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    return ask(shard, Question.SCAN_WITH_PARENTS, scanOf(changedAfter, from, limit))
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public long sequenceOf(Fence fence, int shard) {
    return requireNonNull(cluster.map()).sharding().sequenceOf(fence, shard);
  }

  @Override
  public CompletableFuture<Page> scanMarks(int shard, int group, @Nullable ItemId from, int limit) {
    return ask(
            shard,
            Question.SCAN_MARKS,
            MarksQuestion.newBuilder()
                .setGroup(group)
                .setFrom(bytesOf(from))
                .setLimit(limit)
                .build())
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public CompletableFuture<List<Debt>> debts(
      int shard, int group, boolean bulk, @Nullable ItemId after, int limit) {
    return ask(
            shard,
            Question.DEBTS,
            DebtsQuestion.newBuilder()
                .setGroup(group)
                .setBulk(bulk)
                .setAfter(bytesOf(after))
                .setLimit(limit)
                .build())
        .thenApply(ReadReplies::toDebts);
  }

  @Override
  public CompletableFuture<Optional<List<Notice>>> notices(int shard, long after, int limit) {
    return ask(
            shard,
            Question.NOTICES,
            NoticesQuestion.newBuilder().setAfter(after).setLimit(limit).build())
        .thenApply(ReadReplies::toNotices);
  }

  @Override
  public CompletableFuture<Optional<Duration>> age(int shard, long sequence) {
    return ask(shard, Question.AGE, AgeQuestion.newBuilder().setSequence(sequence).build())
        .thenApply(ReadReplies::toAge);
  }

  @Override
  public CompletableFuture<ShardStatus> status(int shard) {
    return ask(shard, Question.STATUS).thenApply(reply -> ReadReplies.toStatus(shard, reply));
  }

  @Override
  public CompletableFuture<Boolean> areLinksBuilt(int shard, long index) {
    return ask(shard, Question.LINKS_BUILT, LinksBuiltQuestion.newBuilder().setIndex(index).build())
        .thenApply(BoolValue::getValue);
  }

  @Override
  public CompletableFuture<Row> readParent(int group, ItemId name) {
    return read(Parents.id(group, name.utf8()));
  }

  @Override
  public CompletableFuture<Fence> settle(Fence token, Duration timeout) {
    return settler.settle(token, timeout);
  }

  @Override
  public LetterStore letters() {
    return new LetterClient(this, cluster);
  }

  /** Sends a write that is safe to repeat. */
  CompletableFuture<WriteReply> send(WriteRequest request) {
    return sender.send(request, true);
  }

  @Override
  public CompletableFuture<Map<ItemId, Row>> rows(List<ItemId> ids, UnaryOperator<Row> part) {
    ClusterMap map = requireNonNull(cluster.map());
    Map<ItemId, Row> rows = new HashMap<>();
    return CompletableFuture.allOf(
            ids.stream()
                .collect(Collectors.groupingBy(map::shardOf, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(home -> readInto(rows, home.getKey(), home.getValue(), part))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> rows);
  }

  private CompletableFuture<?> readInto(
      Map<ItemId, Row> rows, int shard, List<ItemId> ids, UnaryOperator<Row> part) {
    return firstRows(shard, ids, PAGE_BYTES)
        .thenCompose(page -> {
          page.forEach(item -> rows.put(item.id(), part.apply(item.row())));
          return page.size() == ids.size()
              ? completedFuture(true)
              : readInto(rows, shard, ids.subList(page.size(), ids.size()), part)
                  .thenApply(_ -> true);
        });
  }

  /**
   * Applies work on linked groups. The answer is absent if the work must be sent again.
   *
   * @param pacedRows how many rows it may change, if it must be paced; else 0
   */
  public CompletableFuture<Optional<ByteString>> link(int shard, LinkBatch links, int pacedRows) {
    return submit(shard, "links", batchOf(links, pacedRows));
  }

  /** The same for the fan-outs of bans, which go ahead of all other work but takedowns. */
  public CompletableFuture<Optional<ByteString>> ban(int shard, LinkBatch spreads, int pacedRows) {
    Batch.Builder batch = batchOf(spreads, pacedRows);
    return submit(
        shard, WriteRequest.newBuilder().setSource("bans").setUrgent(batch.getCount()), batch);
  }

  /** The same for the fan-outs of pardons, which take their turns among the live writes. */
  public CompletableFuture<Optional<ByteString>> pardon(int shard, LinkBatch spreads) {
    return submit(shard, "pardons", batchOf(spreads, 0));
  }

  private static Batch.Builder batchOf(LinkBatch links, int pacedRows) {
    return Batch.newBuilder()
        .setBulk(pacedRows > 0)
        .setCount(Math.max(1, pacedRows))
        .setLinks(links);
  }

  /** The sequence up to which every change of a shard's parents has reached all its items. */
  public CompletableFuture<Long> spreadThrough(int shard) {
    return ask(shard, Question.SPREAD).thenApply(UInt64Value::getValue);
  }

  /**
   * Tells a shard how old a parent's change is that it has taken, which its status needs.
   *
   * @return a sequence of that shard which covers the copies
   */
  public CompletableFuture<Long> dateCopies(int shard, int group, long ageNanos) {
    return ask(
            shard,
            Question.LATE_COPIES,
            LateCopiesReport.newBuilder().setGroup(group).setAgeNanos(ageNanos).build())
        .thenApply(UInt64Value::getValue);
  }

  /** A shard's cut, as far as its leader has heard. */
  public CompletableFuture<Long> cut(int shard) {
    return ask(shard, Question.CUT).thenApply(UInt64Value::getValue);
  }

  /** Applies a batch that may be applied twice. The answer is absent if it must be sent again. */
  public CompletableFuture<Optional<ByteString>> submit(
      int shard, String source, Batch.Builder batch) {
    return submit(shard, WriteRequest.newBuilder().setSource(source), batch);
  }

  private CompletableFuture<Optional<ByteString>> submit(
      int shard, WriteRequest.Builder from, Batch.Builder batch) {
    long configuration = requireNonNull(requireNonNull(cluster.map()).configuration()).version();
    WriteRequest request =
        from.setShard(shard)
            .setConfiguration(configuration)
            .setBatch(batch.setSplits(splitsOf(shard)))
            .build();
    return send(request)
        .handle((reply, failure) ->
            failure == null && reply.getThrottled().isEmpty()
                ? Optional.of(reply.getDecisions())
                : Optional.empty());
  }

  private static List<? extends Change> addressed(
      Configuration configuration, List<? extends Change> changes) {
    Set<Integer> linked =
        configuration.groups().stream()
            .filter(group -> group.link() != null)
            .map(GroupSpec::id)
            .collect(Collectors.toSet());
    return linked.isEmpty()
        ? changes
        : changes.stream()
            .map(change -> linked.contains(change.group()) ? Parents.address(change) : change)
            .toList();
  }

  private static ScanQuestion scanOf(long changedAfter, @Nullable ItemId from, int limit) {
    return ScanQuestion.newBuilder()
        .setChangedAfter(changedAfter)
        .setFrom(bytesOf(from))
        .setLimit(limit)
        .build();
  }

  private static ByteString bytesOf(@Nullable ItemId id) {
    return id == null ? ByteString.EMPTY : ByteString.copyFrom(id.utf8());
  }

  public CompletableFuture<Pulled> pull(int parent, Pull pull) {
    return ask(parent, Question.PULL, pull);
  }

  <A extends MessageLite> CompletableFuture<A> ask(int shard, Question<Empty, A> question) {
    return ask(shard, question, Empty.getDefaultInstance());
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> ask(
      int shard, Question<Q, A> question, Q body) {
    Inquiry.Builder inquiry = Inquiry.newBuilder().setShard(shard).setBody(body.toByteString());
    CompletableFuture<InquiryReply> reply =
        switch (question.scope()) {
          case SHARD -> call(question.method(), inquiry.build());
          case RANGE -> callForRange(question.method(), inquiry.build());
          case OPEN_RANGE ->
              callForRange(
                  question.method(), inquiry.setConfiguration(knownConfiguration()).build());
        };
    return reply.thenApply(question::answerIn);
  }

  private long knownConfiguration() {
    ClusterMap map = cluster.map();
    Configuration known = map == null ? null : map.configuration();
    return known == null ? 0 : known.version();
  }

  private int splitsOf(int shard) {
    ClusterMap map = cluster.map();
    return map == null ? 0 : map.sharding().splitsOf(shard);
  }

  private CompletableFuture<InquiryReply> callForRange(
      Rpc.Method<Inquiry, InquiryReply> method, Inquiry inquiry) {
    int splits = splitsOf(inquiry.getShard());
    return call(method, inquiry.toBuilder().setSplits(splits).build())
        .thenCompose(reply ->
            reply.getMoved()
                ? switches
                    .after(inquiry.getShard(), splits)
                    .thenCompose(_ -> callForRange(method, inquiry))
                : completedFuture(reply));
  }

  private CompletableFuture<InquiryReply> call(
      Rpc.Method<Inquiry, InquiryReply> method, Inquiry inquiry) {
    return router.call(
        new LeaderRouter.Call<>(
            inquiry.getShard(),
            method,
            inquiry,
            method.large() ? SCAN_TIMEOUT : READ_TIMEOUT,
            true,
            StagingClient::redirectOf));
  }

  private static @Nullable Redirect redirectOf(InquiryReply reply) {
    return reply.hasRedirect() ? reply.getRedirect() : null;
  }

  private static UnavailableException notJoined() {
    return new UnavailableException(NOT_JOINED);
  }
}
