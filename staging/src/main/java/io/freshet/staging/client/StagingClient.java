package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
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
import io.freshet.staging.Staging;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.ReadReply;
import io.freshet.staging.wire.ReadRequest;
import io.freshet.staging.wire.Redirect;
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
    this.routes = new HubRoutes(env, cluster, new WriteMerger(loop, sender), router.detours());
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
            routes, switches, configuration, origin, addressed, new WriteResult[changes.size()]);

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
    ReadRequest.Builder request = about(shard, null).setLimit(bytes);
    ids.forEach(id -> request.addIds(ByteString.copyFrom(id.utf8())));
    return ask(StagingMethods.ROWS, request)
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
    return call(StagingMethods.HEAD, about(shard, null)).thenApply(ReadReply::getSequence);
  }

  private CompletableFuture<Fence> heads() {
    ClusterMap map = cluster.map();
    if (map == null) {
      return failedFuture(notJoined());
    }
    List<CompletableFuture<ReadReply>> heads =
        map.shards().stream()
            .map(shard -> about(shard.shard(), null))
            .map(request -> ask(StagingMethods.HEAD, request))
            .toList();
    return CompletableFuture.allOf(heads.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          SortedMap<Integer, Long> sequences = new TreeMap<>();
          heads.forEach(head -> sequences.put(sequences.size(), head.join().getSequence()));
          return new Fence(sequences);
        });
  }

  @Override
  public CompletableFuture<Page> scan(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    return askUnlessClosed(
            StagingMethods.SCAN, about(shard, from).setAfter(changedAfter).setLimit(limit))
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public CompletableFuture<Page> scanWithParents(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    return ask(
            StagingMethods.SCAN,
            about(shard, from).setAfter(changedAfter).setLimit(limit).setWithParents(true))
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public long sequenceOf(Fence fence, int shard) {
    return requireNonNull(cluster.map()).sharding().sequenceOf(fence, shard);
  }

  @Override
  public CompletableFuture<Page> scanMarks(int shard, int group, @Nullable ItemId from, int limit) {
    return ask(StagingMethods.SCAN, about(shard, from).setOnlyGroup(group).setLimit(limit))
        .thenApply(ReadReplies::toPage);
  }

  @Override
  public CompletableFuture<List<Debt>> debts(
      int shard, int group, boolean bulk, @Nullable ItemId after, int limit) {
    return ask(
            StagingMethods.DEBTS, about(shard, after).setGroup(group).setBulk(bulk).setLimit(limit))
        .thenApply(ReadReplies::toDebts);
  }

  @Override
  public CompletableFuture<Optional<List<Notice>>> notices(int shard, long after, int limit) {
    return askUnlessClosed(
            StagingMethods.NOTICES, about(shard, null).setAfter(after).setLimit(limit))
        .thenApply(ReadReplies::toNotices);
  }

  @Override
  public CompletableFuture<Optional<Duration>> age(int shard, long sequence) {
    return call(StagingMethods.AGE, about(shard, null).setAfter(sequence - 1))
        .thenApply(ReadReplies::toAge);
  }

  @Override
  public CompletableFuture<ShardStatus> status(int shard) {
    return call(StagingMethods.STATUS, about(shard, null))
        .thenApply(reply -> ReadReplies.toStatus(shard, reply));
  }

  @Override
  public CompletableFuture<Boolean> areLinksBuilt(int shard, long index) {
    return call(StagingMethods.LINKS_BUILT, about(shard, null).setAfter(index))
        .thenApply(reply -> reply.getSequence() > 0);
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

  private static Batch.Builder batchOf(LinkBatch links, int pacedRows) {
    return Batch.newBuilder()
        .setBulk(pacedRows > 0)
        .setCount(Math.max(1, pacedRows))
        .setLinks(links);
  }

  /** The sequence up to which every change of a shard's parents has reached all its items. */
  public CompletableFuture<Long> spreadThrough(int shard) {
    return call(StagingMethods.SPREAD, about(shard, null)).thenApply(ReadReply::getSequence);
  }

  /**
   * Tells a shard how old a parent's change is that it has taken, which its status needs.
   *
   * @return a sequence of that shard which covers the copies
   */
  public CompletableFuture<Long> dateCopies(int shard, int group, long ageNanos) {
    return call(
            StagingMethods.LATE_COPIES, about(shard, null).setGroup(group).setAgeNanos(ageNanos))
        .thenApply(ReadReply::getSequence);
  }

  /** A shard's cut, as far as its leader has heard. */
  public CompletableFuture<Long> cut(int shard) {
    return call(StagingMethods.CUT, about(shard, null)).thenApply(ReadReply::getSequence);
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

  static ReadRequest.Builder about(int shard, @Nullable ItemId id) {
    return ReadRequest.newBuilder()
        .setShard(shard)
        .setId(id == null ? ByteString.EMPTY : ByteString.copyFrom(id.utf8()));
  }

  public CompletableFuture<ReadReply> pull(int parent, Pull pull) {
    return call(StagingMethods.PULL, about(parent, null).setPull(pull));
  }

  /**
   * A read of a shard's range. When it completes, this node's map has every split that it reflects.
   */
  public CompletableFuture<ReadReply> ask(
      Rpc.Method<ReadRequest, ReadReply> method, ReadRequest.Builder request) {
    int splits = splitsOf(request.getShard());
    return call(method, request.clone().setSplits(splits))
        .thenCompose(reply ->
            reply.getMoved()
                ? switches.after(request.getShard(), splits).thenCompose(_ -> ask(method, request))
                : completedFuture(reply));
  }

  /** As {@link #ask}, but it fails if a restore has closed the cluster behind this node's back. */
  public CompletableFuture<ReadReply> askUnlessClosed(
      Rpc.Method<ReadRequest, ReadReply> method, ReadRequest.Builder request) {
    ClusterMap map = cluster.map();
    Configuration known = map == null ? null : map.configuration();
    return ask(method, request.setConfiguration(known == null ? 0 : known.version()));
  }

  private int splitsOf(int shard) {
    ClusterMap map = cluster.map();
    return map == null ? 0 : map.sharding().splitsOf(shard);
  }

  /** A read whose answer does not depend on the shard's range. */
  CompletableFuture<ReadReply> call(
      Rpc.Method<ReadRequest, ReadReply> method, ReadRequest.Builder request) {
    return router.call(
        new LeaderRouter.Call<>(
            request.getShard(),
            method,
            request.build(),
            () -> request.clone().setRelay(true).build(),
            method.large() ? SCAN_TIMEOUT : READ_TIMEOUT,
            true,
            StagingClient::redirectOf));
  }

  private static @Nullable Redirect redirectOf(ReadReply reply) {
    return reply.hasRedirect() ? reply.getRedirect() : null;
  }

  private static UnavailableException notJoined() {
    return new UnavailableException(NOT_JOINED);
  }
}
