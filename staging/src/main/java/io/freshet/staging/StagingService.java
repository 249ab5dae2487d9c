package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.ShardReplicas;
import io.freshet.model.Fence;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import io.freshet.staging.wire.ReadReply;
import io.freshet.staging.wire.ReadRequest;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A node's staging role: its shard replicas, and the calls that they answer. Made on the loop. */
public final class StagingService {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FENCE_POLL = Duration.ofMillis(2);
  private static final int FENCE_POLLS = 25;
  private static final int ROWS_PER_CATCH_UP_PAGE = 20_000;
  private static final double ROW_CACHE_SHARE_OF_HEAP = 0.2;

  /** Puts this node's replicas where placement wants them. */
  public interface Host {
    <M extends StateMachine<R>, R> ShardReplicas<M, R> host(ShardReplicas.Machines<M> machines);
  }

  private final Environment env;
  private final ClusterView cluster;
  private final ShardReplicas<Shard, List<ByteString>> replicas;
  private final RowFetcher fetcher;
  private final StagingClient client;
  private final Room room;
  private final Splits splits;
  private final SortedMap<Integer, ShardLeader> leaders = new TreeMap<>();
  private int replicaCount = 1;

  public StagingService(Environment env, ClusterView cluster, Host host) {
    this.env = env;
    this.cluster = cluster;
    this.fetcher = new RowFetcher(env);
    Executor writer = env.workers().serial("staging-write-back");
    this.replicas =
        host.host((shard, store) ->
            new Shard(
                env,
                store,
                Splits.firstState(map().placement(shard)),
                writer,
                this::cacheBytesPerShard));
    this.client = new StagingClient(env, cluster, this::knownLeader);
    this.room = new Room(env, cluster);
    this.splits = new Splits(env, cluster, replicas, fetcher, client, room);
    ShardExports exports = new ShardExports(env, fetcher);
    serveRead(StagingMethods.EXPORT, (leader, request) -> exports.page(leader.shard(), request));
    Rpc rpc = env.rpc();
    serveWrite(StagingMethods.WRITE);
    serveWrite(StagingMethods.WRITE_BULK);
    rpc.serve(StagingMethods.FETCH, (_, request) -> fetch(request, FENCE_POLLS));
    rpc.serve(StagingMethods.CATCH_UP, (_, request) -> fetch(request, FENCE_POLLS));
    rpc.listen(
        StagingMethods.RELEASED,
        (_, released) -> {
          ShardLeader leader = leader(released.getShard());
          if (leader != null) {
            leader.released(released.getSequence());
            splits.step(released.getShard());
          }
        });
    serveRead(StagingMethods.ROWS, LeaderReads::rows);
    serveRead(StagingMethods.LETTERS, LeaderReads::letters);
    serveRead(StagingMethods.LETTER_COUNT, LeaderReads::letters);
    serveRead(StagingMethods.SPREAD, (leader, _) -> LeaderReads.spreadThrough(leader));
    serveRead(
        StagingMethods.LINKED,
        (leader, request) ->
            completedFuture(
                ReadReply.newBuilder()
                    .setSequence(leader.links().linkedThrough(request.getAfter()))
                    .build()));
    serveRead(StagingMethods.HEAD, (leader, _) -> LeaderReads.head(leader));
    serveRead(
        StagingMethods.SCAN,
        (leader, request) -> LeaderReads.scan(fetcher, leader.shard(), request));
    serveRead(
        StagingMethods.DEBTS,
        (leader, request) -> completedFuture(LeaderReads.debts(leader, request)));
    serveRead(
        StagingMethods.NOTICES,
        (leader, request) -> completedFuture(LeaderReads.notices(leader.shard(), request)));
    serveRead(
        StagingMethods.AGE,
        (leader, request) ->
            completedFuture(
                LeaderReads.age(leader.shard(), request.getAfter(), env.loop().nanoTime())));
    serveRead(
        StagingMethods.STATUS,
        (leader, request) ->
            completedFuture(LeaderReads.status(leader, room.describe(request.getShard()))));
    serveRead(
        StagingMethods.PULL, (_, request) -> splits.answer(request.getShard(), request.getPull()));
    env.loop().repeat(TICK, this::tick);
  }

  /** All of staging, as reached from this node. */
  public Staging client() {
    return client;
  }

  public ShardBackups backups() {
    return new ShardBackups(client);
  }

  public Room room() {
    return room;
  }

  /**
   * As {@link Staging#fence}, but it does not wait for a split, whose end may be waiting for it.
   */
  public CompletableFuture<Fence> heads() {
    return client.heads(false);
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }

  /** The shard's leader as this node's own replica knows it, if it has one. */
  private @Nullable NodeId knownLeader(int shard) {
    Replica<Shard, List<ByteString>> replica = replicas.local().get(shard);
    return replica == null ? null : replica.leader();
  }

  static Redirect redirect(@Nullable Replica<?, ?> replica) {
    NodeId leader = replica == null ? null : replica.leader();
    return Redirect.newBuilder().setLeader(leader == null ? "" : leader.address()).build();
  }

