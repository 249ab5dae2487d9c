package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt64Value;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.ShardReplicas;
import io.freshet.control.wire.LedShard;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.leader.Crowding;
import io.freshet.staging.leader.LeaderReads;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.links.LinkWork;
import io.freshet.staging.room.Room;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.RowFetcher.Extent;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.shard.ShardExports;
import io.freshet.staging.shard.StorePurge;
import io.freshet.staging.split.Splits;
import io.freshet.staging.wire.Inquiry;
import io.freshet.staging.wire.InquiryReply;
import io.freshet.staging.wire.Lineage;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.ShardState;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's staging role: its shard replicas, and the calls that they answer. Made on the loop. */
public final class StagingService {
  private static final Logger LOG = LoggerFactory.getLogger(StagingService.class);

  /** As long as Raft's, so that a node that leads nothing wakes for both at once. */
  private static final Duration TICK = Duration.ofMillis(100);

  private static final Duration LEADERS_TICK = TICK.dividedBy(2);

  private static final int ROWS_OF_A_FULL_CLAIM = 100_000;
  private static final double LEAST_CLAIM = 1.0 / 32;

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
  private final Crowding crowding;
  private final Splits splits;
  private final NavigableMap<Integer, ShardLeader> leaders = new TreeMap<>();
  private long localRows;
  private double claimsOfOthers;
  private int replicaCount = 1;

  public StagingService(Environment env, ClusterView cluster, Host host) {
    this.env = env;
    this.cluster = cluster;

    this.fetcher = new RowFetcher(env);
    Executor writer = env.workers().serial("staging-write-back");
    this.replicas = host.host((shard, store) -> open(shard, store, writer));
    replicas.describeBy(this::describe);
    this.client = new StagingClient(env, cluster, this::knownLeader);
    this.room = new Room(env, cluster);
    this.crowding = new Crowding(env, cluster);
    this.splits = new Splits(env, cluster, replicas, fetcher, client, room);
    Rpc rpc = env.rpc();
    serveWrite(StagingMethods.WRITE);
    serveWrite(StagingMethods.WRITE_BULK);
    FencedFetches fetches = new FencedFetches(env, replicas, fetcher);
    rpc.serve(StagingMethods.FETCH, (_, request) -> fetches.answer(request));
    rpc.serve(StagingMethods.CATCH_UP, (_, request) -> fetches.answerCatchUp(request));
    rpc.listen(
        StagingMethods.RELEASED,
        (_, released) -> stepLeader(released.getShard(), leader -> leader.released(released)));
    rpc.listen(
        StagingMethods.INDEXED,
        (_, indexed) -> {
          ShardLeader leader = leader(indexed.getShard());
          if (leader != null) {
            leader.indexed(indexed.getSequence());
          }
        });
    answerQuestions();
    env.loop().repeat(TICK, this::tick);
  }

  private void answerQuestions() {
    answer(Question.HEAD, (leader, _) -> LeaderReads.head(leader));
    answer(Question.FENCE, (leader, _) -> LeaderReads.head(leader));
    answerAtOnce(Question.CUT, (leader, _) -> UInt64Value.of(leader.released()));
    answerAtOnce(
        Question.STATUS, (leader, _) -> LeaderReads.status(leader, room.describe(leader.number())));
    answerAtOnce(
        Question.AGE,
        (leader, asked) -> LeaderReads.age(leader, asked.getSequence(), env.loop().nanoTime()));
    answer(Question.ROWS, LeaderReads::rows);
    answer(
        Question.SCAN,
        (leader, asked) -> LeaderReads.scan(fetcher, leader.shard(), asked, Extent.WHOLE_ROWS));
    answer(
        Question.SCAN_WITH_PARENTS,
        (leader, asked) ->
            LeaderReads.scan(fetcher, leader.shard(), asked, Extent.WHOLE_ROWS_AND_PARENTS));
    answer(
        Question.SCAN_MARKS, (leader, asked) -> LeaderReads.marks(fetcher, leader.shard(), asked));
    ShardExports exports = new ShardExports(env, fetcher);
    answer(
        Question.EXPORT, (leader, asked) -> exports.page(leader.number(), leader.shard(), asked));
    answer(Question.DEBTS, LeaderReads::debts);
    answerAtOnce(Question.NOTICES, (leader, asked) -> LeaderReads.notices(leader.shard(), asked));
    answer(Question.SPREAD, (leader, _) -> LeaderReads.spreadThrough(leader));
    answer(Question.LINKED, LeaderReads::linkedThrough);
    answerAtOnce(Question.LINKS_BUILT, LeaderReads::linksBuilt);
    answerAtOnce(
        Question.LATE_COPIES,
        (leader, report) -> {
          leader.tookLateCopies(report.getGroup(), report.getAgeNanos());
          return UInt64Value.of(leader.shard().sequence());
        });
    answer(Question.LETTERS, LeaderReads::letters);
    answer(Question.LETTER_COUNT, LeaderReads::letterCount);
    answer(Question.LETTER_SOURCES, (leader, _) -> LeaderReads.letterSources(leader));
    answer(Question.PULL, (leader, pull) -> splits.answer(leader.number(), pull));
  }

