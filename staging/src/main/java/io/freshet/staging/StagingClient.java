package io.freshet.staging;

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
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.ReadReply;
import io.freshet.staging.wire.ReadRequest;
import io.freshet.staging.wire.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reaches every shard's leader from one node. Changes are encoded on the caller's thread. */
final class StagingClient implements Staging {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(15);

  private static final String NOT_JOINED = "this node has not joined a cluster yet";

  private final Loop loop;
  private final ClusterView cluster;
  private final LeaderRouter router;

  /**
   * @param knownLeaders a shard's leader, if this node's own replica knows it; called on the loop
   */
  StagingClient(Environment env, ClusterView cluster, IntFunction<@Nullable NodeId> knownLeaders) {
    this.loop = env.loop();
    this.cluster = cluster;
    this.router = new LeaderRouter(env, cluster, knownLeaders);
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
    ShardWrite.Whole whole =
        new ShardWrite.Whole(
            router, configuration, origin, changes, new WriteResult[changes.size()]);
    ShardWrite[] byShard = new ShardWrite[map.shards().size()];
    List<ShardWrite> writes = new ArrayList<>();
    for (int place = 0; place < changes.size(); place++) {
      int shard = map.shardOf(changes.get(place).id());
      if (byShard[shard] == null) {
        byShard[shard] = new ShardWrite(whole, shard);
        writes.add(byShard[shard]);
      }
      byShard[shard].add(place);
    }
    return Futures.onLoop(
        loop,
        () ->
            CompletableFuture.allOf(
                    writes.stream().map(ShardWrite::send).toArray(CompletableFuture[]::new))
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
    ReadRequest.Builder request = about(shard, null);
    ids.forEach(id -> request.addIds(ByteString.copyFrom(id.utf8())));
    return ask(StagingMethods.ROWS, request)
        .thenApply(reply -> LeaderReads.toPage(reply).items())
        .thenCompose(first ->
            first.size() == ids.size()
                ? completedFuture(first)
                : rows(shard, ids.subList(first.size(), ids.size()))
                    .thenApply(rest -> Stream.concat(first.stream(), rest.stream()).toList()));
  }

  @Override
  public CompletableFuture<Fence> fence() {
    ClusterMap map = cluster.map();
    if (map == null) {
      return failedFuture(notJoined());
    }
    List<CompletableFuture<ReadReply>> heads =
        map.shards().stream()
            .map(shard -> ask(StagingMethods.HEAD, about(shard.shard(), null)))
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
    return ask(StagingMethods.SCAN, about(shard, from).setAfter(changedAfter).setLimit(limit))
        .thenApply(LeaderReads::toPage);
  }

  @Override
  public CompletableFuture<List<Debt>> debts(
      int shard, int group, boolean bulk, @Nullable ItemId after, int limit) {
    return ask(
            StagingMethods.DEBTS, about(shard, after).setGroup(group).setBulk(bulk).setLimit(limit))
        .thenApply(LeaderReads::toDebts);
  }

  @Override
  public CompletableFuture<Optional<List<Notice>>> notices(int shard, long after, int limit) {
    return ask(StagingMethods.NOTICES, about(shard, null).setAfter(after).setLimit(limit))
        .thenApply(LeaderReads::toNotices);
  }

  @Override
  public CompletableFuture<ShardStatus> status(int shard) {
    return ask(StagingMethods.STATUS, about(shard, null))
        .thenApply(reply -> LeaderReads.toStatus(shard, reply));
  }

  private static ReadRequest.Builder about(int shard, @Nullable ItemId id) {
    return ReadRequest.newBuilder()
        .setShard(shard)
        .setId(id == null ? ByteString.EMPTY : ByteString.copyFrom(id.utf8()));
  }

  private CompletableFuture<ReadReply> ask(
      Rpc.Method<ReadRequest, ReadReply> method, ReadRequest.Builder request) {
    return router.call(
        new LeaderRouter.Call<>(
            request.getShard(),
            method,
            request.build(),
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