  private long cacheBytesPerShard() {
    return (long) (env.heapBytes() * ROW_CACHE_SHARE_OF_HEAP) / replicaCount;
  }

  private void tick() {
    replicaCount = Math.max(1, replicas.local().size());
    Set<Integer> shards = new TreeSet<>(replicas.local().keySet());
    shards.addAll(leaders.keySet());
    for (int shard : shards) {
      ShardLeader leader = leader(shard);
      if (leader != null) {
        leader.tick();
        splits.step(shard);
      }
    }
  }

  /** The shard's leader, if it is this node. Takes up or lays down the office as needed. */
  private @Nullable ShardLeader leader(int shard) {
    Replica<Shard, List<ByteString>> replica = replicas.local().get(shard);
    ShardLeader leader = leaders.get(shard);
    if (leader != null) {
      if (replica != null && leader.leads(replica)) {
        return leader;
      }
      leaders.remove(shard);
      splits.resigned(shard);
      leader.resign();
    }
    Shard machine = replica == null ? null : replica.machine();
    if (replica == null || machine == null || !replica.isLeader()) {
      return null;
    }
    LinkWork links = new LinkWork(env.loop(), machine, shard, () -> map().shards().size(), client);
    leader = new ShardLeader(env, cluster, shard, replica, machine, links);
    leaders.put(shard, leader);
    splits.elected(shard, leader);
    return leader;
  }

  private void serveWrite(Rpc.Method<WriteRequest, WriteReply> method) {
    env.rpc()
        .serve(
            method,
            (_, request) -> {
              NodeId next = request.getRelay() ? otherLeader(request.getShard()) : null;
              return next == null
                  ? write(request)
                  : env.rpc()
                      .call(next, method, request.toBuilder().clearRelay().build(), RELAY_TIMEOUT);
            });
  }

  private @Nullable NodeId otherLeader(int shard) {
    NodeId leader = knownLeader(shard);
    return env.self().equals(leader) ? null : leader;
  }

  private CompletableFuture<WriteReply> write(WriteRequest request) {
    ShardLeader leader = leader(request.getShard());
    // A leader that has not heard of the sender's configuration, or that it serves, soon will. So
    // the sender tries again.
    if (leader == null
        || leader.configurationVersion() < request.getConfiguration()
        || !map().placement(request.getShard()).serves()) {
      return completedFuture(
          WriteReply.newBuilder()
              .setRedirect(redirect(replicas.local().get(request.getShard())))
              .build());
    }
    return room.write(leader, request);
  }

  private void serveRead(
      Rpc.Method<ReadRequest, ReadReply> method,
      BiFunction<ShardLeader, ReadRequest, CompletableFuture<ReadReply>> read) {
    env.rpc()
        .serve(
            method,
            (_, request) -> {
              NodeId next = request.getRelay() ? otherLeader(request.getShard()) : null;
              if (next != null) {
                return env.rpc()
                    .call(next, method, request.toBuilder().clearRelay().build(), RELAY_TIMEOUT);
              }
              ShardLeader leader = leader(request.getShard());
              return leader != null
                  ? read.apply(leader, request)
                      .thenApply(reply -> Splits.checked(leader.shard(), request, reply))
                  : completedFuture(
                      ReadReply.newBuilder()
                          .setRedirect(redirect(replicas.local().get(request.getShard())))
                          .build());
            });
  }

  /** A replica behind the fence waits briefly, then says so, and the assembler asks another. */
  private CompletableFuture<FetchReply> fetch(FetchRequest request, int pollsLeft) {
    Replica<Shard, List<ByteString>> replica = replicas.local().get(request.getShard());
    Shard shard = replica == null ? null : replica.machine();
    if (shard == null) {
      return failedFuture(
          new UnavailableException(
              env.self() + " has no current replica of shard " + request.getShard()));
    }
    long fence = Math.max(request.getFence(), request.getAfter());
    if (shard.sequence() < fence && !env.has(Defence.FETCH_FENCE) && !request.getScan()) {
      return completedFuture(
          fetcher.noticedAfter(shard, request.getAfter()).toBuilder()
              .setThrough(fence)
              .setAsOf(fence)
              .build());
    }
    if (shard.sequence() < fence) {
      return pollsLeft == 0
          ? failedFuture(
              new UnavailableException(
                  env.self() + " is behind the fence of shard " + request.getShard()))
          : Futures.delay(env.loop(), FENCE_POLL).thenCompose(_ -> fetch(request, pollsLeft - 1));
    }
    int limit = request.getLimit() == 0 ? Integer.MAX_VALUE : request.getLimit();
    return request.getScan()
        ? fetcher.scan(
            shard,
            request.getAfter(),
            request.getFrom(),
            Math.min(limit, ROWS_PER_CATCH_UP_PAGE),
            RowFetcher.Extent.CHANGED_VALUES)
        : completedFuture(fetcher.noticedAfter(shard, request.getAfter(), limit));
  }
}