  /** All of staging, as reached from this node. */
  public Staging client() {
    return client;
  }

  public ShardBackups backups() {
    return new ShardBackups(client);
  }

  public Crowding crowding() {
    return crowding;
  }

  public Room room() {
    return room;
  }

  /**
   * As {@link Staging#fence} for one shard, but it does not wait for a split, whose end may be
   * waiting for it.
   */
  public CompletableFuture<Long> head(int shard) {
    return client.head(shard);
  }

  /** It replays its log at once, and so needs its share of the heap before the next tick. */
  private Shard open(int shard, KeyValueStore store, Executor writer) {
    replicaCount = Math.max(1, replicas.local().size());
    ShardState first = Splits.firstState(map().placement(shard));
    return new Shard(env, store, first, writer, this::cacheBytesPerShard);
  }

  private LedShard.Builder describe(Shard shard) {
    Lineage lineage = shard.splits().lineage();
    LedShard.Builder led =
        LedShard.newBuilder()
            .setHead(shard.sequence())
            .setSealedAt(lineage.getParentSealedAt())
            .setOpenedAt(lineage.getOpenedAt());
    lineage.getHandoversList().forEach(handover -> led.addChildren(handover.getChild()));
    Configuration own = shard.configuration();
    Configuration known = map().configuration();
    return own != null && (known == null || own.version() > known.version())
        ? led.setConfiguration(own.encode())
        : led;
  }

  private ClusterMap map() {
    return requireNonNull(cluster.map());
  }

  /** The shard's leader as this node's own replica knows it, if it has one. */
  private @Nullable NodeId knownLeader(int shard) {
    Replica<Shard, List<ByteString>> replica = replicas.local().get(shard);
    return replica == null ? null : replica.leader();
  }

  /** This collection's part of the node's room for rows and for waiting writes. */
  private double shareOfNode() {
    double own = claimOnCache();
    return own == 0 ? 1 / (1 + claimsOfOthers) : own / (own + claimsOfOthers);
  }

  private long cacheBytesPerShard() {
    return (long) (shareOfNode() * Rows.budget(env.bytesFor(HeapShare.ROW_CACHE), localRows))
        / replicaCount;
  }

  /**
   * A node's collections share its cache of rows by this. A replica with few rows counts for less
   * than 1.
   */
  public double claimOnCache() {
    return Math.clamp(
        (double) localRows / ROWS_OF_A_FULL_CLAIM,
        LEAST_CLAIM * replicas.local().size(),
        replicas.local().size());
  }

  public void shareCacheWith(double claimsOfOtherCollections) {
    claimsOfOthers = claimsOfOtherCollections;
  }

  private void tick() {
    replicaCount = Math.max(1, replicas.local().size());
    localRows =
        replicas.local().values().stream()
            .map(Replica::machine)
            .filter(Objects::nonNull)
            .mapToLong(Shard::livingRows)
            .sum();
    tickLeaders();
    if (!leaders.isEmpty()) {
      env.loop().schedule(LEADERS_TICK, this::tickLeaders);
    }
  }

  /** The shards that this node leads. Call it on the loop. */
  public List<Integer> ledShards() {
    return List.copyOf(leaders.keySet());
  }

  private void tickLeaders() {
    Set<Integer> shards = new TreeSet<>(replicas.local().keySet());
    shards.addAll(leaders.keySet());
    for (int shard : shards) {
      stepLeader(shard, ShardLeader::tick);
    }
  }

