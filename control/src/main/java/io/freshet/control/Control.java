package io.freshet.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.cut.CutClock;
import io.freshet.control.cut.KeeperService;
import io.freshet.control.cut.QuorumCuts;
import io.freshet.control.cut.Sealing;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.layout.Layout;
import io.freshet.control.node.AdminClient;
import io.freshet.control.node.CollectionLayout;
import io.freshet.control.node.CopyReports;
import io.freshet.control.node.PrefixedMetadata;
import io.freshet.control.node.SampleRelay;
import io.freshet.control.node.ShardHost;
import io.freshet.control.node.WatermarkExchange;
import io.freshet.control.recovery.Recovery;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.LedShard;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Usage;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.scope.Scope;
import io.micrometer.core.instrument.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the cluster, as one collection sees it. Make one for each node, which is that of
 * {@code default}, and get the others from {@link #startCollectionsBy}. Make and use them on the
 * loop.
 */
public final class Control {
  private final Membership node;
  private final @Nullable Scope scope;
  private final Environment env;
  private final CollectionLayout local;
  private final CopyReports reports;
  private final KeeperService keeper;
  private final QuorumCuts cuts;
  private final WatermarkExchange watermarks;
  private final Metadata metadata;
  private final Admin admin;
  private final List<Supplier<CompletableFuture<?>>> closers = new ArrayList<>();
  private @Nullable ShardHost<?, ?> shardHost;
  private IntFunction<CompletableFuture<Long>> heads =
      _ -> CompletableFuture.failedFuture(new UnavailableException("staging has not started"));

  /**
   * Reads the last map from the disk, and starts to join or found the cluster.
   *
   * @param validator checks what only the sources know of a configuration that is about to be
   *     applied; it runs on a worker, and throws {@link InvalidInputException}
   * @throws InvalidInputException if this node must found the cluster and lacks the control role
   */
  public Control(
      Environment env,
      Consensus consensus,
      NodeSettings node,
      ClusterSettings cluster,
      Consumer<Configuration> validator) {
    this(new Membership(env, consensus, node, cluster, validator), CollectionId.DEFAULT);
  }

  Control(Membership node, CollectionId id) {
    this.node = node;
    local = node.local.of(id);
    scope =
        id.isDefault()
            ? null
            : new Scope(
                node.env, CollectionId.folderOf(id.number()), Tag.of("collection", id.name()));
    env = scope == null ? node.env : scope.environment();
    metadata =
        id.isDefault() ? node.metadata : new PrefixedMetadata(node.metadata, id.metadataPrefix());
    watermarks =
        id.isDefault() ? node.watermarks : node.watermarks.open(id.number(), local::latest);
    reports = node.heartbeats.reportsOf(id);
    keeper = new KeeperService(env, node.incarnation);
    cuts = new QuorumCuts(env);
    cuts.follow(local.latest().epochs());
    local.onChange(() -> cuts.follow(local.latest().epochs()));
    admin = new AdminClient(node.env, node.local, local, node.link, node.seat, node.validator);
    CutClock clock =
        new CutClock(
            env,
            metadata,
            cuts,
            local::latest,
            this::hasSchedule,
            () -> node.seat.replica() != null && node.seat.replica().isLeader());
    watermarks.proveTimeBy(clock::currentAsOfNanos);
    node.add(this);
  }

  public CollectionId collection() {
    return local.id();
  }

  /**
   * The node as this collection's services must see it: with calls, folders and meters of their
   * own.
   */
  public Environment environment() {
    return env;
  }

  /**
   * Says what starts the services of each collection other than {@code default}: now for those that
   * exist, and later before this node reports that it knows of a new one.
   */
  public void startCollectionsBy(Consumer<Control> starter) {
    node.startCollectionsBy(starter);
  }

  /**
   * Runs once this collection is dropped. Its files are removed when all such futures have ended.
   */
  public void whenDropped(Supplier<CompletableFuture<?>> closer) {
    closers.add(closer);
  }

  CompletableFuture<?> end() {
    requireNonNull(scope).end();
    node.watermarks.close(collection().number());
    CompletableFuture<?> closed =
        CompletableFuture.allOf(
            closers.reversed().stream().map(Supplier::get).toArray(CompletableFuture[]::new));
    return CompletableFuture.allOf(closed, shardHost == null ? closed : shardHost.removeAll());
  }

  CompletableFuture<List<Long>> seal(Epoch epoch) {
    return Sealing.seal(env, epoch, this::head);
  }

  /** What a recovery of the control group must know of this collection. */
  CompletableFuture<NodeReport> describe() {
    CompletableFuture<Map<Integer, LedShard>> led =
        shardHost == null ? completedFuture(Map.of()) : shardHost.led();
    return led.thenApply(shards ->
        NodeReport.newBuilder()
            .putAllLed(shards)
            .addAllJoined(shardHost == null ? List.of() : shardHost.joined())
            .setCutMillis(Math.max(cuts.millis(), keeper.millis()))
            .build());
  }

  private CompletableFuture<Long> head(int shard) {
    return shard == Sealing.CLOCK
        ? CutClock.committed(metadata).thenApplyAsync(millis -> millis, env.loop())
        : heads.apply(shard);
  }

  private boolean hasSchedule() {
    ClusterMap map = local.map();
    Configuration configuration = map == null ? null : map.configuration();
    return configuration != null
        && configuration.indexes().stream().anyMatch(index -> index.schedule().isSet());
  }

  public ClusterView view() {
    return local;
  }

  /** How often a shard's Raft group was begun anew, as far as this node knows. */
  public int attemptOf(int shard) {
    List<Shard> shards = local.latest().shards();
    return shard < shards.size() ? Layout.attempt(shards.get(shard)) : 0;
  }

  public WatermarkExchange watermarks() {
    return watermarks;
  }

  public SampleRelay samples() {
    return node.link.samples();
  }

  public Cuts cuts() {
    return cuts;
  }

  /**
   * Gives the cut its way back after most of its keepers have restarted. Call it on every node.
   *
   * @param stagingHeads reads a shard's last committed sequence, linearizably, without the cut
   */
  public void recoverCutFrom(IntFunction<CompletableFuture<Long>> stagingHeads) {
    heads = stagingHeads;
  }

  /** The values that belong to the whole cluster, beside those of {@code default}. */
  public Metadata clusterMetadata() {
    return node.metadata;
  }

  /** As {@link CollectionId#idIn}. It is empty for {@code default} until the node has joined. */
  public String idInCluster() {
    return local.latest().cluster();
  }

  public Metadata metadata() {
    return metadata;
  }

  /**
   * Rids this node's store of the control group, if it has one, of the values that had been
   * replaced by a revision. It gives false if the replica is not that far yet.
   */
  public CompletableFuture<Boolean> purgeOnceAt(long revision) {
    Replica<ControlMachine, ?> replica = node.seat.replica();
    ControlMachine machine = replica == null ? null : replica.machine();
    return machine == null
        ? completedFuture(replica == null)
        : machine.purgeOnceAt(revision, env.workers().serial("erasure"));
  }

  /** Whether this node has a store of the control group, or is getting one. */
  public boolean hasStore() {
    return !node.seat.groups().all().isEmpty();
  }

  /** Whether it has one that it has not purged, such as a new copy of another member's. */
  public boolean hasUnpurgedStore() {
    return node.seat.groups().all().stream()
        .map(Replica::machine)
        .anyMatch(machine -> machine == null || !machine.wasPurged());
  }

  public Admin admin() {
    return admin;
  }

  public Recovery recovery() {
    return node.recovery;
  }

  /**
   * Keeps the staging replicas that placement puts on this node. Call it once. The first machine is
   * made in a later task.
   */
  public <M extends StateMachine<R>, R> ShardReplicas<M, R> hostShards(
      ShardReplicas.Machines<M> machines) {
    ShardHost<M, R> host =
        new ShardHost<>(env, node.consensus, node.local, local, reports, watermarks, machines);
    shardHost = host;
    return host;
  }

  /** Tells the cluster how warm this node is. One that never says counts as ready. */
  public void publish(Warmth warmth) {
    node.heartbeats.publish(warmth);
  }

  /**
   * Says what this node's copies take. For {@code default} that is all of them, and the node's
   * limits. For any other collection it is that one's part, or null if there is none. Any thread
   * may call.
   */
  public void uses(@Nullable Usage usage) {
    reports.uses(usage);
  }

  /** Says whether this node's search replica of a shard has caught up, so that another may go. */
  public void searchReady(int shard, boolean ready) {
    reports.searchReady(shard, ready);
  }

  /** Whether this node's copies of a shard could stand in for another's. Any thread may call. */
  public boolean hasCaughtUp(Placement at) {
    return reports.hasCaughtUp(at, env.self());
  }

  /**
   * Tells the cluster that this node is stopping, so that nobody waits to find out. Its replicas
   * stay its own. The future completes within a second, and never fails.
   */
  public CompletableFuture<Void> leave() {
    return node.heartbeats.leave();
  }
}