  /** A step may read the store. If that is damaged, it costs the replica and not the node. */
  private void stepLeader(int shard, Consumer<ShardLeader> step) {
    try {
      ShardLeader leader = leader(shard);
      if (leader != null) {
        step.accept(leader);
        splits.step(shard);
      }
    } catch (StoreException e) {
      LOG.debug("Shard {} is about to lose its replica here", shard, e);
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
    LinkWork links =
        new LinkWork(
            env.loop(), machine, shard, this::map, client, () -> room.itemBytesWithRoom(shard));
    leader =
        new ShardLeader(
            env,
            cluster,
            shard,
            replica,
            machine,
            links,
            crowding,
            () -> (int) Math.ceil(leaders.size() / shareOfNode()),
            nanos -> replicas.reportCut(shard, nanos));
    leaders.put(shard, leader);
    splits.elected(shard, leader);
    return leader;
  }

  private void serveWrite(Rpc.Method<WriteRequest, WriteReply> method) {
    env.rpc().serve(method, (_, request) -> write(request));
  }

  private <Q extends MessageLite, A extends MessageLite> void answerAtOnce(
      Question<Q, A> question, BiFunction<ShardLeader, Q, A> answer) {
    answer(question, (leader, asked) -> completedFuture(answer.apply(leader, asked)));
  }

  private <Q extends MessageLite, A extends MessageLite> void answer(
      Question<Q, A> question, BiFunction<ShardLeader, Q, CompletableFuture<A>> answer) {
    env.rpc()
        .serve(
            question.method(),
            (_, inquiry) ->
                reply(inquiry, leader -> answer.apply(leader, question.bodyOf(inquiry))));
  }

  private CompletableFuture<WriteReply> write(WriteRequest request) {
    ShardLeader leader = leader(request.getShard());
    // A leader that has not heard of the sender's configuration, or that it serves, soon will. So
    // the sender tries again.
    if (leader == null
        || leader.shard().configuration() == null
        || leader.configurationVersion() < request.getConfiguration()
        || !map().placement(request.getShard()).serves()) {
      return completedFuture(
          WriteReply.newBuilder().setRedirect(redirect(request.getShard())).build());
    }
    if (wouldKeepBackupOut(leader.configuration(), request)) {
      return completedFuture(
          WriteReply.newBuilder().setThrottled("a backup is being loaded into it").build());
    }
    return leader.afterReading(
        request, changes -> room.admit(leader.shard(), request, changes, leader::write));
  }

  /** The first cell to arrive stays, and the sender may not have heard of the restore. */
  private static boolean wouldKeepBackupOut(@Nullable Configuration present, WriteRequest request) {
    return present != null
        && present.restoring() == Restoring.LOADING
        && !request.getBatch().getChanges().isEmpty()
        && !(request.getBatch().getBulk() && request.getSource().equals(ShardBackups.RESTORE_JOB));
  }

  private CompletableFuture<InquiryReply> reply(
      Inquiry request, Function<ShardLeader, CompletableFuture<? extends MessageLite>> answer) {
    ShardLeader leader = leader(request.getShard());
    Configuration present = leader == null ? null : leader.configuration();
    if (present != null && present.isClosedUnknownTo(request.getConfiguration())) {
      return failedFuture(new UnavailableException("the cluster is closed for a restore"));
    }
    return leader == null
        ? completedFuture(
            InquiryReply.newBuilder().setRedirect(redirect(request.getShard())).build())
        : answer.apply(leader).thenApply(reply -> Splits.checked(leader.shard(), request, reply));
  }

  private Redirect redirect(int shard) {
    return ShardLeader.redirectTo(knownLeader(shard));
  }

  /**
   * The shards of which this node has a replica, with null for one that is not running. On the
   * loop.
   */
  public Map<Integer, @Nullable StorePurge> purges() {
    Map<Integer, @Nullable StorePurge> purges = new TreeMap<>();
    replicas
        .local()
        .forEach((number, replica) -> {
          Shard shard = replica.machine();
          purges.put(number, shard == null ? null : shard.purge());
        });
    return purges;
  }

  /**
   * Makes a change that alters no item in every shard, and gives its fence. Any thread may call.
   */
  public CompletableFuture<Fence> makeEmptyChange() {
    return Futures.all(
            requireNonNull(cluster.map()).shards().stream()
                .map(one -> erase(one.shard(), List.of(), /* wholly= */ false).thenApply(_ -> true))
                .toList())
        .thenCompose(_ -> client.fence());
  }

  /**
   * Applies {@link io.freshet.staging.rules.Erasures} to some rows of a shard, and moves its
   * sequence on in any case. Any thread may call.
   */
  public CompletableFuture<Void> erase(int shard, List<ItemId> ids, boolean wholly) {
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    batch
        .getErasureBuilder()
        .setWholly(wholly)
        .addAllIds(ids.stream().map(id -> ByteString.copyFrom(id.utf8())).toList());
    return Futures.onLoop(
            env.loop(), () -> client.link(shard, batch.build(), wholly ? 0 : ids.size()))
        .thenAccept(answer -> {
          if (answer.isEmpty()) {
            throw new UnavailableException("shard " + shard + " did not take the erasure");
          }
        });
  }
}
